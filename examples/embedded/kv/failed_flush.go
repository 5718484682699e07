package kv

import (
	"fmt"
	"os"
	"strings"
	_ "unsafe" // For go:linkname.
)

// If Badger cannot add a flushed table to its manifest, it deletes the table and tries again. The manifest can then
// list a missing table, or have a partial record before later ones, and the next start fails. So the process ends at
// the first failure, while the memtable's file still has the records.

//go:linkname syncManifest github.com/dgraph-io/badger/v4.syncFunc
var syncManifest func(*os.File) error

// After a failed sync, the manifest lists the table. This is the only point at which that still exists.
func init() {
	syncManifest = func(file *os.File) error {
		if err := file.Sync(); err != nil {
			exitAfterFailedWrite(fmt.Sprintf("sync the manifest: %v", err))
		}
		return nil
	}
}

func (l *compactionLogger) Errorf(format string, arguments ...any) {
	if strings.HasPrefix(format, "error flushing memtable") {
		exitAfterFailedWrite(fmt.Sprintf("a flush has failed: %v", arguments...))
	}
	l.Logger.Errorf(format, arguments...)
}
