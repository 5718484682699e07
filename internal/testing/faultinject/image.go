package faultinject

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

// ConvertToDiskImage makes a file copy of a data directory equivalent to a block-level snapshot, which keeps creation times.
// Its node then cannot tell it from the original.
func ConvertToDiskImage(dataDirectory string) error {
	logDirectory := filepath.Join(dataDirectory, "log")
	if _, err := os.Stat(logDirectory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return raftlog.GetOrigin(logDirectory).Write()
}
