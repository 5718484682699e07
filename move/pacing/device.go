package pacing

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minBytesPerSecond = 2 << 20
	// A link has a backlog while the lower quartile of its delays exceeds minLinkBacklog by their interquartile range.
	// A queue delays all blocks alike, and jitter does not.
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
	// Stalls neither lower a limit below minStalledBytesPerSecond nor hold it there. A starved process has them at any rate.
	minStalledBytesPerSecond float64
}

// Slots also bound a disk's queue, and nothing else bounds a link's, which a request crosses three times. Exceeding a
// disk's token bucket stalls it, so its capacity is tested less often.
var (
	diskClass = deviceClass{0.975, 32 * time.Second, 500 * time.Microsecond, 1500 * time.Microsecond, initialBytesPerSecond}
	linkClass = deviceClass{0.95, 8 * time.Second, 250 * time.Microsecond, 800 * time.Microsecond, initialBytesPerSecond}
)

// minStalledWriteBytesPerSecond is lower for writes, because the guard alone does not keep them within a small token bucket.
const minStalledWriteBytesPerSecond = 16 << 20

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
	// tickBytes is the part of the limit that the current tick has used. The guard would lower a limit that seems unused.
	tickBytes float64
	// limitBits is capacity.limit after the latest sample, as math.Float64bits, or 0 before the first.
	limitBits atomic.Uint64
}

func newDevice(name string, meter queueMeter, class deviceClass) *device {
	limited := newBucket(initialBytesPerSecond)
	limited.setBurst(class.burst)
	return &device{
		name: name, bucket: limited, meter: meter,
		capacity: capacity{deviceClass: class, limit: initialBytesPerSecond},
	}
}

// measureSample ends a sample that lasted elapsed. If isDisturbed, this process has stalled or paused its bulk work,
// so its queues say nothing about the device.
func (d *device) measureSample(now time.Time, elapsed time.Duration, isDisturbed bool) {
	sample := deviceSample{elapsed: elapsed, byteCount: float64(d.bucket.takeUsage()), permitted: d.bucket.getRate()}
	sample.waitTime = d.bucket.takeWaitTime()
	d.tickBytes += sample.getUsedBytes()
	if d.meter.takeSample(&sample); isDisturbed {
		sample.hasBacklog, sample.stallTime, sample.queueDelay = false, 0, 0
	}
	if d.capacity.addSample(sample) && sample.hasBacklog {
		// The margin below the capacity would need 20 to 40 times as long to drain the queue.
		d.bucket.pauseUntil(now.Add(min(sample.queueDelay, sampleDuration)))
	}
	d.limitBits.Store(math.Float64bits(d.capacity.limit))
}

// delayMeter is the queueMeter of one direction of the link. The delays of one slow peer are too few to count.
type delayMeter struct {
	timeScale *timeScale

	mutex  sync.Mutex
	delays []time.Duration
	// currentDelay is the lower of the latest two delays. latestDelay was recorded at latestAt.
	currentDelay, latestDelay time.Duration
	latestAt                  time.Time
	// receivers has the latest delays of the two latest receivers, the newer first. Only the outgoing link has any.
	receivers [2]receiverDelay
	// singleReceiverCount of delays have had no other receiver's delay to confirm them.
	singleReceiverCount int
}

type receiverDelay struct {
	nodeID     uint64
	delay      time.Duration
	recordedAt time.Time
}

// selectCommonDelay returns the part of a sent block's delay that the latest other receiver has too. A queue in the
// outgoing link delays the blocks of all receivers. A receiverNodeID of 0 is unknown.
func (m *delayMeter) selectCommonDelay(receiverNodeID uint64, delay time.Duration) time.Duration {
	if receiverNodeID == 0 {
		return delay
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.receivers[0].nodeID != receiverNodeID {
		m.receivers[1] = m.receivers[0]
	}
	m.receivers[0] = receiverDelay{receiverNodeID, delay, time.Now()}
	if other := m.receivers[1]; time.Since(other.recordedAt) < sampleDuration {
		return min(delay, other.delay)
	}
	m.singleReceiverCount++
	return delay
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
		spread := m.delays[3*len(m.delays)/4] - sample.queueDelay
		sample.hasBacklog = sample.queueDelay-spread >= m.timeScale.scaleDuration(minLinkBacklog)
		sample.isBacklogAmbiguous = m.singleReceiverCount >= len(m.delays)
	}
	m.delays, m.singleReceiverCount = m.delays[:0], 0
}

// RecordReceiveDelay takes the time for which a block of blockBytes that this node has received waited in the network.
func (b *Budget) RecordReceiveDelay(delay time.Duration, blockBytes int) {
	b.receiveDelays.recordDelay(delay)
	b.drainLink(b.receives, delay, blockBytes)
}

// RecordSendDelay takes that time for a block that this node has sent to receiverNodeID, which is 0 if it is unknown.
func (b *Budget) RecordSendDelay(receiverNodeID uint64, delay time.Duration, blockBytes int) {
	delay = b.sendDelays.selectCommonDelay(receiverNodeID, delay)
	b.sendDelays.recordDelay(delay)
	b.drainLink(b.sends, delay, blockBytes)
}

// drainLink lets a late block delay the next ones, because the margin below the link's capacity drains a queue only slowly.
// The pause is the block's duration at the link's limit. Its longer duration at the guard's limit would take up to half of that
// limit from a node whose blocks are late at any rate.
func (b *Budget) drainLink(link *device, delay time.Duration, blockBytes int) {
	share := float64(delay-b.ScaleDuration(targetLinkDelay)) / float64(b.ScaleDuration(linkDrainDelay))
	if share > 0 && b.config.FixedBytesPerSecond == 0 {
		rate := link.bucket.getRate()
		limitShare := rate / max(math.Float64frombits(link.limitBits.Load()), rate)
		link.bucket.addDebt(int(min(share, 1) * limitShare * float64(blockBytes)))
	}
}
