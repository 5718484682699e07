package partition

import (
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A repaired chunk can be newer than its store: a write reads its key's previous record, so damage can stop the store
// from applying the log while its peers advance. The store then catches up from its own log. It replays each write,
// and skips the keys whose chunk already includes that write. It cannot fetch the changes from a peer instead,
// because a peer's own repair empties its change index.
//
// The store is under repair throughout. If the replay fails or is interrupted, an ordinary repair continues.

// ReplayWrite follows an Apply that has begun a repair. The caller passes, in order, every write above the store's
// applied index through GetMaxIndex, and then calls FinishReplay. Only the store's mutator may call either.
func (r *RangeRepair) ReplayWrite(write IndexedWrite) error {
	s := r.store
	return s.runMutation(func(state *clusterpb.StoreState) error {
		mutations := slices.DeleteFunc(
			slices.Clone(write.Write.GetMutations()),
			func(mutation *bulkmoverpb.Mutation) bool {
				return r.containsWrite(mutation.GetKey(), write.Index)
			},
		)
		isConditionMet, err := r.isReplayedConditionMet(write, len(mutations) > 0)
		if err != nil {
			return err
		}
		if r.replay == nil {
			r.replay = newResultReplay(s, state)
		}
		_, changesRecords, err := storemachine.ApplyWrite(r.replay.state, write.Index, write.Write,
			isConditionMet, r.replay)
		if err != nil || !changesRecords || len(mutations) == 0 {
			return err
		}
		writer, err := s.newRecordWriter(state, []IndexedWrite{{Write: &clusterpb.Write{Mutations: mutations}}})
		if err != nil {
			return err
		}
		defer writer.close()
		if err := writer.applyMutations(mutations); err != nil {
			return err
		}
		return writer.commitRecords()
	})
}

// isReplayedConditionMet evaluates the conditions of a replayed write. If a key's chunk already includes the write,
// the earlier value is lost. That condition is assumed to be met if no record depends on the assumption, and
// FinishReplay detects a write result that it has made wrong.
func (r *RangeRepair) isReplayedConditionMet(write IndexedWrite, hasOtherMutations bool) (bool, error) {
	hasLostValue := false
	for _, condition := range write.Write.ListConditions() {
		if r.containsWrite(condition.Key, write.Index) {
			hasLostValue = true
			continue
		}
		records := []*trackedRecord{{key: condition.Key, expectedValues: [][]byte{condition.ExpectedValue}}}
		if err := r.store.readRecords(records, false); err != nil || !records[0].meetsCondition(condition) {
			return false, err
		}
	}
	if hasLostValue && hasOtherMutations {
		return false, fmt.Errorf("the write at index %d has a condition on a repaired key, whose earlier value is lost, "+
			"and changes a key outside the repaired range", write.Index)
	}
	return true, nil
}

// resultReplay is the storemachine.ResultStorage of a replay. It keeps new results in memory until they are checked.
type resultReplay struct {
	// state has the applied index, the version and the result table as of the last replayed write.
	state    *clusterpb.StoreState
	stored   resultFinder
	added    []storemachine.StoredResult
	outcomes map[storemachine.WriteID]storemachine.Outcome
}

func newResultReplay(store *Store, state *clusterpb.StoreState) *resultReplay {
	state = storemachine.CopyState(state)
	state.Repair = nil
	return &resultReplay{
		state:    state,
		stored:   resultFinder{store: store, minPosition: state.Summary.Results.GetFloor()},
		outcomes: map[storemachine.WriteID]storemachine.Outcome{},
	}
}

func (r *resultReplay) FindResult(id storemachine.WriteID) (storemachine.Outcome, bool, error) {
	if outcome, isFound := r.outcomes[id]; isFound {
		return outcome, true, nil
	}
	return r.stored.findResult(id)
}

func (r *resultReplay) AddResult(result storemachine.StoredResult) error {
	r.added, r.outcomes[result.ID] = append(r.added, result), result.Outcome
	return nil
}

func (r *resultReplay) EvictResults(uint64) error { return nil }

// containsWrite reports whether a chunk holds key at index or later.
func (r *RangeRepair) containsWrite(key []byte, index uint64) bool {
	part := r.findPart(key)
	return part != nil && part.state.AppliedIndex >= index
}

// FinishReplay ends the repair at the state of the newest chunk. If the replay's write results differ from that
// state's, it discards them and returns ErrDigestMismatch. The ordinary repair then needs only those results and later
// changes.
func (r *RangeRepair) FinishReplay() error {
	newest := r.getNewestState()
	err := r.store.runMutation(func(state *clusterpb.StoreState) error {
		state.Repair = &clusterpb.Checkpoint{
			ChangesThrough: newest.GetAppliedIndex(),
			MaxExportIndex: newest.GetAppliedIndex(),
		}
		writer, err := r.store.newRecordWriter(state, nil)
		if err != nil {
			return err
		}
		defer writer.close()
		if table := newest.GetSummary().GetResults(); r.replay != nil && r.replay.state.Summary.Results.IsEqual(table) {
			if err := storemachine.MergeResults(state, table, r.replay.added, &writer.results); err != nil {
				return err
			}
		}
		return writer.commit()
	})
	if err != nil {
		return err
	}
	return r.store.FinishRepair(newest)
}
