package filesystem

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// SetDirectIO sets or clears O_DIRECT, with which the reads and writes of file bypass the page cache. It fails on
// a file system that has no direct I/O.
func SetDirectIO(file File, isDirect bool) error {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	flags &^= unix.O_DIRECT
	if isDirect {
		flags |= unix.O_DIRECT
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
	if err != nil {
		return fmt.Errorf("set O_DIRECT to %t: %w", isDirect, err)
	}
	return nil
}

func (f systemFile) Preallocate(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
