package testslot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	coresPerSlot = 2
	// A small machine gets one slot for each core, up to this count, as go test's -parallel would.
	smallSlotCount = 4
	pollInterval   = 20 * time.Millisecond
)

// pool is one process's view of a directory of lock files. A holder of slots has a shared lock on "machine" and an
// exclusive lock on each of its "slot-N". Only the holder of "queue" collects slots, so two callers never hold a part each.
type pool struct {
	directory string
	slotCount int
	// queueMutex lets one caller of each process wait for "queue", so that the processes take turns.
	queueMutex sync.Mutex
}

// newMachinePool returns the pool of the user's processes that have this one's CPU affinity.
func newMachinePool() *pool {
	status, _ := os.ReadFile("/proc/self/status") // Without it, all processes share one pool.
	affinity := regexp.MustCompile(`Cpus_allowed_list:.*`).Find(status)
	coreCount := runtime.GOMAXPROCS(0)
	return &pool{
		// The path ignores TMPDIR, which can differ between the processes.
		directory: fmt.Sprintf("/tmp/bulkmover-test-slots-%d-%08x", os.Getuid(), crc32.ChecksumIEEE(affinity)),
		slotCount: max(min(coreCount, smallSlotCount), coreCount/coresPerSlot),
	}
}

func (p *pool) acquireSlots(slotCount int) (release func(), err error) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	unlockQueue, err := p.lockFile("queue", syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer unlockQueue()
	unlockMachine, err := p.lockFile("machine", syscall.LOCK_SH)
	if err != nil {
		return nil, err
	}
	var unlockSlots []func()
	release = func() {
		for _, unlock := range unlockSlots {
			unlock()
		}
		unlockMachine()
	}
	for index := 0; len(unlockSlots) < min(slotCount, p.slotCount); index = (index + 1) % p.slotCount {
		switch unlock, err := p.lockFile(fmt.Sprint("slot-", index), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			unlockSlots = append(unlockSlots, unlock)
		case !errors.Is(err, syscall.EWOULDBLOCK):
			release()
			return nil, err
		case index == p.slotCount-1:
			time.Sleep(pollInterval)
		}
	}
	return release, nil
}

func (p *pool) acquireExclusive() (release func(), err error) {
	return p.lockFile("machine", syscall.LOCK_EX)
}

// lockFile applies flock(2) with operation to a new descriptor of the named file.
func (p *pool) lockFile(name string, operation int) (unlock func(), err error) {
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(p.directory, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), operation)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return func() {
		// Close alone would leave the lock with a forked child until its exec.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		_ = file.Close()
	}, nil
}
