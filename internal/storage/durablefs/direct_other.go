//go:build !linux

package durablefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetDirectIO fails: O_DIRECT is used only on Linux.
func SetDirectIO(vfs.File, bool) error { return errors.ErrUnsupported }
