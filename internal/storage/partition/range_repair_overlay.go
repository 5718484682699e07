package partition

import (
	"errors"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// AddOverlay is for a range that no copy can export whole. records are in key order, and are the values or deletions of
// single keys in this group's store in state. If the store cannot read some of them, and the range repair has no chunk, it
// returns true. Apply then writes those keys over the damage, and removes nothing. Once an upper table's current keys
// are all overwritten, CheckDamageIsObsolete succeeds.
func (r *RangeRepair) AddOverlay(records []*bulkmoverpb.Mutation, state *clusterpb.StoreState) (isAdded bool, _ error) {
	if len(r.parts) > 0 {
		return false, nil
	}
	view, err := r.store.NewExportView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	missing := r.ListMissingRanges()
	for _, record := range records {
		if !keyrange.ContainsKey(missing, record.Key) {
			continue
		}
		if _, _, err := view.PeekValue(record.Key); errors.Is(err, ErrRangeDamaged) {
			keyRange := &clusterpb.KeyRange{Start: record.Key, End: getNextKey(record.Key)}
			r.parts = append(r.parts, &rangeRepairPart{keyRange: keyRange, state: state, record: record})
		}
	}
	return r.isOverlay(), nil
}

func (r *RangeRepair) isOverlay() bool { return len(r.parts) > 0 && r.parts[0].record != nil }

// applyOverlay durably writes state, and the records whose keys the store has not written since.
func (r *RangeRepair) applyOverlay(state *clusterpb.StoreState) error {
	// A read can see a batch before the store publishes its state, which must already request the rescan.
	if err := r.store.commitState(state); err != nil {
		return err
	}
	state = storemachine.CopyState(state)
	batch := r.store.database.NewBatch()
	defer batch.Close()
	for _, part := range r.parts {
		var err error
		switch dataKey := encodeDataKey(part.record.Key); {
		case len(part.changedKeys) > 0:
		case part.record.Delete:
			err = batch.Delete(dataKey, nil)
		default:
			err = batch.Set(dataKey, part.record.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := r.store.commitBatch(batch, state); err != nil {
		return err
	}
	return r.store.flushDatabase()
}
