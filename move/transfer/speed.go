package transfer

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// A node counts as slow only once it has been measured for minMeasuredTime.
	minMeasuredTime = time.Second
	// A speed describes about the latest speedWindow of work, and is forgotten after speedLifetime without
	// any. A slow node is then tried again.
	speedWindow   = 2 * minMeasuredTime
	speedLifetime = 30 * time.Second
	// A peak rate covers one to two times peakPeriod.
	peakPeriod = 10 * time.Second
)

// speed measures one node during the time in which it has work.
type speed struct {
	byteCount  float64
	busyTime   time.Duration
	measuredAt time.Time
}

func (s speed) getBytesPerSecond() float64 {
	if s.busyTime == 0 {
		return 0
	}
	return s.byteCount / s.busyTime.Seconds()
}

// speeds compares the nodes that do one kind of work.
type speeds map[clusterpb.PeerAddress]speed

// recordProgress counts the bytes of a call up to totalBytes. countedBytes holds those that are counted already.
func (s speeds) recordProgress(address clusterpb.PeerAddress, countedBytes *uint64, totalBytes uint64) {
	if totalBytes > *countedBytes {
		measured := s[address]
		measured.byteCount += float64(totalBytes - *countedBytes)
		s[address], *countedBytes = measured, totalBytes
	}
}

// recordTime takes the elapsed time up to now, in which address either had work or had none.
func (s speeds) recordTime(address clusterpb.PeerAddress, now time.Time, elapsed time.Duration, isBusy bool) {
	measured := s[address]
	switch {
	case isBusy:
		measured.busyTime, measured.measuredAt = measured.busyTime+elapsed, now
		if measured.busyTime > speedWindow {
			measured.byteCount, measured.busyTime = measured.byteCount/2, measured.busyTime/2
		}
		s[address] = measured
	case now.Sub(measured.measuredAt) > speedLifetime:
		delete(s, address)
	}
}

// getSlowness returns how many times as fast as address a majority of all is, or 1 if that is not known yet.
func (s speeds) getSlowness(address clusterpb.PeerAddress, all []clusterpb.PeerAddress) float64 {
	if s[address].busyTime < minMeasuredTime || len(all) == 0 {
		return 1
	}
	var rates []float64
	for _, other := range all {
		rates = append(rates, s[other].getBytesPerSecond())
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2] / max(s[address].getBytesPerSecond(), 1)
}

// peakRate is the highest of the recent rates, in bytes per second.
type peakRate struct {
	current, previous float64
	periodStartedAt   time.Time
}

func (p *peakRate) recordRate(now time.Time, bytesPerSecond float64) {
	if now.Sub(p.periodStartedAt) >= peakPeriod {
		*p = peakRate{previous: p.current, periodStartedAt: now}
	}
	p.current = max(p.current, bytesPerSecond)
}

func (p *peakRate) getBytesPerSecond() float64 { return max(p.current, p.previous) }
