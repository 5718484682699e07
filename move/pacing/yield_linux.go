package pacing

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// YieldProcessor lets the kernel run another thread on this core, if one is waiting. Otherwise a thread that
// serves a request can wait for the rest of a time slice of bulk work.
func YieldProcessor() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// networkPoll is the wait that all concurrent callers of waitForNetworkPoll share. A caller that stayed runnable would
// keep the scheduler from polling.
var networkPoll struct {
	mutex sync.Mutex
	// event is an eventfd, which stays open. It is nil until one could be created.
	event syscall.RawConn
	// ended is nil unless a caller waits for event. That caller closes it.
	ended chan struct{}
}

// waitForNetworkPoll returns once the runtime has polled the network.
func waitForNetworkPoll() {
	// The goroutines that the same poll has woken go first.
	defer runtime.Gosched()
	networkPoll.mutex.Lock()
	if ended := networkPoll.ended; ended != nil {
		networkPoll.mutex.Unlock()
		<-ended
		return
	}
	if networkPoll.event == nil {
		if descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
			networkPoll.event, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
		}
	}
	event, ended := networkPoll.event, make(chan struct{})
	networkPoll.ended = ended
	networkPoll.mutex.Unlock()
	if event != nil {
		signalAndWait(event)
	}
	networkPoll.mutex.Lock()
	networkPoll.ended = nil
	networkPoll.mutex.Unlock()
	close(ended)
}

// signalAndWait signals an eventfd, and waits until the runtime's poller reports that. The poller is edge-triggered, so
// the counter is never read.
func signalAndWait(event syscall.RawConn) {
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
}
