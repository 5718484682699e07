package moves

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

// These bound the time of a SplitRange, which reads every record of the ranges that it returns.
const (
	maxSplitRanges   = 8
	maxSplitKeys     = 1 << 18
	maxSplitDuration = time.Second
)

// view implements move.View.
type view struct {
	id          uint64
	transaction *badger.Txn
	state       *clusterpb.StoreState
}

func (s *store) OpenView() (move.View, error) { return s.openView() }

// openView reads the state from the snapshot, because store.state may be one mutation behind that.
func (s *store) openView() (*view, error) {
	opened := &view{id: s.id, transaction: s.database.NewTransaction(false)}
	opened.state = &clusterpb.StoreState{Summary: &clusterpb.Summary{}}
	record, err := kv.ReadRecord(opened.transaction, newPrefix(s.id, stateTag), nil)
	err = errors.Join(markDamage(err), proto.UnmarshalOptions{Merge: true}.Unmarshal(record.Value, opened.state))
	if version := opened.state.FormatVersion; version > formatVersion {
		err = fmt.Errorf("store %d has format version %d; this binary reads %d", s.id, version, formatVersion)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func (v *view) GetState() *clusterpb.StoreState { return v.state }
func (v *view) Close()                          { v.transaction.Discard() }

func (s *store) SplitRange(
	keyRange *clusterpb.KeyRange, targetBytes uint64, maxCount int,
) ([]*clusterpb.KeyRange, error) {
	transaction := s.database.NewTransaction(false)
	defer transaction.Discard()
	prefix, start, end := newPrefix(s.id, recordTag), keyRange.GetStart(), keyRange.GetEnd()
	ranges, rangeBytes := []*clusterpb.KeyRange{{Start: start, End: end}}, uint64(0)
	keyCount, startedAt := 0, time.Now()
	err := kv.VisitItems(transaction, prefix, start, end, func(key []byte, item *badger.Item) (bool, error) {
		isAtLimit := keyCount == maxSplitKeys || keyCount > 0 && time.Since(startedAt) > maxSplitDuration
		if keyCount++; isAtLimit || rangeBytes >= targetBytes {
			boundary := bytes.Clone(key)
			if ranges[len(ranges)-1].End = boundary; isAtLimit || len(ranges) == min(maxCount, maxSplitRanges) {
				return false, nil
			}
			ranges, rangeBytes = append(ranges, &clusterpb.KeyRange{Start: boundary, End: end}), 0
		}
		rangeBytes += uint64(item.EstimatedSize())
		return true, nil
	})
	return ranges, err
}

// fileWriter builds a transfer file, which is a list of records.
type fileWriter struct {
	buffer  move.Buffer
	encoded []byte
}

func (w *fileWriter) addRecord(record kv.Record) {
	w.encoded = kv.AppendRecord(w.encoded[:0], record)
	_, _ = w.buffer.Write(w.encoded) // It never fails.
}

// finishFile returns nil if the file is empty, or if building it has failed with err.
func (w *fileWriter) finishFile(err error) (*clusterpb.File, *move.Buffer) {
	if err != nil || w.buffer.Size() == 0 {
		w.buffer.Release()
		return nil, nil
	}
	return w.buffer.DescribeFile(), &w.buffer
}

// visitRecords visits the records of keyRange until visit returns false, and charges them to pacer.
func (v *view) visitRecords(
	ctx context.Context, keyRange *clusterpb.KeyRange, pacer pacing.Pacer, visit func(kv.Record) bool,
) error {
	prefix, shouldContinue := newPrefix(v.id, recordTag), true
	visitItem := func(key []byte, item *badger.Item) (bool, error) {
		if err := pacer.Wait(ctx, int(item.EstimatedSize())); err != nil {
			return false, err
		}
		err := kv.VisitValue(item, func(value []byte) { shouldContinue = visit(kv.Record{Key: key, Value: value}) })
		return shouldContinue, markDamage(err)
	}
	return kv.VisitItems(v.transaction, prefix, keyRange.Start, keyRange.End, visitItem)
}

func (v *view) ExportChunk(
	ctx context.Context, keyRange *clusterpb.KeyRange, maxBytes int, pacer pacing.Pacer,
) (chunk *clusterpb.Chunk, buffer *move.Buffer, err error) {
	if chunk, err = storemachine.NewChunk(v.state, keyRange); err != nil {
		return nil, nil, err
	}
	file := &fileWriter{}
	err = v.visitRecords(ctx, chunk.Range, pacer, func(record kv.Record) bool {
		if sizeBytes := int(file.buffer.Size()); sizeBytes > 0 && sizeBytes+getRecordBytes(record) > maxBytes {
			chunk.Range.End = bytes.Clone(record.Key)
			return false
		}
		file.addRecord(record)
		hashRecord(record).AddTo(chunk.Summary)
		return true
	})
	chunk.File, buffer = file.finishFile(err)
	return chunk, buffer, err
}

func getRecordBytes(record kv.Record) int {
	return len(record.Key) + len(record.Value) + storemachine.RecordOverheadBytes
}

func (v *view) ExportChanges(
	ctx context.Context, request *clusterpb.ExportRequest_Changes, maxBytes int, pacer pacing.Pacer,
) (batch *clusterpb.ChangeBatch, buffer *move.Buffer, err error) {
	buildFile := func(batch *clusterpb.ChangeBatch, keys []string, remainingBytes int) (err error) {
		file := &fileWriter{}
		defer func() { batch.File, buffer = file.finishFile(err) }()
		batch.LogicalBytes = 0
		for _, key := range keys {
			record, err := kv.ReadRecord(v.transaction, newPrefix(v.id, recordTag), []byte(key))
			if err != nil {
				return markDamage(err)
			}
			if remainingBytes -= getRecordBytes(record); remainingBytes < 0 {
				return storemachine.ErrValuesGrew
			}
			if err := pacer.Wait(ctx, getRecordBytes(record)); err != nil {
				return err
			}
			file.addRecord(record)
			batch.LogicalBytes += uint64(len(key) + len(record.Value))
		}
		return nil
	}
	batch, err = storemachine.BuildChangeBatch(v.state, request, maxBytes, v.scanChanges, buildFile)
	return batch, buffer, err
}

func (v *view) scanRecords(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	summary := &clusterpb.Summary{Version: v.state.Summary.Version}
	for _, covered := range v.state.Coverage {
		err := v.visitRecords(ctx, covered, pacer, func(record kv.Record) bool {
			hashRecord(record).AddTo(summary)
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return summary, nil
}
