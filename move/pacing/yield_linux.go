package pacing

import "golang.org/x/sys/unix"

// YieldProcessor lets the kernel run another thread on this core, if one is waiting. Otherwise a thread that
// serves a request can wait for the rest of a time slice of bulk work.
func YieldProcessor() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
