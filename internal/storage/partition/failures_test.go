package partition

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/move"
)

// damages maps a name to a function that returns damaged content, or nil for a missing file.
var damages = map[string]func(content []byte) []byte{
	"missing":     func([]byte) []byte { return nil },
	"empty":       func(content []byte) []byte { return content[:0] },
	"truncated":   func(content []byte) []byte { return content[:len(content)/2] },
	"zeroed":      func(content []byte) []byte { return make([]byte, len(content)) },
	"first-byte":  func(content []byte) []byte { return flipBit(content, 0) },
	"middle-byte": func(content []byte) []byte { return flipBit(content, len(content)/2) },
	"index-byte":  func(content []byte) []byte { return flipBit(content, max(len(content)-200, 0)) },
	"last-byte":   func(content []byte) []byte { return flipBit(content, len(content)-1) },
}

func flipBit(content []byte, offset int) []byte {
	if content = bytes.Clone(content); len(content) > 0 {
		content[offset] ^= 0x10
	}
	return content
}

// damageFile changes the file in place, so that open descriptors see the damage unless it changes
// the size.
func damageFile(t *testing.T, fs vfs.FS, path string, damage func([]byte) []byte) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	switch damaged := damage(content); {
	case damaged == nil:
		requireNoError(t, fs.Remove(path))
	case len(damaged) != len(content):
		writeDurableFile(t, fs, path, damaged)
	default:
		_, err = file.WriteAt(damaged, 0)
		requireNoError(t, errors.Join(err, file.Sync()))
	}
}

func TestDamagedTransferFileChangesNothing(t *testing.T) {
	source, random := newSource(t), newRandom(1)
	source.writeRandom(random, 30)
	source.write(newPut("large", generateBytes(random, move.MaxInlineBytes)))
	part := mergeExports(source.exportChunk(newRange("", "m"), 1<<20), source.exportChunk(newRange("m", ""), 1<<20),
		source.exportChanges(1, 0, 4<<20))
	for name, damage := range damages {
		for fileIndex := range 3 {
			t.Run(fmt.Sprint(name, ",file=", fileIndex), func(t *testing.T) {
				destination := openTestStore(t, vfs.NewCrashableMem())
				requireNoError(t, destination.BeginMove(1, 1))
				state, file := destination.GetState(), destination.stageFiles(part)[fileIndex]
				damageFile(t, destination.fs, getStagedPath(file), damage)
				err := copyVerifiedFile(io.Discard, destination.fs, getStagedPath(file), file)
				if err != nil {
					err = &move.FileError{File: file, Err: err}
				}
				// Only staging's checksum covers the inner blocks of a chunk.
				if name != "middle-byte" || file == part.transfer.Changes.File {
					err = destination.ApplyTransfer(2, part.transfer, getStagedPath)
				}
				if fileError, _ := errors.AsType[*move.FileError](err); fileError == nil || fileError.File != file ||
					destination.IsDamaged() {
					t.Fatalf("error is %v and IsDamaged is %t, expected only a move.FileError for %v",
						err, destination.IsDamaged(), file)
				}
				requireEqualMessages(t, destination.GetState(), state)
				destination.requireContent(newModel())
				destination.receive(part)
				destination.requireContent(source.model)
			})
		}
	}
}

func TestChunkWithKeysOutsideItsRangeIsRefused(t *testing.T) {
	source := newSource(t)
	source.write(newPut("a", nil), newPut("z", nil))
	destination, part := newDestination(source), source.exportChunk(newRange("", ""), 1<<20)
	part.transfer.Chunks[0].Range = newRange("", "z")
	destination.stageFiles(part)
	if _, isFileError := errors.AsType[*move.FileError](destination.ApplyTransfer(2, part.transfer,
		getStagedPath)); !isFileError {
		t.Error("ApplyTransfer returned no move.FileError")
	}
}

// exerciseStore reads and compacts everything. It returns the first error.
func exerciseStore(store *testStore) error {
	view, err := store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	computed, err := view.ComputeSummary(store.t.Context(), unpaced)
	if err != nil {
		return err
	}
	requireEqualMessages(store.t, computed, view.GetState().Summary)
	if _, err := store.SplitRange(newRange("", ""), 1, 10); err != nil {
		return err
	}
	if err := store.tryExportChanges(0); err != nil {
		return err
	}
	return store.classifyError(store.database.Compact(store.t.Context(), []byte{0}, []byte{0xff}, false))
}

// TestDamagedStoreGivesErrorOrEarlierState damages each file of a closed and of an open store. Damage
// to the end of the manifest resembles a torn write, so it may give the state of an earlier index.
func TestDamagedStoreGivesErrorOrEarlierState(t *testing.T) {
	t.Parallel()
	original, random := newSource(t), newRandom(1)
	models := map[uint64]*model{0: newModel()}
	for round := range 3 {
		original.writeRandom(random, 20)
		requireNoError(t, original.Flush())
		if models[original.getIndex()] = original.model.clone(); round == 0 {
			original.compactAll()
		}
	}
	original.waitForCompactions()
	requireNoError(t, original.Close())
	names, err := original.fs.List(original.directory)
	requireNoError(t, err)
	errorCount := 0
	for _, name := range names {
		for damageName, damage := range damages {
			for _, isOpen := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ",", damageName, ",open=", isOpen), func(t *testing.T) {
					fs := original.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
					path := fs.PathJoin(original.directory, name)
					if !isOpen {
						damageFile(t, fs, path, damage)
					}
					store, err := newTestEngine(t, fs).Open(original.directory)
					if err == nil {
						if isOpen && strings.HasSuffix(name, ".sst") {
							damageFile(t, fs, path, damage)
						}
						opened := &testStore{Store: store, t: t, fs: fs}
						if err = exerciseStore(opened); err == nil {
							opened.requireContent(models[opened.getIndex()])
							return
						}
					}
					if !errors.Is(err, ErrRangeDamaged) || store.GetDamagedTableCount() == 0 {
						requireError(t, err, ErrDamaged)
					}
					errorCount++
				})
			}
		}
	}
	if errorCount < len(damages) {
		t.Errorf("only %d damages were detected", errorCount)
	}
}

// fullDisk fails the creations and writes of files whose path contains pathPart.
type fullDisk struct {
	pathPart     string
	kinds        []errorfs.OpKind
	isFull       atomic.Bool
	failureCount atomic.Int64
}

func (d *fullDisk) injectError(operation errorfs.Op) error {
	if !d.isFull.Load() || !slices.Contains(d.kinds, operation.Kind) || !strings.Contains(operation.Path, d.pathPart) {
		return nil
	}
	d.failureCount.Add(1)
	return syscall.ENOSPC
}

func TestFullDiskDelaysButLosesNothing(t *testing.T) {
	source, random := newSource(t), newRandom(1)
	source.writeRandom(random, 30)
	firstChunk := source.exportChunk(newRange("", "m"), 1<<20)
	source.writeRandom(random, 10)
	changes, lastChunk := source.exportChanges(31, 0, 1<<20), source.exportChunk(newRange("m", ""), 1<<20)
	operations := map[string]func(*testStore) error{
		"flush": func(s *testStore) error { return s.Flush() },
		"compaction": func(s *testStore) error {
			return s.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
		},
		"ingest": func(s *testStore) error { return s.ApplyTransfer(4, lastChunk.transfer, getStagedPath) },
	}
	for name, operation := range operations {
		for _, disk := range []*fullDisk{
			{kinds: []errorfs.OpKind{errorfs.OpCreate, errorfs.OpLink}},
			{kinds: []errorfs.OpKind{errorfs.OpFileWrite}},
			{kinds: []errorfs.OpKind{
				errorfs.OpFileSync, errorfs.OpFileSyncData,
			}, pathPart: map[bool]string{false: ".sst", true: ingestFilePrefix}[name == "ingest"]},
			{kinds: []errorfs.OpKind{errorfs.OpFileWrite}, pathPart: "MANIFEST"},
		} {
			t.Run(fmt.Sprint(name, disk.kinds, disk.pathPart), func(t *testing.T) {
				t.Parallel()
				memory := vfs.NewCrashableMem()
				store := openTestStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(disk.injectError)))
				requireNoError(t, store.BeginMove(1, 31))
				store.receive(firstChunk)
				store.receive(changes)
				store.stageFiles(lastChunk)
				if name != "flush" {
					requireNoError(t, store.Flush())
				}
				disk.isFull.Store(true)
				defer disk.isFull.Store(false)
				result := make(chan error, 1)
				go func() { result <- operation(store) }()
				waitUntil(t, "an operation has failed", func() bool { return disk.failureCount.Load() > 0 })
				store.requireIntactRecords()
				disk.isFull.Store(false)
				if err := <-result; err != nil {
					requireError(t, err, syscall.ENOSPC)
					waitUntil(t, "the operation succeeds", func() bool { return operation(store) == nil })
				}
				store.catchUp(source)
				requireNoError(t, store.Flush())
				recovered := openTestStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
				recovered.requireContent(source.model)
				if store.IsDamaged() || !proto.Equal(recovered.GetState(), store.GetState()) {
					t.Errorf("IsDamaged is %t; recovered %v, expected %v",
						store.IsDamaged(), recovered.GetState(), store.GetState())
				}
			})
		}
	}
}

func TestFlushOfEmptyMemtableSucceeds(t *testing.T) {
	store := newSource(t)
	requireNoError(t, store.database.Flush())
	requireNoError(t, store.Flush())
}

// Pebble returns the error of a failed read as it is, and does not mark it as corruption.
func TestOnlyUnreadableTableIsDamage(t *testing.T) {
	for _, test := range []struct {
		kind      errorfs.OpKind
		err       *os.PathError
		isDamaged bool
	}{
		{errorfs.OpFileReadAt, &os.PathError{Op: "read", Err: syscall.EIO}, true},
		{errorfs.OpFileWrite, &os.PathError{Op: "write", Err: syscall.EIO}, false},
		{errorfs.OpFileReadAt, &os.PathError{Op: "read", Err: syscall.ENOMEM}, false},
	} {
		var isFailing atomic.Bool
		store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == test.kind && strings.HasSuffix(operation.Path, ".sst") {
				return test.err
			}
			return nil
		})))
		requireNoError(t, store.Create(1))
		store.write(newPut("flushed", nil))
		requireNoError(t, store.Flush())
		store.write(newPut("unflushed", nil))
		isFailing.Store(true)
		_, _, err := store.Get([]byte("flushed"))
		if err == nil {
			err = store.Flush()
		}
		isFailing.Store(false)
		waitUntil(t, "the flush succeeds", func() bool { return store.Flush() == nil })
		if !errors.Is(err, test.err.Err) || errors.Is(err, ErrRangeDamaged) != test.isDamaged ||
			(store.GetDamagedTableCount() > 0) != test.isDamaged || store.IsDamaged() {
			t.Errorf("after %q the error is %v, %d tables are damaged and IsDamaged is %t; expected damage: %t",
				test.err, err, store.GetDamagedTableCount(), store.IsDamaged(), test.isDamaged)
		}
	}
}
