package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
}

var errCrashed = errors.New("the process has crashed")

func (s *steppedLocation) runStep(call func() error) error {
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
		return errors.Join(err, sizes.checkFiles(testPartition, manifest.GetRanges()...))
	})
	return clusterIDs, err
}

// TestConcurrentWritersAndPrunersKeepEveryListedBackup interleaves the calls of processes of two clusters, some of which crash.
func TestConcurrentWritersAndPrunersKeepEveryListedBackup(t *testing.T) {
	for seed := range uint64(150) {
		random, target := rand.New(rand.NewPCG(seed, 0)), location.OpenTemporaryDirectory(t.TempDir())
		for _, clusterID := range []string{"a", "b"} {
			_, err := addBackup(t, target, clusterID, true)
			requireNoError(t, err)
		}
		write := func(clusterID string, isFull bool) func(location.Location) error {
			return func(stepped location.Location) error { _, err := addBackup(t, stepped, clusterID, isFull); return err }
		}
		prune := func(stepped location.Location) error {
			_, err := Prune(t.Context(), stepped, testPartition, PruneOptions{KeptCount: 1})
			return err
		}
		var processes []*steppedLocation
		for _, run := range []func(location.Location) error{write("a", false), write("a", true), write("b", seed%2 == 0), prune, prune} {
			process := &steppedLocation{Location: target, waiting: make(chan bool), resumed: make(chan bool), crashAt: random.IntN(200)}
			go func() {
				if err := run(process); err != nil && !errors.Is(err, errCrashed) {
					t.Errorf("seed %d: %v", seed, err)
				}
				process.waiting <- false
			}()
			<-process.waiting
			processes = append(processes, process)
		}
		for len(processes) > 0 {
			// Long turns let one process run to its end between two calls of another.
			index, isRunning := random.IntN(len(processes)), true
			for stepCount := 1 << random.IntN(6); stepCount > 0 && isRunning; stepCount -= 1 + random.IntN(2) {
				processes[index].resumed <- true
				isRunning = <-processes[index].waiting
			}
			if !isRunning {
				processes = slices.Delete(processes, index, index+1)
			}
			if clusterIDs, err := checkListedBackups(t, target); err != nil || !slices.Contains(clusterIDs, "a") || !slices.Contains(clusterIDs, "b") {
				t.Errorf("seed %d: the clusters %v have backups: %v", seed, clusterIDs, err)
			}
		}
	}
}

func TestPruneDeletesOnlyWhatHasExpired(t *testing.T) {
	directory := t.TempDir()
	target := location.OpenTemporaryDirectory(directory)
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
	requirePruned(PruneOptions{KeptCount: 1}, 2*checkpointLifetime, "1 backups, 1 checkpoints, 3 files")
	requirePruned(PruneOptions{KeptCount: 1}, 2*resumableLifetime, "1 backups, 0 checkpoints, 2 files")

	manifest, err := addBackup(t, target, "", true)
	requireNoError(t, errors.Join(err, os.Truncate(filepath.Join(directory, formatManifestName(finishedDirectory, testPartition, manifest.Id)), 30)))
	_, err = Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1})
	requireErrorText(t, err, "was not pruned")
	_, err = FindBackup(t.Context(), target, Selection{})
	requireErrorText(t, err, "is truncated")
}

func TestBackupsOfTwoClustersNeedSelection(t *testing.T) {
	target := location.OpenTemporaryDirectory(t.TempDir())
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
	target := location.OpenTemporaryDirectory(t.TempDir())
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
