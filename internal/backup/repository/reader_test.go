package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// sourceStore is a real store, from which a test exports the files of a backup, and the model of its records.
type sourceStore struct {
	t       testing.TB
	store   move.Store
	records map[string]string
}

func newSourceStore(t testing.TB) *sourceStore {
	engine := partition.NewEngine(partition.EngineConfig{CacheBytes: 32 << 20})
	store, err := partition.Directory{Engine: engine, Path: t.TempDir()}.OpenStore(1)
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, store.Close())
		engine.Close()
	})
	requireNoError(t, store.UpdateState(func(state *clusterpb.StoreState) error {
		return storemachine.ApplyStateCommand(state, 1, &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{}})
	}))
	return &sourceStore{t, store, map[string]string{}}
}

func (s *sourceStore) writeRecord(key, value string, isDeleted bool) {
	mutation := &bulkmoverpb.Mutation{Key: []byte(key), Delete: true}
	if delete(s.records, key); !isDeleted {
		s.records[key], mutation.Value, mutation.Delete = value, []byte(value), false
	}
	_, err := s.store.ApplyWrites([]move.IndexedWrite{
		{Index: s.store.GetState().AppliedIndex + 1, Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{mutation}}},
	})
	requireNoError(s.t, err)
}

// exportFile adds the chunk of keyRange to backedUp or, if that is nil, the changes after its checkpoint.
func (s *sourceStore) exportFile(run *Run, backedUp *clusterpb.BackupRange, keyRange *clusterpb.KeyRange) {
	view, err := s.store.OpenView()
	requireNoError(s.t, err)
	defer view.Close()
	var file *clusterpb.BackupFile
	var content *move.Buffer
	if keyRange != nil {
		var chunk *clusterpb.Chunk
		chunk, content, err = view.ExportChunk(context.Background(), keyRange, math.MaxInt32, pacing.Unlimited{})
		requireNoError(s.t, err)
		file = run.DescribeFile(chunk.File, chunk.Range, chunk.Summary)
	} else {
		var batch *clusterpb.ChangeBatch
		request := &clusterpb.ExportRequest_Changes{From: backedUp.Checkpoint.GetChangesThrough()}
		batch, content, err = view.ExportChanges(context.Background(), request, math.MaxInt32/2, pacing.Unlimited{})
		requireNoError(s.t, err)
		file, backedUp.Checkpoint = run.DescribeFile(batch.File, nil, nil), &clusterpb.Checkpoint{ChangesThrough: batch.Through}
	}
	if content != nil {
		requireNoError(s.t, run.PutFile(context.Background(), file.File, content))
		content.Release()
	}
	if content != nil || keyRange != nil {
		backedUp.Files = append(backedUp.Files, file)
	}
}

// finishBackup adds the last changes to backedUp, which has every key.
func (s *sourceStore) finishBackup(run *Run, backedUp *clusterpb.BackupRange) *Manifest {
	s.exportFile(run, backedUp, nil)
	backedUp.Summary = s.store.GetState().Summary
	manifest, err := run.Finish(context.Background(), nil, []*clusterpb.BackupRange{backedUp})
	requireNoError(s.t, err)
	return manifest
}

func TestReaderMergesChangesInRecordedOrder(t *testing.T) {
	const keyCount, chunkCount = 40, 5
	for seed := range uint64(30) {
		random, source, target := rand.New(rand.NewPCG(seed, 0)), newSourceStore(t), openDirectory(t, t.TempDir())
		run, backedUp := NewRun(target, testPartition, ""), &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}}
		writeRandomRecords := func() {
			for range random.IntN(keyCount) {
				source.writeRecord(formatKey(random.IntN(keyCount)), strings.Repeat(fmt.Sprint(random.Int()), random.IntN(3)), random.IntN(3) == 0)
			}
		}
		for _, index := range random.Perm(chunkCount) {
			if writeRandomRecords(); random.IntN(2) == 0 {
				source.exportFile(run, backedUp, nil)
				writeRandomRecords()
			}
			keyRange := newKeyRange(formatKey(index*keyCount/chunkCount), formatKey((index+1)*keyCount/chunkCount))
			switch index {
			case 0:
				keyRange.Start = nil
			case chunkCount - 1:
				keyRange.End = nil
			}
			source.exportFile(run, backedUp, keyRange)
		}
		writeRandomRecords()
		manifest, start := source.finishBackup(run, backedUp), formatKey(random.IntN(keyCount))
		for _, start := range []string{"", start} {
			records, err := readRecords(t, target, manifest, start)
			maps.DeleteFunc(source.records, func(key, _ string) bool { return key < start })
			if err != nil || !maps.Equal(records, source.records) {
				t.Fatalf("seed %d: the backup has %v from %q, expected %v: %v", seed, records, start, source.records, err)
			}
		}
	}
}

func TestChunkWithManyChangesIsDivided(t *testing.T) {
	source, target := newSourceStore(t), openDirectory(t, t.TempDir())
	run, backedUp := NewRun(target, testPartition, ""), &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}}
	source.writeRecord(formatKey(3), "in the chunk", false)
	source.exportFile(run, backedUp, backedUp.Bounds)
	for index := range 5 {
		source.writeRecord(formatKey(2*index), strings.Repeat("v", maxChangeBytesPerChunk/2), false)
	}
	manifest := source.finishBackup(run, backedUp)
	reader, err := OpenReader(t.Context(), target, manifest)
	requireNoError(t, err)
	defer reader.Close()
	if ranges := reader.SplitRange(backedUp.Bounds, 10); len(ranges) != 3 || !keyrange.IsFull(keyrange.Add(nil, ranges...)) {
		t.Errorf("the chunks have the ranges %v, expected 3 that cover every key", ranges)
	}
	if records, err := readRecords(t, target, manifest, ""); err != nil || !maps.Equal(records, source.records) {
		t.Errorf("the backup has %d records that differ from the %d written ones: %v", len(records), len(source.records), err)
	}
}

// A process that is killed cannot delete a file that has a name.
func TestOpenReaderHasNoNamedTemporaryFile(t *testing.T) {
	source, target, temporaryDirectory := newSourceStore(t), openDirectory(t, t.TempDir()), t.TempDir()
	run, backedUp := NewRun(target, testPartition, ""), &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}}
	source.exportFile(run, backedUp, backedUp.Bounds)
	source.writeRecord(formatKey(1), "in a change batch", false)
	manifest := source.finishBackup(run, backedUp)
	t.Setenv("TMPDIR", temporaryDirectory)
	reader, err := OpenReader(t.Context(), target, manifest)
	requireNoError(t, err)
	defer reader.Close()
	if files, err := os.ReadDir(temporaryDirectory); err != nil || len(files) > 0 {
		t.Errorf("$TMPDIR has the files %v, expected none: %v", files, err)
	}

	t.Setenv("TMPDIR", filepath.Join(temporaryDirectory, "absent"))
	_, err = OpenReader(t.Context(), target, manifest)
	if requireErrorText(t, err, "$TMPDIR"); errors.Is(err, ErrDamaged) {
		t.Errorf("the error of an unusable $TMPDIR blames the backup: %v", err)
	}
}
