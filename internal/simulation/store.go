package simulation

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
	"github.com/porchester-graph/bulkmover/internal/partition"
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
}

// store models partition.Store, and takes each decision with that package's rules.
type store struct {
	*simulation
	model *partitionModel
	storeVersion
	values []uint64
	// isIngested marks the keys that a chunk has covered, independently of the coverage.
	isIngested     []bool
	retainsChanges bool
	// writtenBytes counts writes and change batches.
	writtenBytes uint64

	// flushed and overwritten, which is oldest first, undo what a crash loses.
	flushed     storeVersion
	overwritten []record
	// firstUnflushedIndex is the oldest applied log index that a crash loses; 0 if none.
	firstUnflushedIndex uint64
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

// updateSummary applies partition.AddRecord or RemoveRecord, and replaces the size by the modelled one.
func (s *store) updateSummary(summary *clusterpb.Summary, changed record, update func(*clusterpb.Summary, []byte, []byte)) {
	if changed.value != 0 {
		keyCount, logicalBytes := summary.KeyCount, summary.LogicalBytes
		update(summary, encodeKey(changed.key), encodeValue(changed.value))
		summary.LogicalBytes = logicalBytes + (summary.KeyCount-keyCount)*s.model.getRecordBytes(changed.key)
	}
}

// editState replaces the state with a copy that the caller may modify, since reports share the old one.
func (s *store) editState() *clusterpb.StoreState {
	s.state = partition.CopyState(s.state)
	return s.state
}

func (s *store) flush() {
	s.flushed, s.overwritten, s.firstUnflushedIndex = s.storeVersion, s.overwritten[:0], 0
}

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

// applyCommand applies the log entry at index.
func (s *store) applyCommand(index uint64, command *clusterpb.Command) {
	state := s.editState()
	state.AppliedIndex, s.firstUnflushedIndex = index, cmp.Or(s.firstUnflushedIndex, index)
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_CreatePartition:
		// The initial records stand for an import that ended before the simulation began.
		state.Coverage = keyrange.NewFull()
		for key := range s.values {
			initial := record{key, s.model.getInitialValue(key)}
			s.updateSummary(state.Summary, initial, partition.AddRecord)
			s.setValue(initial)
			s.isIngested[key] = true
		}
		s.flush()
	case *clusterpb.Command_BeginIncoming:
		state.Move = &clusterpb.Checkpoint{ChangesThrough: kind.BeginIncoming.StartIndex}
	case *clusterpb.Command_Ingest:
		s.applyTransfer(kind.Ingest.Transfer)
	case *clusterpb.Command_Write:
		if !keyrange.IsFull(state.Coverage) {
			s.failf("the write at index %d reached a store of %s with coverage %v", index, s.model.name, state.Coverage)
		}
		state.Summary.Version++
		s.writeRecords(decodeWrite(kind.Write))
	}
}

// writeRecords requires editState. It lists the keys in the change index unless a repair writes them.
func (s *store) writeRecords(records []record) {
	state := s.state
	var keys []int
	for _, written := range records {
		s.updateSummary(state.Summary, record{written.key, s.values[written.key]}, partition.RemoveRecord)
		s.updateSummary(state.Summary, written, partition.AddRecord)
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
	state.ChangeIndexAddedBytes = partition.RetainedChangeIndexBytes * uint64(len(s.changeIndex)) / uint64(s.retainedChangeIndexLimit)
}

// applyTransfer leaves the store durable if it has ingested a chunk.
func (s *store) applyTransfer(transfer *clusterpb.Transfer) {
	accepted, state := partition.PlanTransfer(s.state, transfer)
	s.state = state
	s.counts["chunk rejected"] += len(transfer.GetChunks()) - len(accepted.Chunks)
	for _, chunk := range accepted.Chunks {
		s.ingestChunk(chunk)
	}
	if changes := accepted.Changes; changes != nil {
		partition.SetCheckpoint(state, partition.AdvanceByChanges(partition.GetCheckpoint(state), changes))
		state.Summary.Version = changes.ExporterSummary.GetVersion()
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

func (s *store) beginRepair(changesThrough uint64) {
	state := s.editState()
	state.Repair = &clusterpb.Checkpoint{ChangesThrough: changesThrough, MaxExportIndex: state.AppliedIndex}
}

// finishRepair fails the run where partition.Store would refuse: Repair must not request that.
func (s *store) finishRepair(peer *clusterpb.StoreState) {
	state := s.editState()
	if err := partition.CheckRepairResult(state, peer); err != nil {
		s.failf("a repair of %s finishes in state {%v} on the peer state {%v}: %v", s.model.name, state, peer, err)
	}
	state.AppliedIndex, state.Summary.Version, state.Move, state.Repair = peer.AppliedIndex, peer.Summary.Version, peer.Move, nil
	state.ChangeIndexFloor, state.ChangeIndexAddedBytes, s.changeIndex = peer.AppliedIndex, 0, nil
	s.flush()
}

func hasSameCoverage(a, b *clusterpb.StoreState) bool {
	return slices.EqualFunc(a.Coverage, b.Coverage, func(x, y *clusterpb.KeyRange) bool {
		return string(x.Start) == string(y.Start) && string(x.End) == string(y.End)
	})
}
