package faultinject

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerFiles holds idle timerfd files; the garbage collector closes those that the pool drops.
var timerFiles sync.Pool

// sleepUntil sleeps to within about 0.1 ms. An idle Go process waits in epoll, whose timeout has a
// resolution of 1 ms; a timerfd ends that wait on time. A busy process polls rarely but runs its
// timers on time, so the read also has a deadline.
func sleepUntil(deadline time.Time) {
	if isDue(deadline) {
		return
	}
	file, _ := timerFiles.Get().(*os.File)
	if file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			time.Sleep(time.Until(deadline))
			return
		}
		file = os.NewFile(uintptr(descriptor), "timerfd")
	}
	defer timerFiles.Put(file)
	if raw, err := file.SyscallConn(); err == nil && file.SetReadDeadline(deadline) == nil {
		// The poller is edge-triggered and arming resets the timer, so its count is never read.
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			remaining := time.Until(deadline)
			expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
			return remaining <= 0 || unix.TimerfdSettime(int(descriptor), 0, &expiry, nil) != nil
		})
	}
	time.Sleep(time.Until(deadline)) // Returns at once unless a call above failed.
}

func isDirect(descriptor uintptr) bool {
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	return err == nil && flags&syscall.O_DIRECT != 0
}

// getMemoryInode returns the inode number of a file on tmpfs, and 0 for any other file.
func getMemoryInode(descriptor uintptr) uint64 {
	var fileSystem unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(int(descriptor), &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC ||
		unix.Fstat(int(descriptor), &stat) != nil {
		return 0
	}
	return stat.Ino
}

var hasReadAccounting = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/self/io")
	return err == nil
})

// measureDeviceReads runs read and returns the bytes that it made the kernel request from a device.
func measureDeviceReads(read func()) (byteCount int64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &before) // Fails only for invalid arguments.
	read()
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	return sectorBytes * int64(after.Inblock-before.Inblock) //nolint:unconvert // int32 on 32-bit platforms
}
