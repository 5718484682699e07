package raftlog

import (
	"path/filepath"

	"github.com/porchester-graph/bulkmover/move/origin"
)

// OriginName is the file of GetOrigin's record. A Log ignores it.
const OriginName = "origin"

// GetOrigin returns the record that shows whether the log in directory is a file copy. It uses the operating system's
// files, because a vfs.FS has no creation times.
func GetOrigin(directory string) *origin.Record {
	return &origin.Record{Path: filepath.Join(directory, OriginName)}
}
