package partition

import (
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A write reads the previous record of its key, so damage can stop a store below the index of the chunks that replace
// it. The store then reaches that index from its own log: it replays each write, except for the keys whose chunk
// already has it. The peers' change indexes are no substitute, because their own restores empty them.
//
// The store is under repair throughout. If the replay fails or is interrupted, an ordinary repair continues.

// ReplayWrite follows an Apply that has begun a repair. The caller passes, in order, every write above the store's
// applied index through GetMaxIndex, and then calls FinishReplay. Only the store's mutator may call either.
func (r *Restore) ReplayWrite(write IndexedWrite) error {
	s := r.store
	return s.runMutation(func(state *clusterpb.StoreState) error {
		mutations := slices.DeleteFunc(
			slices.Clone(write.Write.GetMutations()),
			func(mutation *bulkmoverpb.Mutation) bool {
				return r.containsWrite(mutation.GetKey(), write.Index)
			},
		)
		if len(mutations) == 0 {
			return nil
		}
		if condition := write.Write.GetCondition(); condition != nil {
			if r.containsWrite(condition.Key, write.Index) {
				return fmt.Errorf(
					"the write at index %d changes another key than its condition's, whose value is lost",
					write.Index,
				)
			}
			records := []trackedRecord{{key: condition.Key, hasCondition: true}}
			if err := s.readRecords(records); err != nil || !records[0].meetsCondition(condition) {
				return err
			}
		}
		writer, err := s.newRecordWriter(state, []IndexedWrite{{Write: &clusterpb.Write{Mutations: mutations}}})
		if err != nil {
			return err
		}
		defer writer.close()
		if err := writer.applyMutations(mutations); err != nil {
			return err
		}
		return s.commitBatch(writer.batch, state)
	})
}

// containsWrite reports whether a chunk holds key at index or later.
func (r *Restore) containsWrite(key []byte, index uint64) bool {
	part := r.findPart(key)
	return part != nil && part.state.AppliedIndex >= index
}

// FinishReplay ends the repair at the state of the newest chunk.
func (r *Restore) FinishReplay() error {
	newest := r.getNewestState()
	err := r.store.runMutation(func(state *clusterpb.StoreState) error {
		state.Repair = &clusterpb.Checkpoint{
			ChangesThrough: newest.GetAppliedIndex(),
			MaxExportIndex: newest.GetAppliedIndex(),
		}
		return r.store.commitState(state)
	})
	if err != nil {
		return err
	}
	return r.store.FinishRepair(newest)
}
