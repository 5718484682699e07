package leadership

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readStealTime returns the seconds since boot that the hypervisor took from the cores that the process may use,
// and the seconds in which those cores had work, stolen ones included. Both are 0 if /proc is unreadable.
func readStealTime() (stolenSeconds, demandedSeconds float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			stolenSeconds += core.Steal
			demandedSeconds += core.Steal + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
		}
	}
	return stolenSeconds, demandedSeconds
}
