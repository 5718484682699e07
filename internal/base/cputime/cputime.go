// Package cputime reads the CPU time of this process.
package cputime

import (
	"syscall"
	"time"
)

// GetProcessTime returns the user and system time of all threads since the process started.
func GetProcessTime() time.Duration {
	var usage syscall.Rusage
	// Getrusage fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
