//go:build !linux

package durablefs

import "github.com/cockroachdb/pebble/v2/vfs"

// GetFileSystemID returns "": file systems are identified only on Linux.
func GetFileSystemID(vfs.FS, string) string { return "" }
