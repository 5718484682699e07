package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// ingestFilePrefix begins the names of the temporary inputs of an ingest in the store's directory.
const ingestFilePrefix = "ingest-"

// ApplyTransfer implements move.Store. A store under repair cannot repair a key range, so it continues without
// reading what is damaged, and is repaired afterwards. Only if that fails too, the error matches ErrDamaged.
//
// A missing or damaged file gives a *move.FileError and changes nothing. A change batch is verified in
// full. Of a chunk only the size, the table structure and the key bounds are checked, because
// staging has verified its checksum.
func (s *Store) ApplyTransfer(index uint64, transfer *clusterpb.Transfer, path move.PathFunc) error {
	isRepair := s.GetState().Repair != nil && index == s.GetState().AppliedIndex
	err := s.runMutation(func(state *clusterpb.StoreState) error {
		if err := storemachine.CheckNextIndex(state, index); err != nil && !isRepair {
			return err
		}
		return s.applyTransfer(state, index, transfer, path)
	})
	if isRepair && errors.Is(err, ErrRangeDamaged) {
		err = s.applyRepairBesideDamage(transfer, path)
	}
	if isRepair && errors.Is(err, ErrRangeDamaged) {
		return s.classifyError(fmt.Errorf("%w: %w", ErrDamaged, err))
	}
	return err
}

// applyRepairBesideDamage applies a repair's transfer without the reads of previous records, which only the summary
// needs. The repair then adopts its peer's summary, and a rescan verifies that.
func (s *Store) applyRepairBesideDamage(transfer *clusterpb.Transfer, path move.PathFunc) error {
	damage, err := s.ListDamage()
	if err == nil && damage.IncludesMetadata {
		err = s.ResetMetadata()
	}
	if err != nil {
		return err
	}
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if len(damage.Ranges) > 0 {
			state.IsSummaryUnknown = true
			state.PendingRescanCount++
		}
		return s.applyTransfer(state, state.AppliedIndex, transfer, path)
	})
}

// applyTransfer takes up to two atomic steps, the ingest and the change batch. Only the last sets
// the applied index. A replay after the first alone rejects the chunks as covered, and applies the
// change batch.
func (s *Store) applyTransfer(
	state *clusterpb.StoreState, index uint64, transfer *clusterpb.Transfer, path move.PathFunc,
) error {
	s.deferral.renewAt(time.Now())
	accepted, state := storemachine.PlanTransfer(state, transfer)
	content, err := s.readFileContent(accepted.Changes.GetFile(), state.Coverage, path)
	if err != nil {
		return err
	}
	if accepted.Changes == nil {
		state.AppliedIndex = index
	}
	addChunks := s.ingestChunks
	if slices.ContainsFunc(accepted.Chunks,
		func(chunk *clusterpb.Chunk) bool { return len(chunk.File.GetInlineData()) > 0 }) {
		addChunks = s.writeChunks
	}
	isIngested, err := addChunks(accepted.Chunks, state, path)
	if err != nil {
		return err
	}
	if len(accepted.Chunks) > 0 {
		s.adjustBaseLevel(state)
	}
	if accepted.Changes != nil {
		return s.applyChanges(storemachine.CopyState(state), index, accepted.Changes, content)
	}
	if isIngested {
		return nil
	}
	return s.commitState(state)
}

func (s *Store) applyChanges(
	state *clusterpb.StoreState, index uint64, changes *clusterpb.ChangeBatch, content fileContent,
) error {
	if keyrange.IsFull(state.Coverage) {
		s.sweep.changesReceivedAt.Store(new(time.Now()))
	}
	writes := []IndexedWrite{{Write: &clusterpb.Write{Mutations: content.mutations}}}
	writer, err := s.newRecordWriterWithReader(state, writes, s.newChangeReader(keyrange.IsFull(state.Coverage)))
	if err != nil {
		return err
	}
	defer writer.close()
	state.AppliedIndex = index
	if err := storemachine.ApplyChanges(state, changes, content.results, &writer.results); err != nil {
		return err
	}
	if err := writer.applyMutations(content.mutations); err != nil {
		return err
	}
	return writer.commit()
}

// fileContent is a decoded transfer file. Only that of a change batch has results.
type fileContent struct {
	mutations []*bulkmoverpb.Mutation
	results   []storemachine.StoredResult
}

// readFileContent verifies a file, which may be nil, and returns its results and its mutations in coverage.
func (s *Store) readFileContent(
	file *clusterpb.File, coverage keyrange.Set, path move.PathFunc,
) (content fileContent, _ error) {
	if file == nil {
		return content, nil
	}
	encoded, err := readVerifiedFile(s.engine.fs, file, path)
	if err != nil {
		return content, &move.FileError{File: file, Err: err}
	}
	visitSegment := func(segment []byte) (err error) {
		content.results, err = decodeSegment(nil, segment)
		return err
	}
	err = s.engine.scanTableWithResults(bytes.NewReader(encoded), int64(len(encoded)), visitSegment,
		func(key, value []byte, isDeleted bool) {
			if keyrange.ContainsKey(coverage, key) {
				content.mutations = append(content.mutations,
					&bulkmoverpb.Mutation{Key: bytes.Clone(key), Value: bytes.Clone(value), Delete: isDeleted})
			}
		})
	if err != nil {
		return content, &move.FileError{File: file, Err: err}
	}
	return content, nil
}

func readVerifiedFile(fs vfs.FS, file *clusterpb.File, path move.PathFunc) ([]byte, error) {
	if !file.NeedsStaging() {
		return file.InlineData, compareChecksum(xxh3.Hash128(file.InlineData), file)
	}
	content := bytes.NewBuffer(make([]byte, 0, min(file.Size, bulkmoverpb.MaxBatchBytes)))
	err := copyVerifiedFile(content, fs, path(file), file)
	return content.Bytes(), err
}

// writeChunks is ingestChunks for inline files: their records go through the memtable.
func (s *Store) writeChunks(
	chunks []*clusterpb.Chunk, state *clusterpb.StoreState, path move.PathFunc,
) (isWritten bool, err error) {
	batch := s.database.NewBatch()
	defer batch.Close()
	var dataKey []byte
	for _, chunk := range chunks {
		content, err := s.readFileContent(chunk.File, keyrange.Set{chunk.Range}, path)
		if err != nil {
			return false, err
		}
		for _, record := range content.mutations {
			dataKey = appendDataKey(dataKey[:0], record.Key)
			if err := batch.Set(dataKey, record.Value, nil); err != nil {
				return false, err
			}
		}
	}
	return true, s.commitBatch(batch, state)
}

// ingestChunks ingests the files of chunks together with state. If no chunk has a file, it does
// nothing and returns false.
func (s *Store) ingestChunks(
	chunks []*clusterpb.Chunk, state *clusterpb.StoreState, path move.PathFunc,
) (isIngested bool, err error) {
	fs := s.engine.fs
	var inputs []string
	// Pebble removes the inputs of a successful ingest.
	defer func() {
		if err != nil {
			err = errors.Join(err, s.removeIngestFiles())
		}
	}()
	for _, chunk := range chunks {
		if chunk.File == nil {
			continue
		}
		stagedPath, input := path(chunk.File), s.getIngestPath(len(inputs))
		if err := s.checkChunkFile(stagedPath, chunk); err != nil {
			return false, &move.FileError{File: chunk.File, Err: err}
		}
		if err := ignoreNotExist(fs.Remove(input)); err != nil {
			return false, err
		}
		if err := vfs.LinkOrCopy(fs, stagedPath, input); err != nil {
			if ignoreNotExist(err) == nil {
				return false, &move.FileError{File: chunk.File, Err: err}
			}
			return false, err
		}
		inputs = append(inputs, input)
	}
	if len(inputs) == 0 {
		return false, nil
	}
	statePath := s.getIngestPath(len(inputs))
	if err := s.writeStateTable(statePath, state); err != nil {
		return false, err
	}
	// The state key overlaps every memtable, so the ingest would wait for this flush in any case,
	// but without reporting its errors.
	if err := s.flushDatabase(); err != nil {
		return false, err
	}
	err = s.publishState(state, func() error {
		return attributeIngestError(s.database.Ingest(context.Background(), append(inputs, statePath)))
	})
	if err != nil {
		return false, fmt.Errorf("ingest %d chunks into store %s: %w", len(inputs), s.directory, err)
	}
	s.markCurrentStateDurable()
	return true, nil
}

// adjustBaseLevel gives a small store a level above the bottom one while it receives chunks. Without it, each compaction
// of the change batches would rewrite every chunk so far. That level keeps overwritten records, so a low disk gets none.
func (s *Store) adjustBaseLevel(state *clusterpb.StoreState) {
	levelBytes := int64(baseLevelBytes)
	if !keyrange.IsFull(state.Coverage) && !s.deferral.isDiskLow.Load() {
		levelBytes = min(levelBytes, int64(s.GetStoredBytes()/2)+1)
	}
	updateOptions(s.database, func(options *pebble.Options) {
		if isSweeping := options.DisableAutomaticCompactions; !isSweeping {
			options.LBaseMaxBytes = levelBytes
		}
	})
}

// checkChunkFile checks the size of the table at path and that its keys are in the chunk's range.
func (s *Store) checkChunkFile(path string, chunk *clusterpb.Chunk) error {
	input, err := openSizedFile(s.engine.fs, path, chunk.File)
	if err != nil {
		return err
	}
	defer input.Close()
	bounds := newDataBounds(chunk.Range.GetStart(), chunk.Range.GetEnd())
	return s.engine.inspectTable(input, int64(chunk.File.Size), func(iterator sstable.Iterator) error {
		if first := iterator.First(); first != nil && isWithinBounds(first.K.UserKey, bounds) {
			if last := iterator.Last(); last != nil && isWithinBounds(last.K.UserKey, bounds) {
				return nil
			}
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		return fmt.Errorf("table is empty or has keys outside [%q, %q)", chunk.Range.GetStart(), chunk.Range.GetEnd())
	})
}

func (s *Store) writeStateTable(path string, state *clusterpb.StoreState) error {
	encoded, err := encodeState(state)
	if err != nil {
		return err
	}
	// Create replaces an existing file; it does not truncate the target of a hard link.
	file, err := s.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
	return errors.Join(writer.Set(stateKey, encoded), writer.Close())
}

func (s *Store) getIngestPath(inputIndex int) string {
	return s.engine.fs.PathJoin(s.directory, fmt.Sprintf("%s%d", ingestFilePrefix, inputIndex))
}

// removeIngestFiles removes the inputs that a failed or interrupted ingest left behind.
func (s *Store) removeIngestFiles() error {
	return s.removeFiles(func(name string) bool { return strings.HasPrefix(name, ingestFilePrefix) })
}
