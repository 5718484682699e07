package repository

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// newFailingLocation fails each call of failedOperation on an object whose name contains namePart.
func newFailingLocation(target location.Location, failedOperation, namePart string, failure error) location.Location {
	return hookedLocation{target, func(operation, name string) (func(location.Object) bool, error) {
		if operation == failedOperation && strings.Contains(name, namePart) {
			return nil, failure
		}
		return nil, nil
	}}
}

// The location has backups that are 4, 3, 2 and 1 days old, a new checkpoint, and an orphan list.
func TestPruneFreesFullLocation(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		keptAge, delay time.Duration
		deletedCount   int
		expectedError  error
	}{{0, 0, 3, nil}, {60 * time.Hour, 0, 2, nil}, {60 * time.Hour, day, 2, syscall.ENOSPC}} {
		synctest.Test(t, func(t *testing.T) {
			target := newMemoryLocation()
			var backups []*Manifest
			for range 4 {
				backups = append(backups, mustAddBackup(t, target, true))
				time.Sleep(day)
			}
			_, err := (&pruner{target: target, partition: testPartition}).putOrphanList(t.Context(), nil)
			requireNoError(t, errors.Join(err, NewRun(target, testPartition, "").SaveCheckpoint(t.Context(), nil)))
			time.Sleep(test.delay)
			expectedObjectCount := len(target.objects) - 2*test.deletedCount
			_, err = Prune(t.Context(), newFailingLocation(target, putOperation, "", syscall.ENOSPC), testPartition,
				PruneOptions{KeptCount: 1, KeptAge: test.keptAge})
			if !errors.Is(err, test.expectedError) || len(target.objects) != expectedObjectCount {
				t.Errorf("with %+v, %d objects remain, expected %d; the error is %v", test, len(target.objects), expectedObjectCount, err)
			}
			requireReadable(t, target, backups[test.deletedCount])
		})
	}
}

func TestBackupDoesNotNeedUnreadableObject(t *testing.T) {
	for _, suffix := range []string{".sst", manifestSuffix} {
		synctest.Test(t, func(t *testing.T) {
			target := newMemoryLocation()
			mustAddBackup(t, target, true)
			run := NewRun(newFailingLocation(target, readOperation, suffix, syscall.EIO), testPartition, "")
			base, err := run.Begin(t.Context(), false, func(string) {})
			requireNoError(t, err)
			if suffix == manifestSuffix {
				if len(base.Ranges) > 0 {
					t.Errorf("the base has the ranges %v, expected none", base.Ranges)
				}
			} else if err := run.CheckRange(t.Context(), base.Ranges[0]); !IsUnusable(err) || errors.Is(err, ErrDamaged) {
				t.Errorf("the error is %v, expected that of an unreadable object", err)
			}
		})
	}
}

func TestFailedLocationMakesNoFileUnusable(t *testing.T) {
	target := newMemoryLocation()
	manifest := mustAddBackup(t, target, true)
	failed := hookedLocation{target, func(string, string) (func(location.Object) bool, error) { return nil, errInjected }}
	if err := NewRun(failed, testPartition, "").CheckRange(t.Context(), manifest.Ranges[0]); !errors.Is(err, errInjected) || IsUnusable(err) {
		t.Errorf("the error is %v, expected only %v", err, errInjected)
	}
}

func TestPruneDoesNotCountBackupWithUnreadableFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newMemoryLocation()
		obsolete, intact, unreadable := mustAddBackup(t, target, true), mustAddBackup(t, target, true), mustAddBackup(t, target, true)
		failing := newFailingLocation(target, readOperation, unreadable.Id+"/", syscall.EIO)
		result, err := Prune(t.Context(), failing, testPartition, PruneOptions{KeptCount: 1})
		if requireErrorText(t, err, "does not count towards --keep"); len(result.Deleted) != 1 || result.Deleted[0].Id != obsolete.Id {
			t.Fatalf("the deleted backups are %v, expected only %s", result.Deleted, obsolete.Id)
		}
		requireReadable(t, target, intact)
		requireReadable(t, target, unreadable)
	})
}

// checkUnlistedBackupIsFound writes two backups, and omits from all listings the objects of the second that end with suffix.
func checkUnlistedBackupIsFound(t *testing.T, suffix string) error {
	target := newMemoryLocation()
	mustAddBackup(t, target, true)
	newest := mustAddBackup(t, target, false)
	found, err := FindBackup(t.Context(), hookedLocation{target, func(string, string) (func(location.Object) bool, error) {
		return func(object location.Object) bool {
			return strings.Contains(object.Name, newest.Id) && strings.HasSuffix(object.Name, suffix)
		}, nil
	}}, Selection{})
	if requireNoError(t, err); found.Id != newest.Id {
		return fmt.Errorf("the selected backup is %s, expected %s", found.Id, newest.Id)
	}
	return nil
}

func TestRestoreFindsManifestThatNoListingHas(t *testing.T) {
	requireNoError(t, checkUnlistedBackupIsFound(t, manifestSuffix))
}

func TestRestoreFindsBackupWithoutListedObject(t *testing.T) {
	knownissue.ExpectFailure(t, checkUnlistedBackupIsFound(t, ""))
}
