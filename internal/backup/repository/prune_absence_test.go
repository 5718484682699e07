package repository

import (
	"errors"
	"io/fs"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

func mustAddBackup(t *testing.T, target location.Location, isFull bool) *Manifest {
	t.Helper()
	manifest, err := addBackup(t, target, "", isFull)
	requireNoError(t, err)
	return manifest
}

func requireReadable(t *testing.T, source location.Location, manifest *Manifest) {
	t.Helper()
	found, err := FindBackup(t.Context(), source, Selection{ID: manifest.Id})
	requireNoError(t, err)
	_, err = readRecords(t, source, found, "")
	requireNoError(t, err)
}

func TestPruneCountsOnlyIntactBackups(t *testing.T) {
	target := newMemoryLocation()
	obsolete, intact, damaged := mustAddBackup(t, target, true), mustAddBackup(t, target, true), mustAddBackup(t, target, true)
	mustAddBackup(t, target, false)
	target.flipBit(formatFileName(testPartition, damaged.Ranges[0].Files[0]))
	result, err := Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1})
	if requireErrorText(t, err, damaged.Id); !errors.Is(err, ErrDamaged) || len(result.Deleted) != 1 || result.Deleted[0].Id != obsolete.Id {
		t.Fatalf("the deleted backups are %v, expected only %s: %v", result.Deleted, obsolete.Id, err)
	}
	requireReadable(t, target, intact)
}

func TestListedObjectThatIsNeverFoundIsAnError(t *testing.T) {
	target := newMemoryLocation()
	mustAddBackup(t, target, true)
	newest := mustAddBackup(t, target, true)
	newDenyingLocation := func(suffix string) location.Location {
		return hookedLocation{target, func(operation, name string) (func(location.Object) bool, error) {
			if operation == readOperation && strings.Contains(name, newest.Id) && strings.HasSuffix(name, suffix) {
				return nil, fs.ErrNotExist
			}
			return nil, nil
		}}
	}
	objectCount := len(target.objects)
	_, pruneError := Prune(t.Context(), newDenyingLocation(manifestSuffix), testPartition, PruneOptions{KeptCount: 1})
	_, findError := FindBackup(t.Context(), newDenyingLocation(manifestSuffix), Selection{})
	_, readError := readRecords(t, newDenyingLocation(".sst"), newest, "")
	for _, err := range []error{pruneError, findError, readError} {
		if requireErrorText(t, err, `"not found"`); errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) {
			t.Errorf("the error blames the backup: %v", err)
		}
	}
	if len(target.objects) != objectCount {
		t.Errorf("the location has %d objects, expected %d", len(target.objects), objectCount)
	}
}

func TestPruneKeepsFilesOfManifestThatNoListingHas(t *testing.T) {
	target := newMemoryLocation()
	mustAddBackup(t, target, true)
	unlisted := mustAddBackup(t, target, false)
	mustAddBackup(t, target, true)
	omitting := hookedLocation{target, func(string, string) (func(location.Object) bool, error) {
		return func(object location.Object) bool { return strings.HasSuffix(object.Name, unlisted.Id+manifestSuffix) }, nil
	}}
	for range 2 {
		_, err := Prune(t.Context(), omitting, testPartition, PruneOptions{KeptCount: 1})
		requireNoError(t, err)
		target.clockOffset += 2 * orphanLifetime
	}
	requireReadable(t, target, unlisted)
}

// A copying tool transfers the files before the manifests, and preserves their modification times.
func TestPruneKeepsFilesWhoseManifestIsStillBeingCopied(t *testing.T) {
	original, copied := newMemoryLocation(), newMemoryLocation()
	original.clockOffset = -2 * resumableLifetime
	mustAddBackup(t, original, true)
	maps.Copy(copied.objects, original.objects)
	pending := mustAddBackup(t, original, true)
	manifestName := formatManifestName(finishedDirectory, testPartition, pending.Id)
	maps.Copy(copied.objects, original.objects)
	delete(copied.objects, manifestName)
	for range 2 {
		result, err := Prune(t.Context(), copied, testPartition, PruneOptions{KeptCount: 1})
		if requireNoError(t, err); result.FreedBytes != 0 || result.UnreferencedBytes == 0 {
			t.Fatalf("the result is %+v, expected only unreferenced bytes", result)
		}
		copied.clockOffset += orphanLifetime - time.Hour
	}
	copied.objects[manifestName] = original.objects[manifestName]
	requireReadable(t, copied, pending)
}

func TestPruneKeepsRunningBackupWithAnyLocationClock(t *testing.T) {
	for _, clockStep := range []time.Duration{0, 2 * resumableLifetime} {
		target := newMemoryLocation()
		target.clockOffset = -2 * resumableLifetime
		mustAddBackup(t, target, true)
		pruneCount := 0
		manifest := mustAddBackup(t, hookedLocation{target, func(operation, name string) (_ func(location.Object) bool, err error) {
			if operation == putOperation && strings.HasPrefix(name, finishedDirectory) {
				// The running backup's base expires too.
				target.clockOffset += clockStep
				mustAddBackup(t, target, true)
				_, err = Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1})
				pruneCount++
			}
			return nil, err
		}}, false)
		if requireReadable(t, target, manifest); pruneCount != 1 {
			t.Errorf("Prune ran %d times during the backup, expected 1", pruneCount)
		}
	}
}

func TestKeptAgeHoldsAlthoughWriterClockIsBehind(t *testing.T) {
	target := newMemoryLocation()
	for range 2 {
		writer := NewWriter(target, testPartition)
		writer.run.header.StartedUnixMs = time.Now().Add(-resumableLifetime).UnixMilli()
		_, err := writer.Finish(t.Context(), nil)
		requireNoError(t, err)
	}
	for expectedCount := range 2 {
		result, err := Prune(t.Context(), target, testPartition, PruneOptions{KeptCount: 1, KeptAge: time.Hour})
		if requireNoError(t, err); len(result.Deleted) != expectedCount {
			t.Fatalf("%d backups were deleted, expected %d", len(result.Deleted), expectedCount)
		}
		target.clockOffset += 2 * time.Hour
	}
}

func TestWriterBackupIsNewestAlthoughItsClockIsBehind(t *testing.T) {
	target := newMemoryLocation()
	earlier := NewWriter(target, testPartition)
	earlier.run.header.Id = newID(time.Now().Add(time.Hour))
	_, err := earlier.Finish(t.Context(), nil)
	requireNoError(t, err)
	later := writeBackup(t, target)
	if found, err := FindBackup(t.Context(), target, Selection{}); err != nil || found.Id != later.Id {
		t.Errorf("the newest backup is %s, expected %s: %v", found.GetId(), later.Id, err)
	}
}
