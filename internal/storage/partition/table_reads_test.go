package partition

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/porchester-graph/bulkmover/move/keyrange"
)

func TestEveryUnreadableTableDamagesOnlyItsRange(t *testing.T) {
	t.Parallel()
	source, key := newScrubbedSource(t), []byte(formatKey(damagedKeyIndex))
	reads := map[string]func(*testStore) error{
		"scrub": func(s *testStore) error { return s.runScrubPass(unpaced) },
		"get":   func(s *testStore) error { _, _, err := s.Get(key); return err },
	}
	for cause, isDamage := range map[error]bool{
		io.EOF: true, syscall.ENOENT: true, syscall.EIO: true, syscall.ENODATA: true, syscall.EBADMSG: true,
		syscall.EACCES: true, syscall.EMFILE: false, syscall.ENOMEM: false,
	} {
		for operationName, kind := range map[string]errorfs.OpKind{"open": errorfs.OpOpen, "read": errorfs.OpFileReadAt} {
			for readName, read := range reads {
				t.Run(fmt.Sprint(readName, ",", operationName, ",", cause), func(t *testing.T) {
					store := newDestination(source).receiveTables(source)
					path := store.getRecordPath(damagedKeyIndex)
					var isFailing atomic.Bool
					store = store.reopenWithInjector(func(operation errorfs.Op) error {
						if isFailing.Load() && operation.Kind == kind && operation.Path == path {
							return cause
						}
						return nil
					})
					// The table enters the table cache, and the pool closes its descriptor.
					_, _, err := store.Get([]byte(formatKey(damagedKeyIndex + 50)))
					requireNoError(t, err)
					waitUntil(t, "no descriptor is open", func() bool {
						pool := store.engine.descriptors
						pool.mutex.Lock()
						defer pool.mutex.Unlock()
						pool.limit = 0
						pool.closeExcessLocked()
						return pool.openCount == 0
					})
					isFailing.Store(true)
					waitUntil(t, "the read fails", func() bool { err = read(store); return err != nil })
					damage, listErr := store.ListDamage()
					requireNoError(t, listErr)
					if errors.Is(err, ErrRangeDamaged) != isDamage || keyrange.ContainsKey(damage.Ranges, key) != isDamage ||
						store.IsDamaged() {
						t.Errorf("the error is %v, the damage is %v and IsDamaged is %t", err, damage, store.IsDamaged())
					}
				})
			}
		}
	}
}

func TestDamagedLargeValueFailsWithoutBitFlipSearch(t *testing.T) {
	store, value := newSource(t), generateBytes(newRandom(1), 1<<20)
	store.write(newPut(formatKey(0), value))
	store = store.reopenStore()
	store.flipValueBit(store.getRecordPath(0), value)
	_, _, err := store.Get([]byte(formatKey(0)))
	requireError(t, err, ErrRangeDamaged)
	requireError(t, err, errChecksumMismatch)
}

func TestUnreadableIngestInputDamagesNothing(t *testing.T) {
	source := newScrubbedSource(t)
	var isFailing atomic.Bool
	store := newDestination(source).reopenWithInjector(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, ingestFilePrefix) {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})
	part := source.exportChunk(newRange("", ""), scrubbedTableBytes)
	store.stageFiles(part)
	isFailing.Store(true)
	if err := store.ApplyTransfer(2, part.transfer, getStagedPath); err == nil || store.IsDamaged() {
		t.Fatalf("the error is %v and IsDamaged is %t; expected only an error", err, store.IsDamaged())
	}
	isFailing.Store(false)
	store.catchUp(source)
	store.requireContent(source.model)
}
