package partition

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStoreIsDamagedIfOnlyItsOwnDirectoryIsMissing(t *testing.T) {
	for renamedPath, isDamageExpected := range map[string]bool{"stores/1": true, "stores": false} {
		t.Run(renamedPath, func(t *testing.T) {
			root := t.TempDir()
			opened, err := newTestEngine(t, vfs.Default).Open(filepath.Join(root, "stores/1"))
			requireNoError(t, err)
			store := &testStore{Store: opened, t: t, fs: vfs.Default, model: newModel()}
			requireNoError(t, store.Create(1))
			requireNoError(t, store.Flush())
			requireNoError(t, os.Rename(filepath.Join(root, renamedPath), filepath.Join(root, "renamed")))
			store.write(newPut("key", []byte("value")))
			// Pebble reports a failed flush before its background error, and that error before the next failure.
			for range 3 {
				if err := store.Flush(); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, ErrDamaged) {
					t.Fatalf("Flush returned %v; expected a missing file or damage", err)
				}
			}
			if isDamageExpected {
				waitUntil(t, "a damaged store", store.IsDamaged)
				return
			}
			requireNoError(t, os.Rename(filepath.Join(root, "renamed"), filepath.Join(root, renamedPath)))
			if store.IsDamaged() {
				t.Fatal("the store is damaged; expected it to wait for its parent directory")
			}
			waitUntil(t, "a successful flush", func() bool { return store.Flush() == nil })
			store.requireContent(store.model)
		})
	}
}

func TestMissingDirectoryIsFoundWithoutAFlush(t *testing.T) {
	for name, runOperation := range map[string]func(*Store) error{
		"scrub": func(store *Store) error { return store.saveScrubProgress(store.GetScrubProgress()) },
		"restore": func(store *Store) error {
			_, _, err := (&RangeRepair{store: store}).createFile()
			return err
		},
	} {
		directory := filepath.Join(t.TempDir(), "store")
		store, err := newTestEngine(t, vfs.Default).Open(directory)
		requireNoError(t, err)
		requireNoError(t, os.Rename(directory, directory+".renamed"))
		if err := runOperation(store); err == nil || !store.IsDamaged() {
			t.Errorf("the %s returned %v, and IsDamaged is %t; expected an error and true", name, err, store.IsDamaged())
		}
	}
}
