package testslot

import (
	"os"
	"syscall"
)

const (
	memoryDirectory = "/dev/shm"
	// memoryBytesPerSlot exceeds the files of the largest scenario.
	memoryBytesPerSlot = 2 << 30
)

// UseMemoryDirectory makes t.TempDir return directories on tmpfs, unless TMPDIR is set or tmpfs has too little space.
// A TestMain calls it if its tests need no real disk: slots divide the cores, but one cluster's bulk writes stall the
// syncs of all others on a shared disk.
func UseMemoryDirectory() (removeDirectory func()) {
	var fileSystem syscall.Statfs_t
	if os.Getenv("TMPDIR") != "" || syscall.Statfs(memoryDirectory, &fileSystem) != nil ||
		fileSystem.Bavail*uint64(fileSystem.Bsize) < uint64(machine.slotCount)*memoryBytesPerSlot {
		return func() {}
	}
	directory, err := os.MkdirTemp(memoryDirectory, "bulkmover-test-")
	if err == nil {
		_ = os.Setenv("TMPDIR", directory) // It fails only for an invalid name.
	}
	return func() { _ = os.RemoveAll(directory) }
}
