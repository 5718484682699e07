package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// addBackup writes a backup with one more file than its base, as Cluster.Create does.
func addBackup(t testing.TB, target location.Location, clusterID string, isFull bool) (*Manifest, error) {
	run := NewRun(target, testPartition, clusterID)
	base, err := run.Begin(t.Context(), isFull, func(text string) { t.Errorf("unexpected notice: %s", text) })
	if err != nil {
		return nil, err
	}
	backedUp := &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}, Summary: &clusterpb.Summary{}}
	chunk, content := buildChunk(t, newRecords(1), backedUp.Bounds)
	defer content.Release()
	file := run.DescribeFile(chunk.File, chunk.Range, chunk.Summary)
	if len(base.Ranges) > 0 {
		backedUp, file.ChunkRange = proto.CloneOf(base.Ranges[0]), nil
	}
	if err := run.PutFile(t.Context(), chunk.File, content); err != nil {
		return nil, err
	}
	backedUp.Files, backedUp.Summary = append(backedUp.Files, file), chunk.Summary
	return run.Finish(t.Context(), nil, []*clusterpb.BackupRange{backedUp})
}

// steppedLocation waits for its scheduler before each call, and fails the calls from crashAt on.
type steppedLocation struct {
	location.Location
	// waiting gets true before each call, and false when the process has ended. The call runs after a value from resumed.
	waiting, resumed   chan bool
	callCount, crashAt int
	// isRunning is the latest value of waiting. Only the scheduler uses it.
	isRunning bool
	// mutex makes the concurrent calls of the process separate steps.
	mutex sync.Mutex
}

var errCrashed = errors.New("the process has crashed")

func (s *steppedLocation) runStep(call func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting <- true
	<-s.resumed
	if s.callCount++; s.callCount >= s.crashAt {
		return errCrashed
	}
	return call()
}

func (s *steppedLocation) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	return s.runStep(func() error { return s.Location.PutObject(ctx, name, content, sizeBytes) })
}

func (s *steppedLocation) ReadObject(ctx context.Context, name string, output io.Writer) error {
	return s.runStep(func() error { return s.Location.ReadObject(ctx, name, output) })
}

func (s *steppedLocation) DeleteObject(ctx context.Context, name string) error {
	return s.runStep(func() error { return s.Location.DeleteObject(ctx, name) })
}

func (s *steppedLocation) ListObjects(ctx context.Context, directory string) (objects []location.Object, err error) {
	err = s.runStep(func() (err error) {
		objects, err = s.Location.ListObjects(ctx, directory)
		return err
	})
	return objects, err
}

// checkListedBackups returns the clusters that have a backup, or an error if a backup lacks a file.
func checkListedBackups(t *testing.T, target location.Location) (clusterIDs []string, _ error) {
	sizes, err := listFileSizes(t.Context(), target, testPartition)
	requireNoError(t, err)
	err = VisitBackups(t.Context(), target, Selection{}, func(_ Entry, manifest *Manifest, err error) error {
		clusterIDs = append(clusterIDs, manifest.GetClusterId())
		return errors.Join(err, sizes.checkFiles(t.Context(), target, testPartition, manifest.GetRanges()...))
	})
	return clusterIDs, err
}

// startProcess runs the process until its first call.
func startProcess(t *testing.T, target location.Location, crashAt int, run func(location.Location) error) *steppedLocation {
	process := &steppedLocation{Location: target, waiting: make(chan bool), resumed: make(chan bool), crashAt: crashAt}
	go func() {
		if err := run(process); err != nil && !errors.Is(err, errCrashed) {
			t.Error(err)
		}
		process.waiting <- false
	}()
	process.isRunning = <-process.waiting
	return process
}

// runCalls lets the process make up to callCount calls.
func (s *steppedLocation) runCalls(callCount int) {
	for ; callCount > 0 && s.isRunning; callCount-- {
		s.resumed <- true
		s.isRunning = <-s.waiting
	}
}

func newWriterProcess(t *testing.T, clusterID string, isFull bool) func(location.Location) error {
	return func(target location.Location) error {
		_, err := addBackup(t, target, clusterID, isFull)
		return err
	}
}

func runPruner(target location.Location) error {
	_, err := Prune(context.Background(), target, testPartition, PruneOptions{KeptCount: 1})
	return err
}

// TestConcurrentWritersAndPrunersKeepEveryListedBackup interleaves the calls of processes of two clusters, some of which crash.
func TestConcurrentWritersAndPrunersKeepEveryListedBackup(t *testing.T) {
	for seed := range uint64(150) {
		random, target := rand.New(rand.NewPCG(seed, 0)), openDirectory(t, t.TempDir())
		requireNoError(t, errors.Join(newWriterProcess(t, "a", true)(target), newWriterProcess(t, "b", true)(target)))
		var processes []*steppedLocation
		for _, run := range []func(location.Location) error{
			newWriterProcess(t, "a", false), newWriterProcess(t, "a", true), newWriterProcess(t, "b", seed%2 == 0), runPruner, runPruner,
		} {
			processes = append(processes, startProcess(t, target, random.IntN(200), run))
		}
		for len(processes) > 0 {
			processes[random.IntN(len(processes))].runCalls(1 + random.IntN(1<<random.IntN(6)))
			processes = slices.DeleteFunc(processes, func(process *steppedLocation) bool { return !process.isRunning })
			if clusterIDs, err := checkListedBackups(t, target); err != nil || !slices.Contains(clusterIDs, "a") || !slices.Contains(clusterIDs, "b") {
				t.Errorf("the clusters %v have backups: %v", clusterIDs, err)
			}
		}
		if t.Failed() {
			t.Fatalf("the seed is %d", seed)
		}
	}
}

// TestBaseOfRunningBackupIsPrunedAtEveryStep suspends a writer, and then a pruner of its base, after each number of calls.
func TestBaseOfRunningBackupIsPrunedAtEveryStep(t *testing.T) {
	for writerCallCount, hasWriterEnded := 0, false; !hasWriterEnded; writerCallCount++ {
		for prunerCallCount, hasPrunerEnded := 0, false; !hasPrunerEnded; prunerCallCount++ {
			target := openDirectory(t, t.TempDir())
			requireNoError(t, newWriterProcess(t, "", true)(target))
			writer := startProcess(t, target, math.MaxInt, newWriterProcess(t, "", false))
			writer.runCalls(writerCallCount)
			requireNoError(t, newWriterProcess(t, "", true)(target))
			pruner := startProcess(t, target, math.MaxInt, runPruner)
			pruner.runCalls(prunerCallCount)
			hasWriterEnded, hasPrunerEnded = !writer.isRunning, !pruner.isRunning
			writer.runCalls(math.MaxInt)
			pruner.runCalls(math.MaxInt)
			if _, err := checkListedBackups(t, target); err != nil || t.Failed() {
				t.Fatalf("after %d calls of the writer and %d of the pruner: %v", writerCallCount, prunerCallCount, err)
			}
		}
	}
}

func TestPruneDeletesOnlyWhatHasExpired(t *testing.T) {
	directory := t.TempDir()
	target := openDirectory(t, directory)
	countObjects := func(pattern string, age time.Duration) int {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		}
		return len(paths)
	}
	requirePruned := func(options PruneOptions, checkpointAge time.Duration, expected string) {
		t.Helper()
		countObjects("unfinished/*/*", checkpointAge)
		_, err := Prune(t.Context(), target, testPartition, options)
		requireNoError(t, err)
		actual := fmt.Sprintf("%d backups, %d checkpoints, %d files",
			countObjects("manifests/*/*", 0), countObjects("unfinished/*/*", 0), countObjects("files/*/*/*", 0))
		if actual != expected {
			t.Fatalf("the location has %s, expected %s", actual, expected)
		}
	}
	// The first checkpoint precedes every backup, and the second can be resumed.
	for _, isFull := range []bool{true, false} {
		interrupted := NewRun(target, testPartition, "")
		interrupted.header.StartedUnixMs = time.Now().Add(-2 * resumableLifetime).UnixMilli()
		chunk, content := buildChunk(t, newRecords(1), &clusterpb.KeyRange{})
		requireNoError(t, errors.Join(interrupted.SaveCheckpoint(t.Context(), nil), interrupted.PutFile(t.Context(), chunk.File, content)))
		for index := 0; isFull && index < 4; index++ {
			_, err := addBackup(t, target, "", index%2 == 0)
			requireNoError(t, err)
		}
	}
	requirePruned(PruneOptions{KeptCount: 1, KeptAge: time.Hour}, 0, "4 backups, 2 checkpoints, 6 files")
	requirePruned(PruneOptions{KeptCount: 1, IsDryRun: true}, 2*resumableLifetime, "4 backups, 2 checkpoints, 6 files")
	requirePruned(PruneOptions{KeptCount: 3}, 0, "3 backups, 2 checkpoints, 6 files")
	requirePruned(PruneOptions{KeptCount: 1}, 2*checkpointLifetime, "1 backups, 1 checkpoints, 4 files")
	countObjects("unreferenced/*/*", orphanLifetime-time.Hour)
	requirePruned(PruneOptions{KeptCount: 1}, 2*checkpointLifetime, "1 backups, 1 checkpoints, 4 files")
	countObjects("unreferenced/*/*", orphanLifetime+time.Hour)
	requirePruned(PruneOptions{KeptCount: 1}, 2*resumableLifetime, "1 backups, 0 checkpoints, 3 files")
	countObjects("unreferenced/*/*", orphanLifetime+time.Hour)
	requirePruned(PruneOptions{KeptCount: 1}, 0, "1 backups, 0 checkpoints, 2 files")
	if listCount := countObjects("unreferenced/*/*", 0); listCount != 0 {
		t.Errorf("the location has %d orphan lists, expected none", listCount)
	}

	manifest, err := addBackup(t, target, "", true)
	requireNoError(t, errors.Join(err, os.Truncate(filepath.Join(directory, formatManifestName(finishedDirectory, testPartition, manifest.Id)), 30)))
	_, err = Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1})
	requireErrorText(t, err, "was not pruned")
	_, err = FindBackup(t.Context(), target, Selection{})
	requireErrorText(t, err, "is truncated")
}

func TestBackupsOfTwoClustersNeedSelection(t *testing.T) {
	target := openDirectory(t, t.TempDir())
	first, err := addBackup(t, target, "a", false)
	requireNoError(t, err)
	second, err := addBackup(t, target, "b", false)
	if requireNoError(t, err); len(second.Ranges[0].Files) != 1 {
		t.Errorf("the backup of another cluster has %d files, expected only its own", len(second.Ranges[0].Files))
	}
	_, err = FindBackup(t.Context(), target, Selection{Partition: testPartition})
	requireErrorText(t, err, "select one with --backup")
	if found, err := FindBackup(t.Context(), target, Selection{ID: first.Id}); err != nil || found.ClusterId != "a" {
		t.Errorf("the selected backup is {%v}: %v", found, err)
	}
}

func TestBackupIsNewestAlthoughItsClockIsBehind(t *testing.T) {
	target := openDirectory(t, t.TempDir())
	writer := NewWriter(target, testPartition)
	writer.run.header.Id = newID(time.Now().Add(time.Hour))
	_, err := writer.Finish(t.Context(), nil)
	requireNoError(t, err)
	later, err := addBackup(t, target, "", true)
	requireNoError(t, err)
	if found, err := FindBackup(t.Context(), target, Selection{}); err != nil || found.Id != later.Id {
		t.Errorf("the newest backup is %s, expected %s: %v", found.GetId(), later.Id, err)
	}
}

func TestBackupThatIsPrunedWhileItIsReadIsNotDamaged(t *testing.T) {
	target := openDirectory(t, t.TempDir())
	pruned := writeBackup(t, target)
	writeBackup(t, target)
	reader, err := OpenReader(t.Context(), target, pruned)
	requireNoError(t, err)
	defer reader.Close()
	_, err = Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1})
	requireNoError(t, err)
	_, openError := OpenReader(t.Context(), target, pruned)
	for _, err := range []error{openError, reader.Verify(t.Context(), func(uint64) {})} {
		if !errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged) {
			t.Errorf("the error is %v, expected only %v", err, ErrPruned)
		}
	}
}
