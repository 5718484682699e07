package workload

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestLoadMatchesModelForEachShape(t *testing.T) {
	for _, shape := range []Shape{ShapeBlobs, ShapeEdges, ShapeMixed, ShapeSmall, ShapeLarge, ShapeGraph} {
		t.Run(string(shape), func(t *testing.T) {
			model, store := loadModel(t, shape, uint64(min(10000*shape.GetMeanRecordBytes(), 40e6)))
			summary, violations := verifyModel(t, model, store)
			if violations != nil {
				t.Fatal(violations)
			}
			var logicalBytes uint64
			digest := new(big.Int)
			for key, value := range store.records {
				logicalBytes += uint64(len(key) + len(value))
				hash := xxh3.Hash128(fmt.Appendf(binary.BigEndian.AppendUint32(nil, uint32(len(key))), "%s%s",
					key, value)).Bytes()
				digest.Add(digest, new(big.Int).SetBytes(hash[:]))
			}
			expectedDigest := fmt.Sprintf("%032x", digest.Mod(digest, new(big.Int).Lsh(big.NewInt(1), 128)))
			if summary.FormatDigest() != expectedDigest || summary.LogicalBytes != logicalBytes {
				t.Errorf("summary has digest %s and %d bytes; expected %s and %d",
					summary.FormatDigest(), summary.LogicalBytes, expectedDigest, logicalBytes)
			}
			if keyCount, liveBytes := model.GetLiveTotals(); keyCount != uint64(len(store.records)) ||
				liveBytes != logicalBytes {
				t.Errorf("model counts %d keys and %d bytes; expected %d and %d",
					keyCount, liveBytes, len(store.records), logicalBytes)
			}
		})
	}
}

func TestDatasetMeetsItsSpecification(t *testing.T) {
	const size = 2e9
	dataset, err := NewDataset("test", ShapeMixed, 2, size)
	if err != nil {
		t.Fatal(err)
	}
	var overwrittenCount, deletedCount, liveBytes float64
	smallest, largest := math.MaxInt, 0
	isVisited := make([]bool, dataset.KeyCount)
	for rank := range dataset.KeyCount {
		index := dataset.permuteIndex(rank)
		if isVisited[index] {
			t.Fatalf("rank %d repeats index %d", rank, index)
		}
		isVisited[index] = true
		generation, isLive := dataset.getLoadedState(index)
		if !isLive {
			deletedCount++
			continue
		}
		valueSize := dataset.getValueSize(index, generation)
		overwrittenCount, liveBytes = overwrittenCount+float64(generation), liveBytes+float64(KeyBytes+valueSize)
		smallest, largest = min(smallest, valueSize), max(largest, valueSize)
	}
	if keyCount := float64(dataset.KeyCount); overwrittenCount < 0.1*keyCount || deletedCount < 0.02*keyCount {
		t.Errorf("%v keys are overwritten and %v deleted, of %v", overwrittenCount, deletedCount, keyCount)
	}
	if smallest != 10 || largest != 1<<20 || math.Abs(liveBytes/size-1) > 0.05 {
		t.Errorf("values are %d to %d bytes and total %v; expected 10 B to 1 MiB and %v",
			smallest, largest, liveBytes, size)
	}
}

func TestShapesCompressAsSpecified(t *testing.T) {
	for shape, bounds := range map[Shape][2]float64{ShapeBlobs: {0.98, 1.01}, ShapeEdges: {0.5, 0.65}} {
		dataset, _ := NewDataset("test", shape, 3, 1e6)
		var data []byte
		for index := range dataset.KeyCount {
			data = dataset.appendValue(dataset.appendKey(data, index), index, 0)
		}
		var compressed bytes.Buffer
		writer, _ := flate.NewWriter(&compressed, flate.BestSpeed)
		_, _ = writer.Write(data)
		_ = writer.Close()
		if ratio := float64(compressed.Len()) / float64(len(data)); ratio < bounds[0] || ratio > bounds[1] {
			t.Errorf("%s compresses to %.3f; expected %v", shape, ratio, bounds)
		}
	}
}

func FuzzParseRecord(f *testing.F) {
	dataset, _ := NewDataset("test", ShapeMixed, 4, 1e6)
	f.Add(dataset.appendKey(nil, 5), dataset.appendValue(nil, 5, 9))
	f.Add([]byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		index, isValid := dataset.parseKey(key)
		if isValid && !bytes.Equal(key, dataset.appendKey(nil, index)) {
			t.Errorf("key %x was accepted as index %d", key, index)
		}
		generation, isValid := dataset.parseValue(index, value, new([]byte))
		if isValid != bytes.Equal(value, dataset.appendValue(nil, index, generation)) {
			t.Errorf("value %x has isValid %v as generation %d", value, isValid, generation)
		}
	})
}
