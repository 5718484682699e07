// Package processusage reads the kernel's account of a process and of its machine, from /proc.
package processusage

import (
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// maxSampleAge bounds the cost of GetOwn for a node whose status is polled often.
const maxSampleAge = 500 * time.Millisecond

// ReadProcess returns the usage of a process, without that of the machine.
func ReadProcess(pid int) (*bulkmoverpb.ProcessUsage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	stat, err := process.Stat()
	if err != nil {
		return nil, err
	}
	io, err := process.IO()
	if err != nil {
		return nil, err
	}
	return &bulkmoverpb.ProcessUsage{
		CpuSeconds: stat.CPUTime(), ResidentBytes: uint64(stat.ResidentMemory()),
		DiskReadBytes: io.ReadBytes, DiskWrittenBytes: io.WriteBytes,
	}, nil
}

// ReadMachine returns the time of all cores since the machine started, or zero if it is unknown.
func ReadMachine() procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat() // It is zero after an error.
	return stat.CPUTotal
}

// SumSeconds returns the time in all states.
func SumSeconds(c procfs.CPUStat) float64 {
	return c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
}

var own struct {
	mutex  sync.Mutex
	usage  *bulkmoverpb.ProcessUsage
	readAt time.Time
}

// GetOwn returns a recent usage of this process and its machine, or nil if it is unknown. It must not be modified.
func GetOwn() *bulkmoverpb.ProcessUsage {
	own.mutex.Lock()
	defer own.mutex.Unlock()
	if time.Since(own.readAt) > maxSampleAge {
		own.readAt = time.Now()
		if own.usage, _ = ReadProcess(os.Getpid()); own.usage != nil {
			machine := ReadMachine()
			own.usage.MachineStealSeconds, own.usage.MachineSeconds = machine.Steal, SumSeconds(machine)
		}
	}
	return own.usage
}
