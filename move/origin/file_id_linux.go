package origin

import (
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

func readFileID(path string) (fileID, error) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status) != nil {
		// An old kernel lacks statx, and a seccomp filter can refuse it.
		var basicStatus unix.Stat_t
		if err := unix.Stat(path, &basicStatus); err != nil {
			return fileID{}, fmt.Errorf("read the creation time of %s: %w", path, err)
		}
		status = unix.Statx_t{Ino: basicStatus.Ino}
	}
	return encodeFileID(&status), nil
}

// encodeFileID prefers the creation time, because a copy can reuse an inode number, and a remount can change one.
func encodeFileID(status *unix.Statx_t) (id fileID) {
	seconds, nanoseconds := uint64(status.Btime.Sec), status.Btime.Nsec
	if status.Mask&unix.STATX_BTIME == 0 || seconds == 0 && nanoseconds == 0 {
		seconds, nanoseconds = status.Ino, math.MaxUint32 // No time has that many nanoseconds.
	}
	binary.BigEndian.PutUint64(id[:], seconds)
	binary.BigEndian.PutUint32(id[8:], nanoseconds)
	return id
}
