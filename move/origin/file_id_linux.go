package origin

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// callStatx is a variable so that tests can hide creation times.
var callStatx = unix.Statx

func readFileStatus(path string) (fileStatus, error) {
	var status unix.Statx_t
	if callStatx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_BASIC_STATS, &status) != nil {
		// An old kernel lacks statx, and a seccomp filter can refuse it.
		var basicStatus unix.Stat_t
		if err := unix.Stat(path, &basicStatus); err != nil {
			return fileStatus{}, fmt.Errorf("read the creation time of %s: %w", path, err)
		}
		seconds, nanoseconds := basicStatus.Ctim.Unix()
		status = unix.Statx_t{Ino: basicStatus.Ino, Ctime: unix.StatxTimestamp{Sec: seconds, Nsec: uint32(nanoseconds)}}
	}
	result := fileStatus{id: encodeFileID(&status), changedAt: convertTimestamp(status.Ctime)}
	if hasCreationTime(&status) {
		result.createdAt, result.modifiedAt = convertTimestamp(status.Btime), convertTimestamp(status.Mtime)
	}
	return result, nil
}

func convertTimestamp(timestamp unix.StatxTimestamp) time.Time {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec))
}

func hasCreationTime(status *unix.Statx_t) bool {
	return status.Mask&unix.STATX_BTIME != 0 && (status.Btime.Sec != 0 || status.Btime.Nsec != 0)
}

// encodeFileID prefers the creation time, because a copy can reuse an inode number, and a remount can change one.
func encodeFileID(status *unix.Statx_t) (id fileID) {
	seconds, nanoseconds := uint64(status.Btime.Sec), status.Btime.Nsec
	if !hasCreationTime(status) {
		seconds, nanoseconds = status.Ino, math.MaxUint32 // No time has that many nanoseconds.
	}
	binary.BigEndian.PutUint64(id[:], seconds)
	binary.BigEndian.PutUint32(id[8:], nanoseconds)
	return id
}
