package leadership

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ordinaryReadDelay is the part of a read's duration that is ignored. A leader reads far more than a
	// follower, so the ordinary cost of a cache miss would count against whichever replica leads.
	ordinaryReadDelay = 10 * time.Millisecond
	// A read may take the time of its bytes at minReadBytesPerSecond without counting as a delay, so that the
	// large reads of an export or a scrub do not make their replica look slow.
	minReadBytesPerSecond = 16 << 20

	// A disk that delivers busyReadsPerSecond or busyBytesPerSecond is busy, not slow: the process's own reads
	// explain why they wait. Both are a little below the limits of the smallest cloud SSDs.
	busyReadsPerSecond = 2500
	busyBytesPerSecond = 100 << 20
	// A read that returns within maxCachedReadDuration, and the time of its bytes at minCachedBytesPerSecond,
	// came from the page cache.
	maxCachedReadDuration   = 40 * time.Microsecond
	minCachedBytesPerSecond = 4 << 30
	// utilizationDecay smooths the utilization over about two samples, because a capped disk delivers in bursts.
	utilizationDecay = 0.5
)

// DiskProbe measures how long the process waits for the reads of its tables. The zero value is ready to use.
type DiskProbe struct {
	// OnDiskRead, unless it is nil, gets the duration of each read that the page cache did not serve.
	OnDiskRead func(time.Duration)

	stopwatch Stopwatch
	// busyTime is how long the disk reads since sampledAt would take at the rates of a busy disk.
	busyTime atomic.Int64

	// Only TakeDelays uses these fields. A utilization of 1 is a busy disk.
	sampledAt   time.Time
	utilization float64
}

// TakeDelays sets the sample's DiskRead from the reads since the previous call, and removes what those reads
// explain from LogSync, Commit and Apply. A leader whose own reads saturate its disk has no slow machine: any
// successor would have the same queue, and a colder cache. It must not be called concurrently.
func (p *DiskProbe) TakeDelays(sample *Sample) {
	utilization := float64(p.busyTime.Swap(0)) / float64(max(time.Since(p.sampledAt), time.Millisecond))
	p.utilization, p.sampledAt = utilizationDecay*p.utilization+(1-utilizationDecay)*utilization, time.Now()

	waited := p.stopwatch.TakeDelay()
	own := time.Duration(float64(waited) * min(1, p.utilization))
	sample[DiskRead] = max(0, waited-own-ordinaryReadDelay)
	for _, cause := range []Cause{LogSync, Commit, Apply} {
		sample[cause] = max(0, sample[cause]-queueingFactor*own)
	}
	// A store waits for its reads, which must not count twice.
	sample[Apply] = max(0, sample[Apply]-sample[DiskRead])
}

func (p *DiskProbe) recordRead(byteCount int, duration time.Duration) {
	if duration > maxCachedReadDuration+computeTransferTime(byteCount, minCachedBytesPerSecond) {
		p.busyTime.Add(int64(max(time.Second/busyReadsPerSecond, computeTransferTime(byteCount, busyBytesPerSecond))))
		if p.OnDiskRead != nil {
			p.OnDiskRead(duration)
		}
	}
}

func computeTransferTime(byteCount int, bytesPerSecond int64) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}

// TimeReads returns fs with the reads of its tables timed by probe.
func TimeReads(fs vfs.FS, probe *DiskProbe) vfs.FS { return &timedFS{fs, probe} }

type timedFS struct {
	vfs.FS
	probe *DiskProbe
}

func (t *timedFS) Unwrap() vfs.FS { return t.FS }

func (t *timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &timedFile{file, t.probe}, nil
}

type timedFile struct {
	vfs.File
	probe *DiskProbe
}

func (t *timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if t.probe.stopwatch.Start(computeTransferTime(len(buffer), minReadBytesPerSecond)) {
		defer t.probe.stopwatch.Stop()
	}
	startedAt := time.Now()
	byteCount, err := t.File.ReadAt(buffer, offset)
	t.probe.recordRead(byteCount, time.Since(startedAt))
	return byteCount, err
}
