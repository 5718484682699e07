package pacing

import (
	"slices"
	"sync"
	"time"
)

const (
	minBytesPerSecond = 2 << 20
	// A link has a backlog while three quarters of its blocks wait for minLinkBacklog.
	minLinkBacklog = 1500 * time.Microsecond
	// A block that has waited for linkDrainDelay more than targetLinkDelay counts twice against the link's limit.
	targetLinkDelay, linkDrainDelay = 500 * time.Microsecond, 4 * time.Millisecond
	// A longer delay than maxLinkDelay is more probably a stall of a process, which a request's own latency contains.
	maxLinkDelay = 5 * time.Millisecond
	// maxDelayCount bounds the delays that a link keeps for one sample.
	maxDelayCount = 1024
)

// deviceClass holds what differs between a disk and a link.
type deviceClass struct {
	// usedShare is the part of a measured capacity that bulk work gets.
	usedShare float64
	// maxHoldTime is the longest time between two tests of that capacity.
	maxHoldTime time.Duration
	// A block occupies the device for blockDuration, because a request can wait behind all of it. burst is the credit
	// of its idle bucket, which covers late timers, and is also the longest queue that a burst builds.
	blockDuration, burst time.Duration
}

// Slots also bound a disk's queue, and nothing else bounds a link's, which a request crosses three times. Exceeding a
// disk's token bucket stalls it, so its capacity is tested less often.
var (
	diskClass = deviceClass{0.975, 32 * time.Second, 500 * time.Microsecond, 1500 * time.Microsecond}
	linkClass = deviceClass{0.95, 8 * time.Second, 250 * time.Microsecond, 800 * time.Microsecond}
)

// queueMeter observes the queue in front of a device. It is safe for concurrent use.
type queueMeter interface {
	// takeSample fills in the fields of sample that describe the queue since the previous call.
	takeSample(sample *deviceSample)
}

// device paces one kind of bulk work on this node: disk writes, disk reads, sends or receives. Budget.mutex
// guards capacity and tickBytes.
type device struct {
	// name appears in a move's limited_by, and in the file of hints.
	name     string
	bucket   *bucket
	meter    queueMeter
	capacity capacity
	// tickBytes were admitted in the current tick.
	tickBytes float64
}

func newDevice(name string, meter queueMeter, class deviceClass) *device {
	limited := newBucket(initialBytesPerSecond)
	limited.burst = class.burst
	return &device{
		name: name, bucket: limited, meter: meter,
		capacity: capacity{deviceClass: class, limit: initialBytesPerSecond},
	}
}

// measureSample ends a sample that lasted elapsed. If isDisturbed, this process has stalled or paused its bulk work,
// so its queues say nothing about the device.
func (d *device) measureSample(now time.Time, elapsed time.Duration, isDisturbed bool) {
	sample := deviceSample{elapsed: elapsed, byteCount: float64(d.bucket.takeUsage()), permitted: d.bucket.getRate()}
	d.tickBytes += sample.byteCount
	if d.meter.takeSample(&sample); isDisturbed {
		sample.hasBacklog, sample.stallTime, sample.queueDelay = false, 0, 0
	}
	if d.capacity.addSample(sample) && sample.hasBacklog {
		// The margin below the capacity would need 20 to 40 times as long to drain the queue.
		d.bucket.pauseUntil(now.Add(min(sample.queueDelay, sampleDuration)))
	}
}

// delayMeter is the queueMeter of one direction of the link. The delays of one slow peer are too few to count.
type delayMeter struct {
	mutex  sync.Mutex
	delays []time.Duration
	// currentDelay is the lower of the latest two delays. latestDelay was recorded at latestAt.
	currentDelay, latestDelay time.Duration
	latestAt                  time.Time
}

// getCurrentDelay returns how long a packet waits in the link's queue now.
func (m *delayMeter) getCurrentDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(min(m.currentDelay, maxLinkDelay)-time.Since(m.latestAt), 0)
}

func (m *delayMeter) recordDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.currentDelay, m.latestDelay, m.latestAt = min(delay, m.latestDelay), delay, time.Now()
	if len(m.delays) < maxDelayCount {
		m.delays = append(m.delays, delay)
	}
}

func (m *delayMeter) takeSample(sample *deviceSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.delays) > 0 {
		slices.Sort(m.delays)
		sample.queueDelay = m.delays[len(m.delays)/4]
		sample.hasBacklog = sample.queueDelay >= minLinkBacklog
	}
	m.delays = m.delays[:0]
}

// RecordReceiveDelay takes the time for which a block of blockBytes that this node has received waited in the network.
// A late block delays the next grants, because the margin below the link's capacity drains a queue only slowly.
func (b *Budget) RecordReceiveDelay(delay time.Duration, blockBytes int) {
	b.receiveDelays.recordDelay(delay)
	if share := float64(delay-targetLinkDelay) / float64(linkDrainDelay); share > 0 && b.config.FixedBytesPerSecond == 0 {
		b.receives.bucket.addDebt(int(min(share, 1) * float64(blockBytes)))
	}
}

// RecordSendDelay takes that time for a block that this node has sent.
func (b *Budget) RecordSendDelay(delay time.Duration) { b.sendDelays.recordDelay(delay) }
