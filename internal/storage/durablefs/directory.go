// Package durablefs has operations on Pebble's file system whose effect survives power loss once they return.
package durablefs

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// Adapt returns fs with the interface that staging takes.
func Adapt(fs vfs.FS) filesystem.FS { return adapter{fs} }

type adapter struct{ vfs.FS }

func (a adapter) Create(name string) (filesystem.File, error)  { return a.FS.Create(name, "staging") }
func (a adapter) Open(name string) (filesystem.File, error)    { return a.FS.Open(name) }
func (a adapter) OpenDir(name string) (filesystem.File, error) { return a.FS.OpenDir(name) }
func (a adapter) Stat(name string) (os.FileInfo, error)        { return a.FS.Stat(name) }

// SyncDirectory is filesystem.SyncDirectory.
func SyncDirectory(fs vfs.FS, directory string) error {
	return filesystem.SyncDirectory(Adapt(fs), directory)
}

// CreateDirectory is filesystem.CreateDirectory.
func CreateDirectory(fs vfs.FS, directory string) error {
	return filesystem.CreateDirectory(Adapt(fs), directory)
}
