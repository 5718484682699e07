package resources

import "golang.org/x/sys/unix"

// maxPreallocatedDescriptorCount costs the kernel 128 KiB.
const maxPreallocatedDescriptorCount = 16 << 10

// PreallocateDescriptorTable grows the process's table of descriptors, within descriptorLimit. Linux otherwise doubles
// it on demand, as at the start of a move, and each call that opens a file or socket then waits for 20 to 30 ms.
func PreallocateDescriptorTable(descriptorLimit int) {
	highest := min(descriptorLimit, maxPreallocatedDescriptorCount) - 1
	// After a failure, the table still grows on demand.
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}
