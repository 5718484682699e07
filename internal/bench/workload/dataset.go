// Package workload generates seeded data and open-loop traffic, and checks every answer against a
// model that shares no code with the server.
//
// A Dataset defines each record as a pure function of a seed, a key index and a generation, so only
// keys that traffic has written take memory. One Model owns all writes to its Dataset's keys: call
// Load or Resume, then run traffic, then stop the traffic and call Verify. Nothing here is durable.
package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// Shape selects the size and compressibility of records.
type Shape string

// The shapes. Every key is KeyBytes long.
const (
	ShapeBlobs Shape = "blobs" // 1 KiB incompressible values
	ShapeEdges Shape = "edges" // 60-byte records, half compressible
	ShapeMixed Shape = "mixed" // Pareto-distributed values of 10 B to 1 MiB
	ShapeSmall Shape = "small" // 200-byte records
	ShapeLarge Shape = "large" // 16 KiB incompressible values
	ShapeHuge  Shape = "huge"  // 128 KiB incompressible values
	ShapeGraph Shape = "graph" // 64-byte edges of vertices with heavy-tailed degrees; see graph.go
)

// KeyBytes is the length of a key: a namespace, the big-endian key index and a hash of the index.
const KeyBytes = 16

const (
	namespaceBytes = 4
	maxKeyCount    = 1 << 47

	mixedMinBytes = 10
	mixedMaxBytes = 1 << 20
	mixedExponent = 0.6

	edgeValueBytes  = 44
	edgeRandomBytes = 24
	edgeSuffix      = "<example.org/follows>"

	// The load overwrites and deletes these fractions of the keys. They exceed 10% and 2% slightly,
	// so that sampling error does not take a run below either.
	overwrittenPerMille = 102
	deletedPerMille     = 21

	// Generation 0 is the loaded value, 1 is the load's overwrite, and later ones belong to traffic.
	overwriteGeneration    = 1
	firstTrafficGeneration = 2
)

// Each use of the hash function has its own salt. Salts below 1<<32 are generations.
const (
	saltKey = 1<<32 + iota
	saltLoadState
	saltGenerationMask
	saltVertex
	saltDeletion
	saltBatch
)

var fixedValueBytes = map[Shape]int{
	ShapeBlobs: 1 << 10,
	ShapeEdges: edgeValueBytes,
	ShapeGraph: graphValueBytes,
	ShapeSmall: 200 - KeyBytes,
	ShapeLarge: 16 << 10,
	ShapeHuge:  128 << 10,
}

// Validate returns an error unless s is a known shape.
func (s Shape) Validate() error {
	if s != ShapeMixed && fixedValueBytes[s] == 0 {
		return fmt.Errorf("shape %q is not one of blobs, edges, graph, mixed, small, large or huge", s)
	}
	return nil
}

// GetMeanRecordBytes returns the expected size of a key and its value.
func (s Shape) GetMeanRecordBytes() float64 {
	if s != ShapeMixed {
		return float64(KeyBytes + fixedValueBytes[s])
	}
	// The mean of a Pareto distribution that is clamped at mixedMaxBytes.
	tail := math.Pow(float64(mixedMaxBytes)/mixedMinBytes, 1-mixedExponent)
	return KeyBytes + mixedMinBytes*(1+(tail-1)/(1-mixedExponent))
}

// Dataset is an immutable description of records. Keys ascend with their index. Datasets with
// different seeds use different key prefixes, so they can share a partition.
type Dataset struct {
	Partition string
	Shape     Shape
	KeyCount  uint64

	seed       uint64
	valueBytes int    // 0 for ShapeMixed
	multiplier uint64 // coprime to KeyCount
}

// NewDataset returns a dataset whose live records total about liveBytes after Load.
func NewDataset(partition string, shape Shape, seed, liveBytes uint64) (*Dataset, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	keyCount := uint64(math.Ceil(float64(liveBytes) / shape.GetMeanRecordBytes() * 1000 / (1000 - deletedPerMille)))
	if keyCount == 0 || keyCount > maxKeyCount {
		return nil, fmt.Errorf("size %d gives %d keys; the count must be 1 to %d",
			liveBytes, keyCount, uint64(maxKeyCount))
	}
	multiplier := uint64(float64(keyCount)/math.Phi) + 1
	for computeGCD(multiplier, keyCount) != 1 {
		multiplier++
	}
	return &Dataset{
		Partition: partition, Shape: shape, KeyCount: keyCount,
		seed: seed, valueBytes: fixedValueBytes[shape], multiplier: multiplier,
	}, nil
}

func computeGCD(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// mixBits is the output function of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const splitMixIncrement = 0x9e3779b97f4a7c15

// DeriveSeed returns a seed that is independent of those of other values of seed and number.
func DeriveSeed(seed, number uint64) uint64 {
	return mixBits(mixBits(seed) + (number+1)*splitMixIncrement)
}

func (d *Dataset) hashIndex(index, salt uint64) uint64 {
	return DeriveSeed(DeriveSeed(d.seed, index), salt)
}

// permuteIndex is a bijection on key indexes that sends consecutive ranks far apart.
func (d *Dataset) permuteIndex(rank uint64) uint64 {
	high, low := bits.Mul64(rank+1, d.multiplier)
	return bits.Rem64(high, low, d.KeyCount)
}

// appendKey appends the key at index. The key at KeyCount is an upper bound of the dataset.
func (d *Dataset) appendKey(buffer []byte, index uint64) []byte {
	hash := d.hashIndex(index, saltKey)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(mixBits(d.seed)))
	if d.Shape == ShapeGraph {
		vertex := d.findVertex(index)
		buffer = binary.BigEndian.AppendUint64(buffer, vertex.start<<16|(index-vertex.start))
	} else {
		buffer = binary.BigEndian.AppendUint64(buffer, index<<16|hash>>48)
	}
	return binary.BigEndian.AppendUint32(buffer, uint32(hash))
}

// GetKey returns the key at index.
func (d *Dataset) GetKey(index uint64) []byte { return d.appendKey(nil, index) }

// parseKey returns the index of key, and whether key belongs to the dataset.
func (d *Dataset) parseKey(key []byte) (uint64, bool) {
	if len(key) != KeyBytes {
		return 0, false
	}
	position := binary.BigEndian.Uint64(key[namespaceBytes:])
	index := position >> 16
	if d.Shape == ShapeGraph {
		index += position & 0xffff
	}
	var buffer [KeyBytes]byte
	return index, index < d.KeyCount && bytes.Equal(key, d.appendKey(buffer[:0], index))
}

func (d *Dataset) getValueSize(index uint64, generation uint32) int {
	if d.valueBytes != 0 {
		return d.valueBytes
	}
	uniform := float64(d.hashIndex(index, uint64(generation))>>11+1) / (1 << 53)
	return int(min(mixedMinBytes*math.Pow(uniform, -1/mixedExponent), mixedMaxBytes))
}

// appendValue appends a value: its generation, masked to be incompressible, then seeded bytes.
func (d *Dataset) appendValue(buffer []byte, index uint64, generation uint32) []byte {
	end := len(buffer) + d.getValueSize(index, generation)
	randomEnd, suffix := end, ""
	switch d.Shape {
	case ShapeEdges:
		randomEnd, suffix = len(buffer)+edgeRandomBytes, edgeSuffix
	case ShapeGraph:
		randomEnd, suffix = len(buffer)+graphRandomBytes, graphSuffix
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, generation^uint32(d.hashIndex(index, saltGenerationMask)))
	for state := d.hashIndex(index, uint64(generation)); len(buffer) < randomEnd; {
		state += splitMixIncrement
		buffer = binary.LittleEndian.AppendUint64(buffer, mixBits(state))
	}
	return append(buffer[:randomEnd], suffix[:end-randomEnd]...)
}

// parseValue returns the generation of value, and whether value is exactly that generation's.
// It overwrites *scratch.
func (d *Dataset) parseValue(index uint64, value []byte, scratch *[]byte) (uint32, bool) {
	if len(value) < 4 {
		return 0, false
	}
	generation := binary.LittleEndian.Uint32(value) ^ uint32(d.hashIndex(index, saltGenerationMask))
	*scratch = d.appendValue((*scratch)[:0], index, generation)
	return generation, bytes.Equal(value, *scratch)
}

// getLoadedState returns the state in which Load leaves the key at index.
func (d *Dataset) getLoadedState(index uint64) (generation uint32, isLive bool) {
	switch draw := d.hashIndex(index, saltLoadState) % 1000; {
	case draw < deletedPerMille:
		return 0, false
	case draw < deletedPerMille+overwrittenPerMille:
		return overwriteGeneration, true
	default:
		return 0, true
	}
}
