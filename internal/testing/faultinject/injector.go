// Package faultinject applies hardware profiles and faults inside a node's process, by wrapping its
// file system and its connections. The wrapped code observes only delays and errors.
//
// # Disk
//
// A node has one FIFO queue for reads and one for writes, shared by all files. An O_DIRECT write
// occupies the write queue when it is issued; a buffered write when it is synced or its file is
// closed. A sync waits for the write queue and then for the sync delay. Metadata operations and
// deletions are not charged.
//
// A read is charged the bytes that the kernel fetched from the real device for it, readahead
// included, so a page cache hit is free. The host's page cache may be larger than a real node's:
// evict the data before a measurement. Where the kernel has no per-thread I/O accounting, or a
// file has no descriptor, every byte read is charged.
//
// A file on tmpfs has no device, so a model of the page cache decides instead. It is empty when the
// node starts. Buffered reads, buffered writes and prefetches fill it, and direct I/O bypasses it. It
// reads ahead only when asked to by Prefetch.
//
// # Network
//
// A node has one FIFO queue per direction, shared by all connections, and delays the bytes that it
// receives from another node by half of the round trip. Clients get the bandwidth limits only; a
// node's connection to itself gets no limit. A blocked direction stalls its bytes and
// loses none. Opening and closing a TCP connection is neither delayed nor blocked. Nodes exchange a
// preamble, so either all nodes of a cluster have limits or a fault file, or none has.
package faultinject

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// Config selects a node's limits.
type Config struct {
	NodeID, Group uint64
	// Profile is empty, or one of ProfileNames.
	Profile string
	// FaultFile is the path that WriteFaults writes; empty disables faults. It need not exist.
	FaultFile string
}

// Injector holds one node's queues and faults. It is safe for concurrent use.
type Injector struct {
	config  Config
	profile profile
	group   atomic.Uint64

	diskReads, diskWrites rateQueue
	ingress, egress       rateQueue
	space                 diskSpace
	pageCache             *pageCache
	// volatileDisk is nil unless the node started with Faults.VolatileDisk.
	volatileDisk *volatileDisk

	// faults is never nil.
	faults atomic.Pointer[activeFaults]

	statusMutex sync.Mutex
	// status is the current value, and savedStatus the content of the status file.
	status, savedStatus Status

	previousCoreCount int
	closeOnce         sync.Once
	closed            chan struct{}
	watcher           sync.WaitGroup
}

// activeFaults is immutable.
type activeFaults struct {
	Faults
	// replaced is closed when these faults are no longer current.
	replaced chan struct{}
}

// New applies the profile's core count to GOMAXPROCS and starts to watch the fault file.
func New(config Config) (*Injector, error) {
	if err := ValidateProfile(config.Profile); err != nil {
		return nil, err
	}
	i := &Injector{config: config, profile: profiles[config.Profile], closed: make(chan struct{})}
	i.pageCache = newPageCache(cmp.Or(i.profile.pageCacheBytes, defaultPageCacheBytes))
	i.SetGroup(config.Group)
	i.applyFaults(Faults{})
	if config.FaultFile != "" {
		if err := i.startWatcher(); err != nil {
			return nil, err
		}
	}
	if i.profile.coreCount > 0 {
		i.previousCoreCount = runtime.GOMAXPROCS(i.profile.coreCount)
	}
	return i, nil
}

// Close stops watching the fault file, clears the faults and restores GOMAXPROCS.
func (i *Injector) Close() {
	i.closeOnce.Do(func() {
		close(i.closed)
		i.watcher.Wait()
		i.applyFaults(Faults{})
		if i.previousCoreCount > 0 {
			runtime.GOMAXPROCS(i.previousCoreCount)
		}
	})
}

// IsStealTimeHidden returns the current Faults.HideStealTime.
func (i *Injector) IsStealTimeHidden() bool { return i.faults.Load().HideStealTime }

func (i *Injector) isPassThrough() bool {
	return i.profile == profile{} && i.config.FaultFile == ""
}

func (i *Injector) applyFaults(faults Faults) {
	diskRate := i.profile.diskBytesPerSecond
	if faults.DiskBytesPerSecond > 0 {
		diskRate = faults.DiskBytesPerSecond
	}
	i.diskReads.setRate(diskRate)
	i.diskWrites.setRate(diskRate)
	networkRate := cmp.Or(faults.NetworkBytesPerSecond, i.profile.networkBytesPerSecond)
	i.ingress.setRate(networkRate)
	i.egress.setRate(networkRate)
	i.space.setCapacity(faults.DataDirectory, faults.DiskCapacityBytes)
	if previous := i.faults.Swap(&activeFaults{Faults: faults, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}
