//go:build !linux

package filesystem

import (
	"errors"
)

// SetDirectIO fails: O_DIRECT is used only on Linux.
func SetDirectIO(File, bool) error { return errors.ErrUnsupported }

func (systemFile) Preallocate(int64, int64) error { return nil }
