package faultinject

import "github.com/cockroachdb/pebble/v2/vfs"

// Stat hides a file's device while DiskCapacityBytes is set, because that limit models a disk that no other
// node shares.
func (l *limitedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := l.FS.Stat(name)
	if err == nil && l.injector.faults.Load().DiskCapacityBytes != 0 {
		info = fileInfoWithoutDevice{info}
	}
	return info, err
}

type fileInfoWithoutDevice struct{ vfs.FileInfo }

func (fileInfoWithoutDevice) Sys() any { return nil }
