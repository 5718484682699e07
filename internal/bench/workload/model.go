package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// Store is the part of *client.Client that a workload calls. It must not retain its arguments.
type Store interface {
	Get(ctx context.Context, partition string, key []byte) (value []byte, found bool, err error)
	Put(ctx context.Context, partition string, key, value []byte) error
	Batch(ctx context.Context, partition string, mutations []*bulkmoverpb.Mutation) error
	Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error)
}

const (
	modelShardCount      = 256
	maxViolationMessages = 10

	// Values of modelShard.successors that are not generations.
	successorUnresolved = math.MaxUint32 // in flight, or its outcome is unknown
	successorRefused    = 0
)

// Model knows which values each key of a Dataset may hold. It is safe for concurrent use.
//
// Writes to one key are numbered by generation in the order of sending, and may overlap. A write is
// confirmed when it is acknowledged or when a read returns it. Its successor is the first generation
// sent after that; the successor and all later generations take effect after it. A read is therefore
// stale if the successor of the generation that it returns is at or below a generation that was
// confirmed before the read began. A write with an unknown outcome may take effect at any later time.
type Model struct {
	*Dataset
	// KeepsBatchesInVertex makes a graph's batches write the edges of one vertex instead of several, as an atomic prefix of
	// VertexPrefixBytes requires. It must be set before the traffic starts.
	KeepsBatchesInVertex bool

	shards [modelShardCount]modelShard

	// The totals take the highest confirmed generation of each key as its value.
	liveBytes    atomic.Int64
	liveKeyCount atomic.Int64

	violationMutex sync.Mutex
	violationCount int
	violations     []error // the first maxViolationMessages
}

// modelShard holds maps without pointers, which the garbage collector does not scan.
type modelShard struct {
	mutex      sync.Mutex
	keys       map[uint64]keyState // only keys that traffic has written
	successors map[writeID]uint32  // only writes whose successor is not generation+1
}

type keyState struct {
	nextGeneration   uint32
	highestConfirmed uint32 // below firstTrafficGeneration until a traffic write is confirmed
}

type writeID struct {
	index      uint64
	generation uint32
}

// NewModel returns the model of dataset as Load leaves it.
func NewModel(dataset *Dataset) *Model {
	m := &Model{Dataset: dataset}
	for i := range m.shards {
		m.shards[i].keys, m.shards[i].successors = map[uint64]keyState{}, map[writeID]uint32{}
	}
	return m
}

// GetLiveTotals returns the number of live keys, and their key and value bytes.
func (m *Model) GetLiveTotals() (keyCount, logicalBytes uint64) {
	return uint64(m.liveKeyCount.Load()), uint64(m.liveBytes.Load())
}

// TakeViolations returns an error that describes the wrong answers since the last call, or nil.
func (m *Model) TakeViolations() error {
	m.violationMutex.Lock()
	defer m.violationMutex.Unlock()
	if m.violationCount == 0 {
		return nil
	}
	err := fmt.Errorf("partition %q gave %d wrong answers: %w",
		m.Partition, m.violationCount, errors.Join(m.violations...))
	m.violationCount, m.violations = 0, nil
	return err
}

func (m *Model) addViolation(index uint64, format string, arguments ...any) {
	m.violationMutex.Lock()
	defer m.violationMutex.Unlock()
	m.violationCount++
	if len(m.violations) < maxViolationMessages {
		m.violations = append(m.violations,
			fmt.Errorf("key %x: %s", m.appendKey(nil, index), fmt.Sprintf(format, arguments...)))
	}
}

// getShard maps neighbouring keys to one shard, so that concurrent scans rarely contend.
func (m *Model) getShard(index uint64) *modelShard { return &m.shards[index>>10%modelShardCount] }

// lockKey returns the locked shard and the state of the key at index.
func (m *Model) lockKey(index uint64) (*modelShard, keyState) {
	shard := m.getShard(index)
	shard.mutex.Lock()
	state, isWritten := shard.keys[index]
	if !isWritten {
		state.nextGeneration = firstTrafficGeneration
	}
	return shard, state
}

// adoptValue makes value the confirmed state of the key at index, if traffic could have written it. It
// overwrites *scratch.
func (m *Model) adoptValue(index uint64, value []byte, scratch *[]byte) {
	if generation, isValid := m.parseValue(index, value, scratch); isValid && generation >= firstTrafficGeneration {
		shard, _ := m.lockKey(index)
		defer shard.mutex.Unlock()
		shard.keys[index] = keyState{nextGeneration: generation + 1, highestConfirmed: generation}
	}
}

// beginWrite allocates the generation of a write that is about to be sent.
func (m *Model) beginWrite(index uint64) writeID {
	shard, state := m.lockKey(index)
	defer shard.mutex.Unlock()
	id := writeID{index, state.nextGeneration}
	state.nextGeneration++
	shard.keys[index], shard.successors[id] = state, successorUnresolved
	return id
}

// finishWrite records the result of a write.
func (m *Model) finishWrite(id writeID, err error) {
	shard, state := m.lockKey(id.index)
	defer shard.mutex.Unlock()
	isUnresolved := shard.successors[id] == successorUnresolved
	isRefused := errors.Is(err, client.ErrRetryable) || errors.Is(err, client.ErrInvalid)
	switch {
	case isRefused && isUnresolved:
		shard.successors[id] = successorRefused
	case isRefused:
		m.addViolation(id.index, "generation %d was read and then refused: %v", id.generation, err)
	case err == nil && isUnresolved:
		m.confirmWrite(shard, state, id)
	}
}

// confirmWrite records that an unresolved write has taken effect. The shard must be locked.
func (m *Model) confirmWrite(shard *modelShard, state keyState, id writeID) {
	if state.nextGeneration == id.generation+1 {
		delete(shard.successors, id)
	} else {
		shard.successors[id] = state.nextGeneration
	}
	if id.generation < state.highestConfirmed {
		return
	}
	m.addToTotals(id.index, state.highestConfirmed, -1)
	m.addToTotals(id.index, id.generation, 1)
	state.highestConfirmed = id.generation
	shard.keys[id.index] = state
}

// getConfirmedState returns the state of the key at index whose highest confirmed generation is confirmed.
func (m *Model) getConfirmedState(index uint64, confirmed uint32) (generation uint32, isLive bool) {
	if confirmed < firstTrafficGeneration {
		return m.getLoadedState(index)
	}
	return confirmed, !m.isDeletion(writeID{index, confirmed})
}

func (m *Model) addToTotals(index uint64, confirmed uint32, sign int64) {
	if generation, isLive := m.getConfirmedState(index, confirmed); isLive {
		m.liveKeyCount.Add(sign)
		m.liveBytes.Add(sign * int64(KeyBytes+m.getValueSize(index, generation)))
	}
}

// beginRead returns the highest confirmed generation, which checkRead needs.
func (m *Model) beginRead(index uint64) uint32 {
	shard, state := m.lockKey(index)
	shard.mutex.Unlock()
	return state.highestConfirmed
}

// checkRead records a violation unless the answer is possible for a read that began when
// confirmedBefore was the key's highest confirmed generation. It overwrites *scratch.
func (m *Model) checkRead(index uint64, confirmedBefore uint32, value []byte, found bool, scratch *[]byte) {
	var generation uint32
	if found {
		var isValid bool
		if generation, isValid = m.parseValue(index, value, scratch); !isValid {
			m.addViolation(index, "the value of %d bytes is not one that was written to this key", len(value))
			return
		}
	}
	if generation >= firstTrafficGeneration {
		m.checkTrafficGeneration(writeID{index, generation}, confirmedBefore)
		return
	}
	if !found && m.hasVisibleDeletion(index, confirmedBefore) {
		return
	}
	expected, isLive := m.getConfirmedState(index, confirmedBefore)
	switch {
	case isLive && !found:
		m.addViolation(index, "the key is missing; expected generation %d", expected)
	case !isLive && found:
		m.addViolation(index, "the key was deleted but holds generation %d", generation)
	case generation != expected:
		m.addViolation(index, "generation %d is stale; expected generation %d", generation, expected)
	}
}

func (s *modelShard) getSuccessor(id writeID) uint32 {
	if successor, isStored := s.successors[id]; isStored {
		return successor
	}
	return id.generation + 1
}

func (m *Model) checkTrafficGeneration(id writeID, confirmedBefore uint32) {
	shard, state := m.lockKey(id.index)
	defer shard.mutex.Unlock()
	switch successor := shard.getSuccessor(id); {
	case id.generation >= state.nextGeneration || m.isDeletion(id):
		m.addViolation(id.index, "generation %d was never sent", id.generation)
	case successor == successorRefused:
		m.addViolation(id.index, "generation %d was refused but is visible", id.generation)
	case successor == successorUnresolved:
		m.confirmWrite(shard, state, id)
	case successor <= confirmedBefore:
		m.addViolation(id.index, "generation %d is stale; generation %d was confirmed before the read began",
			id.generation, confirmedBefore)
	}
}

// readKey reads the key at index and checks the answer. It overwrites *scratch.
func (m *Model) readKey(ctx context.Context, store Store, index uint64, scratch *[]byte) error {
	confirmedBefore := m.beginRead(index)
	*scratch = m.appendKey((*scratch)[:0], index)
	value, found, err := store.Get(ctx, m.Partition, *scratch)
	if err == nil {
		m.checkRead(index, confirmedBefore, value, found, scratch)
	}
	return err
}

// writeKey writes the next generation of the key at index. It overwrites *scratch.
func (m *Model) writeKey(ctx context.Context, store Store, index uint64, scratch *[]byte) error {
	id := m.beginWrite(index)
	if m.isDeletion(id) {
		err := m.deleteKey(ctx, store, index)
		m.finishWrite(id, err)
		return err
	}
	*scratch = m.appendValue(m.appendKey((*scratch)[:0], index), index, id.generation)
	err := store.Put(ctx, m.Partition, (*scratch)[:KeyBytes], (*scratch)[KeyBytes:])
	m.finishWrite(id, err)
	return err
}
