package faultinject

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

func TestPowerCutKeepsOnlySyncedData(t *testing.T) {
	directory, faultFile := t.TempDir(), filepath.Join(t.TempDir(), "faults")
	requireNoError(t, os.WriteFile(filepath.Join(directory, "earlier"), []byte("loaded"), 0o600))
	requireNoError(t, WriteFaults(faultFile, Faults{DataDirectory: directory, VolatileDisk: true}))
	injector, err := New(Config{FaultFile: faultFile})
	requireNoError(t, err)
	defer injector.Close()
	disk := injector.WrapFS(vfs.Default)
	file, err := disk.Create(filepath.Join(directory, "appended"), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write([]byte("synced"))
	requireNoError(t, errors.Join(err, file.Sync(), durablefs.SyncDirectory(disk, directory)))
	_, err = file.Write([]byte(" and unsynced"))
	requireNoError(t, err)
	_, err = disk.Create(filepath.Join(directory, "unlisted"), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)

	requireNoError(t, WriteFaults(faultFile, Faults{DataDirectory: directory, CutPower: true}))
	requireNoError(t, WaitForFaults(t.Context(), faultFile))
	for name, expected := range map[string]string{"earlier": "loaded", "appended": "synced"} {
		if content, err := os.ReadFile(filepath.Join(directory, name)); string(content) != expected {
			t.Errorf("file %s holds %q, with error %v; expected %q", name, content, err, expected)
		}
	}
	if _, err := os.Stat(filepath.Join(directory, "unlisted")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the file whose directory was not synced has the status %v; expected %v", err, fs.ErrNotExist)
	}
}
