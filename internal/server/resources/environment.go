package resources

import (
	"fmt"
	"math"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Environment is what the system grants this process.
type Environment struct {
	MachineBytes int64
	// CgroupBytes is 0 unless a cgroup limits the process to less than the machine has.
	CgroupBytes     int64
	DescriptorCount int
}

// ReadEnvironment reads the limits of this process.
func ReadEnvironment() (Environment, error) {
	// The Go runtime has already raised the soft limit to the hard limit.
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return Environment{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return Environment{}, fmt.Errorf("read the machine's memory size: %w", err)
	}
	environment := Environment{
		MachineBytes: int64(machineBytes), DescriptorCount: int(min(descriptors.Cur, math.MaxInt32)),
	}
	// Any error means that no limit is visible, as in a sandbox that does not mount the cgroup file system.
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil && cgroupBytes < machineBytes {
		environment.CgroupBytes = int64(cgroupBytes)
	}
	return environment, nil
}

// GetAvailableBytes returns the memory beyond which the kernel ends the process.
func (e Environment) GetAvailableBytes() int64 {
	if e.CgroupBytes != 0 {
		return e.CgroupBytes
	}
	return e.MachineBytes
}

// SelectMemoryLimit returns the default limit of each of nodeCount nodes that share this environment. They
// divide a cgroup's limit, or else half of the machine: the rest is for other programs and the page cache.
func (e Environment) SelectMemoryLimit(nodeCount int) int64 {
	if e.CgroupBytes != 0 {
		return e.CgroupBytes / int64(nodeCount)
	}
	return e.MachineBytes / 2 / int64(nodeCount)
}
