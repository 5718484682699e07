//go:build !linux

package faultinject

import "time"

func sleepUntil(deadline time.Time) {
	if !isDue(deadline) {
		time.Sleep(time.Until(deadline))
	}
}

func isDirect(uintptr) bool { return false }

func getMemoryInode(uintptr) uint64 { return 0 }

func hasReadAccounting() bool { return false }

func measureDeviceReads(read func()) (byteCount int64) {
	read()
	return 0
}
