package faultinject

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// volatileDiskBytes is the capacity that a volatile disk reports.
const volatileDiskBytes = 1 << 40

// volatileDisk holds a data directory in memory, where unsynced writes can be told from synced ones. Killing a
// process loses neither, because the kernel's page cache survives it.
type volatileDisk struct {
	fs        *vfs.MemFS
	directory string
	// powerMutex is locked for good when the power is cut. No sync starts or returns after that.
	powerMutex sync.RWMutex
	cutOnce    sync.Once
}

// loadVolatileDisk copies directory, which need not exist, into memory.
func loadVolatileDisk(directory string) (*volatileDisk, error) {
	disk := &volatileDisk{fs: vfs.NewCrashableMem(), directory: directory}
	disk.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: volatileDiskBytes, AvailBytes: volatileDiskBytes})
	if err := durablefs.CreateDirectory(disk.fs, directory); err != nil {
		return nil, err
	}
	_, err := vfs.Clone(vfs.Default, disk.fs, directory, directory, vfs.CloneSync)
	return disk, errors.Join(err, durablefs.SyncDirectory(disk.fs, filepath.Dir(directory)))
}

// waitForPower blocks forever once the power is cut. d may be nil.
func (d *volatileDisk) waitForPower() {
	if d != nil {
		d.powerMutex.RLock()
		defer d.powerMutex.RUnlock()
	}
}

// cutPower replaces the real directory by what has been synced, and deletes the sync marker, which is in memory.
func (d *volatileDisk) cutPower() (err error) {
	if d == nil {
		return errors.New("cut_power needs a node that started with volatile_disk")
	}
	d.cutOnce.Do(func() {
		d.powerMutex.Lock()
		synced := d.fs.CrashClone(vfs.CrashCloneCfg{})
		if err = errors.Join(os.RemoveAll(d.directory), syncmarker.Remove(d.directory)); err == nil {
			_, err = vfs.Clone(synced, vfs.Default, d.directory, d.directory)
			err = errors.Join(err, ConvertToDiskImage(d.directory))
		}
	})
	return err
}
