package move_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	testStoreID = 7
	// testLastIndex is the store's last index after createStore.
	testLastIndex = 3
	testTimeout   = 20 * time.Second
)

// isolatedGroup has no peers and no readable log, so a repair starts and never ends.
type isolatedGroup struct{ move.Group }

func (isolatedGroup) GetGroupAddress() *clusterpb.GroupAddress { return &clusterpb.GroupAddress{} }

func (isolatedGroup) ReadCommand(uint64) (*clusterpb.Command, error) {
	return nil, errors.New("the log is corrupt")
}

// storage is a directory on a disk without a limit.
type storage struct{ partition.Directory }

func (storage) FillDiskReport(*clusterpb.StoreReport)         {}
func (storage) CheckSpaceForStaging(clusterpb.Priority) error { return nil }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, condition string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected within %v: %s", testTimeout, condition)
		}
	}
}

func openReplica(t testing.TB, fs vfs.FS, directory string) (replica *move.Replica, closeReplica func()) {
	t.Helper()
	area, err := staging.Open(durablefs.Adapt(fs), filepath.Join(directory, "staging"))
	requireNoError(t, err)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	engine := partition.NewEngine(partition.EngineConfig{FS: fs, Logger: logger})
	replica = move.New(move.Config{
		Group: isolatedGroup{}, Staging: area, Budget: pacing.NewBudget(pacing.Config{Logger: logger}), Logger: logger,
		Storage: storage{partition.Directory{Engine: engine, Path: filepath.Join(directory, "stores")}},
	})
	return replica, func() {
		replica.Close()
		engine.Close()
	}
}

func newWriteEntry(index uint64) storemachine.Entry {
	write := &clusterpb.Write{
		Mutations: []*bulkmoverpb.Mutation{{Key: fmt.Append(nil, "key", index), Value: []byte("value")}},
	}
	return storemachine.Entry{Index: index, Command: &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}}
}

// createStore returns a data directory with one closed store, in which each write has its own table.
func createStore(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	defer closeReplica()
	replica.Enqueue(testStoreID,
		storemachine.Entry{Index: 1, Command: &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{}}})
	for index := uint64(2); index <= testLastIndex; index++ {
		replica.Enqueue(testStoreID, newWriteEntry(index))
		requireNoError(t, replica.Flush(t.Context(), index, map[uint64]uint64{testStoreID: index}))
	}
	if status := replica.GetStatus(testLastIndex); status.DurableIndex != testLastIndex || len(status.LaggingIDs) > 0 {
		t.Fatalf("the status after a flush is %+v; expected durable index %d", status, testLastIndex)
	}
	return directory
}

// countKeys reads every record, as of testLastIndex or later.
func countKeys(ctx context.Context, local *move.StoreReplica) (keyCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	view, err := local.OpenView(ctx, testLastIndex)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	err = view.(*partition.View).Scan(nil, nil, func(_, _ []byte) bool { keyCount++; return true })
	return keyCount, err
}

func hasDamagedTable(local *move.StoreReplica) bool {
	report := &clusterpb.StoreReport{}
	local.FillReport(nil, report)
	return report.HasDamagedTable
}

func TestDamagedFileGivesExactCopyOrRepair(t *testing.T) {
	original := createStore(t)
	storePath := filepath.Join("stores", fmt.Sprint(testStoreID))
	files, err := os.ReadDir(filepath.Join(original, storePath))
	requireNoError(t, err)
	const positionCount = 8
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(original, storePath, file.Name()))
		requireNoError(t, err)
		variants := map[string][]byte{"deleted": nil}
		for position := range min(positionCount, len(content)) {
			offset := position * (len(content) - 1) / (positionCount - 1)
			inverted := slices.Clone(content)
			inverted[offset] ^= 0xff
			variants[fmt.Sprint("inverted at ", offset)], variants[fmt.Sprint("truncated at ", offset)] =
				inverted, content[:offset]
		}
		for name, damaged := range variants {
			t.Run(file.Name()+" "+name, func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
				path := filepath.Join(directory, storePath, file.Name())
				requireNoError(t, os.Remove(path))
				if damaged != nil {
					requireNoError(t, os.WriteFile(path, damaged, 0o644))
				}
				replica, closeReplica := openReplica(t, vfs.Default, directory)
				defer closeReplica()
				replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
				local := replica.GetCopy(testStoreID)
				if keyCount, err := countKeys(t.Context(), local); err != nil {
					waitUntil(t, "a repair after "+err.Error(), func() bool {
						return replica.CollectFiles(t.Context()) == nil &&
							(local.IsRepairing() || hasDamagedTable(local))
					})
				} else if keyCount != testLastIndex-1 {
					t.Errorf("the copy serves %d keys; expected %d", keyCount, testLastIndex-1)
				}
			})
		}
	}
}

// fullFS fails the creation of a store's files while isFull. It reports that only if isReported.
type fullFS struct {
	vfs.FS
	isReported   bool
	isFull       atomic.Bool
	failureCount atomic.Int32
}

func (fs *fullFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.isFull.Load() && fs.isReported {
		return vfs.DiskUsage{}, nil
	}
	return fs.FS.GetDiskUsage(path)
}

func (fs *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isFull.Load() && strings.Contains(name, "stores") {
		fs.failureCount.Add(1)
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

// Pebble treats a failed manifest write during Open as fatal.
func TestDiskThatFillsDuringOpenDelaysIt(t *testing.T) {
	fs := &fullFS{FS: vfs.Default}
	fs.isFull.Store(true)
	replica, closeReplica := openReplica(t, fs, createStore(t))
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	waitUntil(t, "a second attempt", func() bool { return fs.failureCount.Load() > 1 })
	fs.isFull.Store(false)
	waitUntil(t, "a complete read", func() bool {
		keyCount, err := countKeys(t.Context(), replica.GetCopy(testStoreID))
		return err == nil && keyCount == testLastIndex-1
	})
}

func TestFailingCopyIsLaggingUntilItRecovers(t *testing.T) {
	fs := &fullFS{FS: vfs.Default, isReported: true}
	fs.isFull.Store(true)
	replica, closeReplica := openReplica(t, fs, createStore(t))
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	local := replica.GetCopy(testStoreID)
	if _, err := countKeys(t.Context(), local); bulkmoverpb.GetRefusal(err) == nil || !local.IsLagging() {
		t.Fatalf("a read of a store that cannot be opened returned %v; expected a refusal from a lagging copy", err)
	}
	fs.isFull.Store(false)
	waitUntil(t, "the copy is not lagging", func() bool { return !local.IsLagging() })
	if keyCount, err := countKeys(t.Context(), local); err != nil || keyCount != testLastIndex-1 {
		t.Fatalf("read %d keys with error %v; expected %d", keyCount, err, testLastIndex-1)
	}
}

func TestMissingCommandStartsRepair(t *testing.T) {
	for name, skipCommand := range map[string]func(*move.Replica){
		"a snapshot is past it": func(replica *move.Replica) {
			replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex + 1})
		},
		"the log cannot be read": func(replica *move.Replica) {
			replica.Enqueue(testStoreID, storemachine.Entry{Index: testLastIndex + 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			replica, closeReplica := openReplica(t, vfs.Default, createStore(t))
			defer closeReplica()
			replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
			skipCommand(replica)
			replica.Enqueue(testStoreID, newWriteEntry(testLastIndex+2))
			waitUntil(t, "a repair", replica.GetCopy(testStoreID).IsRepairing)
			if status := replica.GetStatus(testLastIndex + 2); status.AppliedIndex > testLastIndex ||
				len(status.LaggingIDs) != 1 {
				t.Errorf("the status is %+v; expected one lagging store and no index past %d", status, testLastIndex)
			}
		})
	}
}

func TestIdleStoreDoesNotPinTheLog(t *testing.T) {
	replica, closeReplica := openReplica(t, vfs.Default, createStore(t))
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	waitUntil(t, "durable index 100", func() bool { return replica.GetStatus(100).DurableIndex == 100 })
	replica.Enqueue(testStoreID, newWriteEntry(101))
	waitUntil(t, "applied index 200", func() bool { return replica.GetStatus(200).AppliedIndex == 200 })
	if status := replica.GetStatus(200); status.DurableIndex != 100 {
		t.Errorf("the durable index is %d with an unflushed write at index 101; expected 100", status.DurableIndex)
	}
}

// Pebble reports a read past the end of an open table as io.EOF, not as corruption.
func TestTableTruncatedWhileOpenIsReportedAsDamaged(t *testing.T) {
	directory := createStore(t)
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	entry, random := newWriteEntry(testLastIndex+1), rand.NewChaCha8([32]byte{})
	for index := range 1000 {
		mutation := &bulkmoverpb.Mutation{Key: fmt.Append(nil, "large", index), Value: make([]byte, 1000)}
		_, _ = random.Read(mutation.Value)
		entry.Command.GetWrite().Mutations = append(entry.Command.GetWrite().Mutations, mutation)
	}
	replica.Enqueue(testStoreID, entry)
	requireNoError(t, replica.Flush(t.Context(), entry.Index, map[uint64]uint64{testStoreID: entry.Index}))
	local := replica.GetCopy(testStoreID)
	// A scan of one record opens the table. The record cache would answer a Get without opening it.
	view, err := local.OpenView(t.Context(), entry.Index)
	requireNoError(t, err)
	requireNoError(t, view.(*partition.View).Scan([]byte("large0"), nil, func(_, _ []byte) bool { return false }))
	view.Close()
	tables, err := filepath.Glob(filepath.Join(directory, "stores", "*", "*.sst"))
	requireNoError(t, err)
	for _, path := range tables {
		if info, err := os.Stat(path); err == nil && info.Size() > 100_000 {
			requireNoError(t, os.Truncate(path, info.Size()/2))
		}
	}
	if keyCount, err := countKeys(t.Context(), local); !errors.Is(err, move.ErrRangeDamaged) {
		t.Fatalf("the scan returned %d keys and error %v; expected %v", keyCount, err, move.ErrRangeDamaged)
	}
	waitUntil(t, "a damaged table", func() bool { return hasDamagedTable(local) })
}
