package partition

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (s *testStore) closeDurably() {
	s.waitForCompactions()
	requireNoError(s.t, s.Close())
}

// listFiles returns the paths of the store's files whose names contain namePart, in order.
func (s *testStore) listFiles(namePart string) (paths []string) {
	names, err := s.fs.List(s.directory)
	requireNoError(s.t, err)
	for _, name := range names {
		if strings.Contains(name, namePart) {
			paths = append(paths, s.fs.PathJoin(s.directory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

func TestStoreOpensWithDamagedTableOfRecords(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"missing", "empty", "truncated"} {
		t.Run(name, func(t *testing.T) {
			replicas := newReplicas(t, 2)
			path := replicas[0].getRecordPath(damagedKeyIndex)
			replicas[0].closeDurably()
			damageFile(t, replicas[0].fs, path, damages[name])
			store := openTestStore(t, replicas[0].fs)
			_, _, err := store.Get([]byte(formatKey(damagedKeyIndex)))
			requireError(t, err, ErrRangeDamaged)
			// The peer needs a block that only this store has.
			requireNoError(t, replicas[1].fetchRange(replicas[1].damageRecord(50), store).Apply())
			store.repairKnownDamage(replicas[1])
			store.requireIntact(replicas[1].model)
			if store.IsDamaged() {
				t.Error("the whole store is marked as damaged")
			}
		})
	}
}

func TestStoreOpensWithDamagedOptionsFile(t *testing.T) {
	store := newScrubbedSource(t)
	store.closeDurably()
	damageFile(t, store.fs, store.listFiles("OPTIONS-")[0],
		func(content []byte) []byte {
			return flipBit(content, bytes.Index(content, []byte("BytewiseComparator")))
		})
	openTestStore(t, store.fs).requireContent(store.model)
}

func TestOpenRepeatsFailedReadOfManifest(t *testing.T) {
	for failureCount, expected := range map[int64]error{1: nil, 100: ErrDamaged} {
		store := newScrubbedSource(t)
		store.closeDurably()
		var readCount atomic.Int64
		_, err := newTestEngine(t, errorfs.Wrap(store.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "MANIFEST-") &&
				readCount.Add(1) <= failureCount {
				return &os.PathError{Op: "open", Path: operation.Path, Err: syscall.EBADMSG}
			}
			return nil
		}))).Open(store.directory)
		if !errors.Is(err, expected) {
			t.Errorf("after %d failures the error is %v, expected %v", failureCount, err, expected)
		}
	}
}

func TestOpenWithDamagedManifestDeletesNoTable(t *testing.T) {
	t.Parallel()
	for _, namePart := range []string{"MANIFEST-", "marker.manifest."} {
		for damageName, damage := range damages {
			t.Run(namePart+damageName, func(t *testing.T) {
				store := newScrubbedSource(t)
				requireNoError(t, store.runScrubPass(unpaced))
				store.closeDurably()
				requireNoError(t, store.fs.Remove(store.listFiles(manifestCopyPrefix)[0]))
				tablePaths := store.listFiles(tableSuffix)
				damageFile(t, store.fs, store.listFiles(namePart)[0], damage)
				for range 2 {
					opened, err := newTestEngine(t, store.fs).Open(store.directory)
					if err != nil {
						requireError(t, err, ErrDamaged)
						continue
					}
					if index := opened.GetScrubProgress().Completed.StartIndex; index > opened.GetState().AppliedIndex {
						t.Errorf("a store at index %d counts as read back through %d", opened.GetState().AppliedIndex, index)
					}
					requireNoError(t, opened.Close())
				}
				for _, path := range tablePaths {
					_, err := store.fs.Stat(path)
					requireNoError(t, err)
				}
			})
		}
	}
}

func TestRemoveUnlistedFilesKeepsOnlyLiveTables(t *testing.T) {
	original := newReplicas(t, 1)[0]
	original.closeDurably()
	writeDurableFile(t, original.fs, original.fs.PathJoin(original.directory, "000999"+tableSuffix), []byte("partial"))
	store := openTestStore(t, original.fs)
	store.model = original.model
	store.write(newDelete(formatKey(0)), newDelete(formatKey(scrubbedRecordCount-1)))
	store.compactAll()
	store.waitForCompactions()
	requireNoError(t, store.RemoveUnlistedFiles())
	waitUntil(t, "only live tables remain", func() bool {
		tables, err := store.listTables()
		return err == nil && len(tables) == len(store.listFiles(tableSuffix))
	})
	store.requireIntact(store.model)
}

func TestRepairThatMeetsDamageKeepsTheStore(t *testing.T) {
	replicas := newReplicas(t, 2)
	store, newer := replicas[0], replicas[1]
	store.damageRecord(damagedKeyIndex)
	newer.write(newPut(formatKey(damagedKeyIndex), []byte("changed")))
	requireNoError(t, store.BeginRepair(store.getIndex()))
	store.catchUp(newer)
	requireNoError(t, store.FinishRepair(newer.GetState()))
	store.repairKnownDamage(newer)
	store.requireIntact(newer.model)
}

func TestDamagedManifestIsReplacedByItsCopy(t *testing.T) {
	t.Parallel()
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			store := newReplicas(t, 1)[0]
			for range 3 {
				store = store.reopenStore()
				store.write(newDelete(formatKey(int(store.getIndex()))))
			}
			store.closeDurably()
			manifestName, err := atomicfs.ReadMarker(store.fs, store.directory, "manifest")
			requireNoError(t, err)
			damageFile(t, store.fs, store.fs.PathJoin(store.directory, manifestName), damage)
			openTestStore(t, store.fs).requireContent(store.model)
			if copies := store.listFiles(manifestCopyPrefix); len(copies) > 2 {
				t.Errorf("the store keeps the copies %v", copies)
			}
		})
	}
}

func TestTableOfAnotherSizeIsNeverRead(t *testing.T) {
	replicas, key := newReplicas(t, 2), formatKey(damagedKeyIndex)
	other := newSource(t)
	other.write(newPut(key, []byte("foreign")))
	path := replicas[0].getRecordPath(damagedKeyIndex)
	replicas[0].closeDurably()
	for _, content := range other.exportChunk(newRange("", ""), 1<<20).files {
		writeDurableFile(t, replicas[0].fs, path, content)
	}
	store := openTestStore(t, replicas[0].fs)
	_, _, err := store.Get([]byte(key))
	requireError(t, err, ErrRangeDamaged)
	store.repairKnownDamage(store, replicas[1])
	store.requireIntact(replicas[1].model)
}
