package faultinject

import (
	"path/filepath"

	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

// ConvertToDiskImage makes a file copy of a data directory equivalent to a block-level snapshot, which keeps creation times.
// Its node then cannot tell it from the original.
func ConvertToDiskImage(dataDirectory string) error {
	record := raftlog.GetOrigin(filepath.Join(dataDirectory, "log"))
	if changes, err := record.DetectChanges(); err != nil || !changes.IsCopied {
		return err
	}
	return record.Write()
}
