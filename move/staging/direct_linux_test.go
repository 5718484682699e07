package staging

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// preallocationRecorder is a file with the given descriptor that records the length passed to Preallocate.
type preallocationRecorder struct {
	vfs.File
	descriptor        uintptr
	preallocatedBytes int64
}

func (r *preallocationRecorder) Fd() uintptr { return r.descriptor }

func (r *preallocationRecorder) Preallocate(_, length int64) error {
	r.preallocatedBytes = length
	return nil
}

func TestOnlyTmpfsFileIsNotPreallocated(t *testing.T) {
	const sizeBytes = 1 << 20
	// A memfd is on tmpfs and an eventfd is not, whatever the file system of TMPDIR.
	tmpfsDescriptor, err := unix.MemfdCreate("staged", unix.MFD_CLOEXEC)
	requireError(t, err, nil)
	defer unix.Close(tmpfsDescriptor)
	otherDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	requireError(t, err, nil)
	defer unix.Close(otherDescriptor)
	for descriptor, expectedBytes := range map[uintptr]int64{uintptr(tmpfsDescriptor): 0, uintptr(otherDescriptor): sizeBytes, vfs.InvalidFd: sizeBytes} {
		file := &preallocationRecorder{descriptor: descriptor}
		requireError(t, preallocateFile(file, sizeBytes), nil)
		requireEqual(t, "preallocated bytes", file.preallocatedBytes, expectedBytes)
	}
}
