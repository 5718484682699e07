package workload

// ShapeGraph stores adjacency lists. A key is a vertex, the edge's ordinal within it, and a neighbor's hash.

import (
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	graphValueBytes  = 48
	graphRandomBytes = 8
	graphSuffix      = "<https://example.org/relations/follows> "

	// Degrees are powers of two. Half of the edges belong to vertices of minDegree, and about 5% to each higher degree.
	minDegree, maxDegree = 4, 4096
	splitsPerVertex      = 16
	// VertexPrefixBytes is the length of the start that the keys of one vertex share.
	VertexPrefixBytes = namespaceBytes + 6

	// One write in writesPerDeletion deletes its key.
	writesPerDeletion = 4
	edgeBatchKeyCount = 4
	vertexScanLimit   = 100
)

// deleter is the part of *client.Client that only ShapeGraph needs of a Store.
type deleter interface {
	Delete(ctx context.Context, partition string, key []byte) error
}

// findVertex returns the edges of the vertex that index belongs to, which may extend past the dataset. Each block of
// maxDegree indexes is halved repeatedly, until a hash makes a part one vertex.
func (d *Dataset) findVertex(index uint64) keySpan {
	for degree := uint64(maxDegree); ; degree /= 2 {
		start := index &^ (degree - 1)
		if degree == minDegree || d.hashIndex(start+degree/2, saltVertex)%splitsPerVertex == 0 {
			return keySpan{start, start + degree}
		}
	}
}

// isDeletion reports whether a write of the traffic deletes its key.
func (d *Dataset) isDeletion(id writeID) bool {
	return d.Shape == ShapeGraph &&
		DeriveSeed(d.hashIndex(id.index, saltDeletion), uint64(id.generation))%writesPerDeletion == 0
}

// hasVisibleDeletion reports whether some deletion by the traffic explains an absent key. An absent key does not show
// which deletion has taken effect, so the read confirms none.
func (m *Model) hasVisibleDeletion(index uint64, confirmedBefore uint32) bool {
	if m.Shape != ShapeGraph {
		return false
	}
	shard, state := m.lockKey(index)
	defer shard.mutex.Unlock()
	for id := (writeID{index, state.nextGeneration - 1}); id.generation >= firstTrafficGeneration; id.generation-- {
		// successorUnresolved is above every generation, and successorRefused is above none.
		if m.isDeletion(id) && shard.getSuccessor(id) > confirmedBefore {
			return true
		}
	}
	return false
}

// adoptDeletion makes absence the confirmed state of the key at index, if traffic could have deleted it.
func (m *Model) adoptDeletion(index uint64) {
	if _, isLive := m.getLoadedState(index); !isLive || m.Shape != ShapeGraph {
		return
	}
	id := writeID{index, firstTrafficGeneration}
	for !m.isDeletion(id) {
		id.generation++
	}
	shard, _ := m.lockKey(index)
	defer shard.mutex.Unlock()
	shard.keys[index] = keyState{nextGeneration: id.generation + 1, highestConfirmed: id.generation}
}

func (m *Model) deleteKey(ctx context.Context, store Store, index uint64) error {
	target, canDelete := store.(deleter)
	if !canDelete {
		return fmt.Errorf("shape %s needs a store with a Delete method; %T has none", m.Shape, store)
	}
	return target.Delete(ctx, m.Partition, m.GetKey(index))
}

// writeEdgeBatch writes the key at index, and some keys that always accompany it, in one batch.
func (m *Model) writeEdgeBatch(ctx context.Context, store Store, index uint64, _ *[]byte) error {
	var ids [edgeBatchKeyCount]writeID
	mutations := make([]*bulkmoverpb.Mutation, len(ids))
	for position := range ids {
		ids[position] = m.beginWrite(index)
		mutations[position] = &bulkmoverpb.Mutation{Key: m.GetKey(index), Delete: m.isDeletion(ids[position])}
		if !mutations[position].Delete {
			mutations[position].Value = m.appendValue(nil, index, ids[position].generation)
		}
		index = m.getNextBatchIndex(index)
	}
	err := store.Batch(ctx, m.Partition, mutations)
	for _, id := range ids {
		m.finishWrite(id, err)
	}
	return err
}

func (m *Model) getNextBatchIndex(index uint64) uint64 {
	if !m.KeepsBatchesInVertex {
		return m.hashIndex(index, saltBatch) % m.KeyCount
	}
	vertex := m.findVertex(index)
	return vertex.start + (index+1-vertex.start)%(min(vertex.end, m.KeyCount)-vertex.start)
}

// scanVertex reads one page of the edges of the vertex that index belongs to, and checks the answer.
func (m *Model) scanVertex(ctx context.Context, store Store, index uint64, _ *[]byte) error {
	vertex := m.findVertex(index)
	vertex.end = min(vertex.end, m.KeyCount)
	// A page passes this many edges only if over half are deleted. Later edges may then have any state that they had.
	var confirmedBefore [2 * vertexScanLimit]uint32
	for ordinal := range min(vertex.end-vertex.start, uint64(len(confirmedBefore))) {
		confirmedBefore[ordinal] = m.beginRead(vertex.start + ordinal)
	}
	page, err := store.Scan(ctx, &bulkmoverpb.ScanRequest{
		Partition: m.Partition, Prefix: m.GetKey(index)[:VertexPrefixBytes], Limit: vertexScanLimit,
	})
	if err != nil {
		return err
	}
	checker := scanChecker{Model: m, remaining: vertex, getConfirmed: func(index uint64) uint32 {
		if ordinal := index - vertex.start; ordinal < uint64(len(confirmedBefore)) {
			return confirmedBefore[ordinal]
		}
		return 0
	}}
	for _, record := range page.Records {
		checker.checkRecord(record.Key, record.Value)
	}
	if len(page.NextKey) == 0 {
		checker.checkAbsentUntil(vertex.end)
	}
	return nil
}
