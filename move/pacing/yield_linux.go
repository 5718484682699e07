package pacing

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPollEventCount bounds the descriptors of waitForNetworkPoll. A further caller only lets the ready goroutines run.
const maxPollEventCount = 8

// YieldProcessor lets the kernel run another thread on this core, if one is waiting. Otherwise a thread that
// serves a request can wait for the rest of a time slice of bulk work.
func YieldProcessor() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// pollEvents holds eventfds, which stay open.
var pollEvents struct {
	mutex        sync.Mutex
	free         []syscall.RawConn
	createdCount int
}

// takePollEvent returns nil if no eventfd is available.
func takePollEvent() (event syscall.RawConn) {
	pollEvents.mutex.Lock()
	defer pollEvents.mutex.Unlock()
	if last := len(pollEvents.free) - 1; last >= 0 {
		event, pollEvents.free = pollEvents.free[last], pollEvents.free[:last]
	} else if pollEvents.createdCount < maxPollEventCount {
		if descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
			event, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
			pollEvents.createdCount++
		}
	}
	return event
}

// waitForNetworkPoll signals an eventfd, and waits until the runtime's poller reports that. The poller is edge-triggered,
// so the counter is never read.
func waitForNetworkPoll() {
	if event := takePollEvent(); event != nil {
		isSignaled := false
		_ = event.Read(func(descriptor uintptr) (isDone bool) { // A failure only omits the wait.
			if isSignaled {
				return true
			}
			increment := uint64(1)
			_, _, errorNumber := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), 8)
			isSignaled = true
			return errorNumber != 0
		})
		pollEvents.mutex.Lock()
		pollEvents.free = append(pollEvents.free, event)
		pollEvents.mutex.Unlock()
	}
	// The goroutines that the same poll has woken go first.
	runtime.Gosched()
}
