package repository

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/move"
)

// faultSimulation runs commands on a location. Each command meets at most one fault of each kind, at a random call.
type faultSimulation struct {
	t      *testing.T
	random *rand.Rand
	memory *memoryLocation
	// chunk and content are the file that every run writes.
	chunk   *clusterpb.Chunk
	content *move.Buffer
	// reported has the backups whose runs have succeeded, and damaged the files that the simulation has altered or deleted.
	reported []*Manifest
	damaged  map[string]bool
	// faultCounts counts the injected faults by kind. mutex guards it and the state of a command's hook.
	mutex       sync.Mutex
	faultCounts map[string]int
}

// newFaultyLocation returns the location for one command. During a stall, other commands run, and the location's clock can step.
func (s *faultSimulation) newFaultyLocation(canStall bool) location.Location {
	faultIndexes := map[string]int{
		"failure": s.random.IntN(120), "lost response": s.random.IntN(30), "not found": s.random.IntN(12),
		"incomplete listing": s.random.IntN(16), "stall": s.random.IntN(40),
	}
	omitsAll := s.random.IntN(2) == 0
	takeFault := func(kind string, isApplicable bool) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if isApplicable {
			if faultIndexes[kind]--; faultIndexes[kind] == -1 {
				s.faultCounts[kind]++
				return true
			}
		}
		return false
	}
	return hookedLocation{s.memory, func(operation, name string) (func(location.Object) bool, error) {
		// Only the reads of files, and the listings that confirm them, are concurrent.
		isConcurrent := (operation == readOperation || operation == listOperation) && strings.HasPrefix(name, filesDirectory) && strings.Count(name, "/") > 1
		if takeFault("stall", canStall && !isConcurrent) {
			if s.random.IntN(4) == 0 {
				s.memory.clockOffset += 2 * resumableLifetime
			}
			for range 1 + s.random.IntN(4) {
				s.runCommand(false)
			}
		}
		switch {
		case takeFault("failure", true):
			return nil, errInjected
		case takeFault("lost response", operation == putOperation || operation == deleteOperation):
			return nil, errLostResponse
		case takeFault("not found", operation == readOperation):
			return nil, fs.ErrNotExist
		case takeFault("incomplete listing", operation == listOperation):
			objects, err := s.memory.ListObjects(s.t.Context(), name)
			return func(object location.Object) bool {
				return omitsAll || len(objects) > 0 && object == objects[len(objects)-1]
			}, err
		}
		return nil, nil
	}}
}

// createBackup makes the calls of Cluster.Create. Unless isChecked, it leaves the check of the base to Finish.
func (s *faultSimulation) createBackup(target location.Location, isFull, isChecked bool) (*Manifest, error) {
	ctx, run := s.t.Context(), NewRun(target, testPartition, "cluster")
	base, err := run.Begin(ctx, isFull, func(string) {})
	if err != nil {
		return nil, err
	}
	if len(base.Ranges) > 0 && isChecked {
		if err := run.CheckRange(ctx, base.Ranges[0]); errors.Is(err, ErrDamaged) {
			base.Ranges = nil
		} else if err != nil {
			return nil, err
		}
	}
	backedUp := &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}, Summary: s.chunk.Summary}
	file := run.DescribeFile(s.chunk.File, s.chunk.Range, s.chunk.Summary)
	if len(base.Ranges) > 0 {
		backedUp, file.ChunkRange = proto.CloneOf(base.Ranges[0]), nil
	}
	backedUp.Files = append(backedUp.Files, file)
	if err := run.PutFile(ctx, s.chunk.File, s.content); err != nil {
		return nil, err
	}
	if err := run.SaveCheckpoint(ctx, []*clusterpb.BackupRange{backedUp}); err != nil {
		return nil, err
	}
	return run.Finish(ctx, nil, []*clusterpb.BackupRange{backedUp})
}

func (s *faultSimulation) listFileNames(manifest *Manifest) (names []string) {
	for _, file := range manifest.Ranges[0].Files {
		names = append(names, formatFileName(testPartition, file))
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (s *faultSimulation) isDamaged(manifest *Manifest) bool {
	return slices.ContainsFunc(s.listFileNames(manifest), func(name string) bool { return s.damaged[name] })
}

// listIntactBackups returns the listed backups that the simulation has not damaged, and requires that they have their files.
func (s *faultSimulation) listIntactBackups() (intact []*Manifest) {
	requireNoError(s.t, VisitBackups(s.t.Context(), s.memory, Selection{}, func(_ Entry, manifest *Manifest, err error) error {
		if err != nil || s.isDamaged(manifest) {
			return err
		}
		for _, name := range s.listFileNames(manifest) {
			if _, exists := s.memory.objects[name]; !exists {
				return fmt.Errorf("file %s of the listed backup %s has been deleted", name, manifest.Id)
			}
		}
		intact = append(intact, manifest)
		return nil
	}))
	return intact
}

func (s *faultSimulation) runCommand(canStall bool) {
	const keptCount = 2
	target, intactCount := s.newFaultyLocation(canStall), len(s.listIntactBackups())
	switch s.random.IntN(5) {
	case 0, 1:
		manifest, err := s.createBackup(target, s.random.IntN(4) == 0, s.random.IntN(4) > 0)
		if err == nil {
			s.reported = append(s.reported, manifest)
		}
		if err == nil && s.isDamaged(manifest) {
			s.t.Fatalf("backup %s was reported, and has a damaged file", manifest.Id)
		}
	case 2, 3:
		_, _ = Prune(s.t.Context(), target, testPartition, PruneOptions{KeptCount: keptCount})
	default:
		entries, err := ListBackups(s.t.Context(), s.memory, testPartition)
		requireNoError(s.t, err)
		found, err := FindBackup(s.t.Context(), target, Selection{Partition: testPartition})
		if len(entries) > 0 && !errors.Is(err, errInjected) && found.GetId() < entries[len(entries)-1].ID {
			s.t.Fatalf("the selected backup is %q, expected %s or a later one: %v", found.GetId(), entries[len(entries)-1].ID, err)
		}
	}
	if remainingCount := len(s.listIntactBackups()); remainingCount < min(intactCount, keptCount) {
		s.t.Fatalf("%d of %d intact backups remain, expected at least %d", remainingCount, intactCount, keptCount)
	}
}

func (s *faultSimulation) damageFile() {
	files, err := s.memory.ListObjects(s.t.Context(), filesDirectory)
	requireNoError(s.t, err)
	if files = slices.DeleteFunc(files, func(file location.Object) bool { return s.damaged[file.Name] }); len(files) == 0 {
		return
	}
	name := files[s.random.IntN(len(files))].Name
	if s.damaged[name] = true; s.random.IntN(2) == 0 {
		s.memory.flipBit(name)
	} else {
		delete(s.memory.objects, name)
	}
	s.faultCounts["damage"]++
}

// TestReportedBackupsSurviveFaultyLocation checks after every command that a reported backup has no damaged file, that every
// listed one has its files, that pruning leaves the intact ones, and that a restore selects the newest.
func TestReportedBackupsSurviveFaultyLocation(t *testing.T) {
	chunk, content := buildChunk(t, newRecords(3), &clusterpb.KeyRange{})
	defer content.Release()
	faultCounts, reportedCount := map[string]int{}, 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &faultSimulation{
				random: rand.New(rand.NewPCG(seed, 0)), memory: newMemoryLocation(), chunk: chunk, content: content,
				damaged: map[string]bool{}, faultCounts: faultCounts,
			}
			synctest.Test(t, s.runCommands)
			reportedCount += len(s.reported)
		})
	}
	if t.Logf("%d backups beside the faults %v", reportedCount, faultCounts); len(faultCounts) != 6 || reportedCount < 1000 {
		t.Error("expected 6 kinds of faults and at least 1000 backups")
	}
}

// runCommands needs the simulated clock of synctest.
func (s *faultSimulation) runCommands(t *testing.T) {
	s.t, s.memory.clockOffset = t, time.Duration(s.random.IntN(3)-1)*2*resumableLifetime
	for range 25 {
		if s.random.IntN(6) == 0 {
			s.damageFile()
		}
		time.Sleep(time.Duration(s.random.IntN(48)) * time.Hour)
		s.runCommand(true)
	}
	if intact := s.listIntactBackups(); len(intact) > 0 && s.random.IntN(10) == 0 {
		records, err := readRecords(t, s.memory, intact[len(intact)-1], "")
		if requireNoError(t, err); !maps.Equal(records, newRecords(3)) {
			t.Errorf("the newest intact backup has the records %v", records)
		}
	}
	s.requireGarbageIsFreed()
}

// requireGarbageIsFreed requires that only one backup remains once the faults have ended.
func (s *faultSimulation) requireGarbageIsFreed() {
	manifest, err := s.createBackup(s.memory, true, true)
	requireNoError(s.t, err)
	for range 3 {
		time.Sleep(2 * resumableLifetime)
		_, err := Prune(s.t.Context(), s.memory, testPartition, PruneOptions{KeptCount: 1})
		requireNoError(s.t, err)
	}
	if len(s.memory.objects) != 1+len(s.listFileNames(manifest)) {
		s.t.Errorf("the location has %v, expected only backup %s", slices.Sorted(maps.Keys(s.memory.objects)), manifest.Id)
	}
}
