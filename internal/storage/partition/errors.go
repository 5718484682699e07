package partition

import (
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var (
	// ErrClosed is returned by every call on a closed store or view.
	ErrClosed = errors.New("store is closed")
	// ErrDamaged marks an error that was caused by corrupt or missing files, after which the store must be replaced.
	ErrDamaged = errors.New("store is damaged")
	// ErrRangeDamaged marks an error that was caused by one damaged table. The store stays exact outside that table's
	// key range, which ListDamage returns and a Restore replaces.
	ErrRangeDamaged = errors.New("a key range of the store is damaged")
	// ErrBelowFloor means that the change index does not reach back to the requested index.
	ErrBelowFloor = errors.New("index is below the change index floor")
)

// FileError reports a transfer file that is missing or damaged. The store is unchanged.
type FileError struct {
	File *clusterpb.File
	Err  error
}

func (e *FileError) Error() string {
	return fmt.Sprintf("transfer file %s (%d bytes): %v", e.File.FormatChecksum(), e.File.GetSize(), e.Err)
}

// Unwrap returns the cause.
func (e *FileError) Unwrap() error { return e.Err }
