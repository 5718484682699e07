package simulation

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// record is a key's index and its value. Value 0 is a deletion, and no other value is written twice.
type record struct {
	key   int
	value uint64
}

type changeRecord struct {
	index uint64
	keys  []int
}

// storeVersion is the part of a store that is replaced, not modified in place.
type storeVersion struct {
	state       *clusterpb.StoreState
	changeIndex []changeRecord
	// results is in order of position.
	results []storemachine.StoredResult
}

// store holds records in place of partition.Store. Package storemachine makes each change to its state.
type store struct {
	*simulation
	model *partitionModel
	storeVersion
	values []uint64
	// isIngested marks the keys that a chunk has covered, independently of the coverage.
	isIngested     []bool
	retainsChanges bool
	// valuesBeforeTransfer is values before the latest transfer, or nil above maxFullCheckKeys.
	valuesBeforeTransfer []uint64
	// writtenBytes counts writes and change batches.
	writtenBytes uint64

	// flushed and overwritten, which is oldest first, undo what a crash loses.
	flushed     storeVersion
	overwritten []record
	// isCorrupted is true from an injected divergence until its repair. The oracle then expects no exact state.
	isCorrupted bool
	// isReadUnchecked exempts the store's reads from the oracle, while a divergence cannot be known yet.
	isReadUnchecked bool
	// onWrite, if set, sees each written record.
	onWrite func(record)
}

func (s *simulation) newStore(model *partitionModel) *store {
	empty := storeVersion{state: &clusterpb.StoreState{Summary: &clusterpb.Summary{}}}
	return &store{
		simulation: s, model: model, storeVersion: empty, flushed: empty,
		values: make([]uint64, model.keyCount), isIngested: make([]bool, model.keyCount),
	}
}

func encodeKey(key int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(key)) }

func encodeValue(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func decodeWrite(write *clusterpb.Write) (records []record) {
	for _, mutation := range write.Mutations {
		written := record{key: int(binary.BigEndian.Uint32(mutation.Key))}
		if !mutation.Delete {
			written.value = binary.BigEndian.Uint64(mutation.Value)
		}
		records = append(records, written)
	}
	return records
}

// meetsCondition evaluates the condition of write, if it has one, on the values that getValue returns.
func meetsCondition(write *clusterpb.Write, getValue func(key int) uint64) bool {
	condition := write.Condition
	return condition == nil ||
		getValue(int(binary.BigEndian.Uint32(condition.Key))) == binary.BigEndian.Uint64(condition.ExpectedValue)
}

// getKeyBounds returns the indexes of the keys in keyRange, as [start, end).
func (s *store) getKeyBounds(keyRange *clusterpb.KeyRange) (start, end int) {
	end = len(s.values)
	if len(keyRange.GetStart()) > 0 {
		start = int(binary.BigEndian.Uint32(keyRange.Start))
	}
	if len(keyRange.GetEnd()) > 0 {
		end = int(binary.BigEndian.Uint32(keyRange.End))
	}
	return start, end
}

// updateSummary applies digest.Record.AddTo or SubtractFrom, and replaces the size by the modelled one.
func (s *store) updateSummary(
	summary *clusterpb.Summary, changed record, update func(digest.Record, *clusterpb.Summary),
) {
	if changed.value != 0 {
		keyCount, logicalBytes := summary.KeyCount, summary.LogicalBytes
		update(digest.HashRecord(encodeKey(changed.key), encodeValue(changed.value)), summary)
		summary.LogicalBytes = logicalBytes + (summary.KeyCount-keyCount)*s.model.getRecordBytes(changed.key)
	}
}

// editState replaces the state with a copy that the caller may modify, since reports share the old one.
func (s *store) editState() *clusterpb.StoreState {
	s.state = storemachine.CopyState(s.state)
	return s.state
}

func (s *store) flush() {
	s.flushed, s.overwritten = s.storeVersion, s.overwritten[:0]
}

func (s *store) getDurableIndex() uint64 { return s.flushed.state.AppliedIndex }

// discardUnflushed returns the store to its last flush, and reports whether that lost anything.
func (s *store) discardUnflushed() bool {
	hasLost := s.state != s.flushed.state
	for _, old := range slices.Backward(s.overwritten) {
		s.values[old.key] = old.value
	}
	s.storeVersion = s.flushed
	s.flush()
	return hasLost
}

func (s *store) setValue(written record) {
	s.overwritten = append(s.overwritten, record{written.key, s.values[written.key]})
	s.values[written.key] = written.value
	if s.onWrite != nil {
		s.onWrite(written)
	}
}

// requireAccepted fails the run if the store refuses a step, which no machine may request.
func (s *store) requireAccepted(err error) {
	if err != nil {
		s.failf("a store of %s in state {%v} refuses a step: %v", s.model.name, s.state, err)
	}
}

// applyCommand applies the log entry at index as store id, and returns the result of a write.
func (s *store) applyCommand(id, index uint64, command *clusterpb.Command) (result storemachine.WriteResult) {
	state := s.editState()
	var err error
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_Write:
		var changesRecords bool
		isConditionMet := meetsCondition(kind.Write, func(key int) uint64 { return s.values[key] })
		result, changesRecords, err = storemachine.ApplyWrite(state, index, kind.Write, isConditionMet, s)
		if s.requireAccepted(err); changesRecords {
			s.writeRecords(decodeWrite(kind.Write))
		}
	case *clusterpb.Command_Ingest:
		s.requireAccepted(storemachine.CheckNextIndex(state, index))
		state.AppliedIndex = index
		s.applyTransfer(kind.Ingest.Transfer)
	case *clusterpb.Command_SplitPartition:
		s.requireAccepted(storemachine.ApplySplit(state, id, index, kind.SplitPartition))
		s.removeOutsideBounds()
	case *clusterpb.Command_AdjustDigest:
		s.requireAccepted(storemachine.ApplyAdjustDigest(state, id, index, kind.AdjustDigest))
	default:
		s.requireAccepted(storemachine.ApplyStateCommand(state, index, command))
	}
	if command.GetCreatePartition() != nil {
		s.importInitialRecords()
	}
	return result
}

// importInitialRecords stands for an import that ended before the simulation began.
func (s *store) importInitialRecords() {
	for key := range s.values {
		initial := record{key, s.model.getInitialValue(key)}
		s.updateSummary(s.state.Summary, initial, digest.Record.AddTo)
		s.setValue(initial)
		s.isIngested[key] = true
	}
	s.flush()
}

// writeRecords requires editState. It lists the keys in the change index unless a repair writes them.
func (s *store) writeRecords(records []record) {
	state := s.state
	var keys []int
	for _, written := range records {
		s.updateSummary(state.Summary, record{written.key, s.values[written.key]}, digest.Record.SubtractFrom)
		s.updateSummary(state.Summary, written, digest.Record.AddTo)
		s.setValue(written)
		keys = append(keys, written.key)
		s.writtenBytes += s.model.getRecordBytes(written.key)
	}
	if len(keys) == 0 || state.Repair != nil {
		return
	}
	limit := s.changeIndexLimit
	if s.retainsChanges {
		limit = s.retainedChangeIndexLimit
	}
	if len(s.changeIndex) > limit {
		trimmedCount := len(s.changeIndex) - limit*3/4
		state.ChangeIndexFloor, s.changeIndex = s.changeIndex[trimmedCount-1].index, s.changeIndex[trimmedCount:]
	}
	s.changeIndex = append(s.changeIndex, changeRecord{state.AppliedIndex, keys})
	// The size is the same fraction of the real limit, and none of it counts as trimmed.
	state.ChangeIndexAddedBytes = partition.RetainedChangeIndexBytes * uint64(len(s.changeIndex)) / uint64(
		s.retainedChangeIndexLimit)
}

// applyTransfer leaves the store durable if it has ingested a chunk.
func (s *store) applyTransfer(transfer *clusterpb.Transfer) {
	if len(s.values) <= maxFullCheckKeys {
		s.valuesBeforeTransfer = slices.Clone(s.values)
	}
	accepted, state := storemachine.PlanTransfer(s.state, transfer)
	s.state = state
	s.counts["chunk rejected"] += len(transfer.GetChunks()) - len(accepted.Chunks)
	for _, chunk := range accepted.Chunks {
		s.ingestChunk(chunk)
	}
	if changes := accepted.Changes; changes != nil {
		s.requireAccepted(storemachine.ApplyChanges(state, changes, s.fileResults[getFileID(changes.File)], s))
		s.writeRecords(slices.DeleteFunc(slices.Clone(s.files[getFileID(changes.File)]), func(changed record) bool {
			return !keyrange.ContainsKey(state.Coverage, encodeKey(changed.key))
		}))
	} else if transfer.GetChanges() != nil {
		s.counts["change batch rejected"]++
	}
	if len(accepted.Chunks) > 0 {
		s.flush()
	}
}

func (s *store) ingestChunk(chunk *clusterpb.Chunk) {
	for key, end := s.getKeyBounds(chunk.Range); key < end; key++ {
		if s.isIngested[key] {
			s.failf("key %d of %s is ingested twice", key, s.model.name)
		}
		s.isIngested[key] = true
	}
	for _, ingested := range s.files[getFileID(chunk.File)] {
		s.setValue(ingested)
	}
}

// finishRepair returns an error only if the store has another digest than peer.
func (s *store) finishRepair(peer *clusterpb.StoreState) error {
	state := s.editState()
	err := storemachine.FinishRepair(state, peer)
	if errors.Is(err, storemachine.ErrDigestMismatch) {
		return err
	}
	s.requireAccepted(err)
	s.isCorrupted = false
	state.ChangeIndexAddedBytes, state.ChangeIndexTrimmedBytes, s.changeIndex = 0, 0, nil
	s.flush()
	return nil
}

func hasSameCoverage(a, b *clusterpb.StoreState) bool {
	return slices.EqualFunc(a.Coverage, b.Coverage, func(x, y *clusterpb.KeyRange) bool {
		return string(x.Start) == string(y.Start) && string(x.End) == string(y.End)
	})
}
