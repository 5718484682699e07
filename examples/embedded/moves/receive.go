package moves

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

// ApplyTransfer writes the chunks in many transactions, because they exceed Badger's limit for one. They are outside
// the stored coverage, and so no part of the store, until the last transaction stores the new state.
func (s *store) ApplyTransfer(index uint64, transfer *clusterpb.Transfer, getPath move.PathFunc) error {
	accepted, next := storemachine.PlanTransfer(s.GetState(), transfer)
	for _, chunk := range accepted.Chunks {
		if err := s.writeChunk(chunk, getPath); err != nil {
			return err
		}
	}
	changes, err := readRecords(accepted.Changes.GetFile(), getPath)
	if err != nil {
		return err
	}
	return s.runMutation(next, func(m mutation) error {
		if next.AppliedIndex = index; accepted.Changes == nil {
			return nil
		}
		if err := storemachine.ApplyChanges(next, accepted.Changes, nil, nil); err != nil {
			return err
		}
		isUncovered := func(record kv.Record) bool { return !keyrange.ContainsKey(next.Coverage, record.Key) }
		return m.writeRecords(slices.DeleteFunc(changes, isUncovered))
	})
}

func (s *store) writeChunk(chunk *clusterpb.Chunk, getPath move.PathFunc) error {
	records, err := readRecords(chunk.File, getPath)
	if err != nil {
		return err
	}
	// An interrupted transfer may have left an older chunk's records in the range.
	prefix, start, end := newPrefix(s.id, recordTag), chunk.Range.GetStart(), chunk.Range.GetEnd()
	if err := deleteKeys(context.Background(), s.database, s.flushMutex, prefix, start, end, pacing.Unlimited{}); err != nil {
		return err
	}
	s.flushMutex.RLock()
	defer s.flushMutex.RUnlock()
	batch := s.database.NewWriteBatch()
	defer batch.Cancel()
	for _, record := range records {
		if err := batch.Set(slices.Concat(prefix, record.Key), record.Value); err != nil {
			return cmp.Or(kv.CheckCommit(batch.Error()), err) // A full batch commits by itself.
		}
	}
	return kv.CheckCommit(batch.Flush())
}

// computeChunkSummary is a bulk.ChunkSummarizer.
func computeChunkSummary(
	ctx context.Context, content move.Content, _ []uint32, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
) (*clusterpb.Summary, error) {
	encoded := make([]byte, content.Size())
	if _, err := content.ReadAt(encoded, 0); err != nil {
		return nil, err
	}
	records, err := kv.DecodeRecords(encoded)
	if err != nil {
		return nil, err
	}
	summary, bounds := &clusterpb.Summary{}, keyrange.Set{keyRange}
	for _, record := range records {
		if !keyrange.ContainsKey(bounds, record.Key) {
			return nil, fmt.Errorf("key %.64q is outside [%.64q, %.64q)", record.Key, keyRange.Start, keyRange.End)
		}
		if err := pacer.Wait(ctx, getRecordBytes(record)); err != nil {
			return nil, err
		}
		hashRecord(record).AddTo(summary)
	}
	return summary, nil
}

// readRecords returns the records of file, which may be nil.
func readRecords(file *clusterpb.File, getPath move.PathFunc) ([]kv.Record, error) {
	content, err := member.ReadFile(file, getPath)
	if err != nil {
		return nil, err
	}
	return kv.DecodeRecords(content)
}
