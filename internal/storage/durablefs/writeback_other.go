//go:build !linux

package durablefs

import "github.com/cockroachdb/pebble/v2/vfs"

// NewSystemFS returns the operating system's file system.
func NewSystemFS() vfs.FS { return vfs.Default }
