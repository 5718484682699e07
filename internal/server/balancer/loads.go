package balancer

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const (
	// A window has at most maxPeriodsPerWindow periods. The history has one more, so that a load which is shorter than
	// the window misses at least one period entirely.
	maxPeriodsPerWindow = 20
	// A reported load covers a LoadInterval that has ended up to one LoadInterval before a poll. It is complete only if
	// the same node has served the range at the settlingSampleCount samples before it.
	settlingSampleCount = 3
	// hotRangeCount is the number of ranges whose load a poll reports.
	hotRangeCount = 32
	// A range is forgotten after two windows and retainedSampleCount samples without a report or a listing.
	retainedSampleCount = 30
	// maxHealthSampleCount covers 30 s.
	maxHealthSampleCount = 15
)

// usage is the traffic of a range. A NaN in requestRate marks a period without a complete sample.
type usage struct{ requestRate, usedCores float32 }

func newUsage(load *bulkmoverpb.Load) usage {
	return usage{float32(load.GetReadsPerSecond() + load.GetWritesPerSecond()), float32(load.GetUsedCores())}
}

func (u usage) scale(factor float32) usage {
	return usage{u.requestRate * factor, u.usedCores * factor}
}

// limitRate scales u down to at most requestRate.
func (u usage) limitRate(requestRate float32) usage {
	if u.requestRate <= requestRate {
		return u
	}
	return u.scale(requestRate / u.requestRate)
}

// rangeLoads is the history of one range. It follows the range from group to group.
type rangeLoads struct {
	groupID uint64
	// creationID is 0, and endKey unknown, until the range has been listed.
	creationID uint64
	endKey     []byte
	// settledSample is the number of the first sample since the range's arrival in groupID that counts.
	settledSample int
	// listed is the usage at the latest listing, which followed the sample with the number listedSample. It stands in
	// for a poll that omits the range.
	listed       usage
	listedSample int
	// reported is the usage at the sample with the number reportedSample.
	reported       usage
	reportedSample int
	// busySample is the number of the latest sample by which the range may have been other than idle.
	busySample int
	// isMerging is set once the balancer has started to merge the upper neighbor into the range.
	isMerging bool
	// sum is over the sampleCount samples of the present period.
	sum         usage
	sampleCount int32
	// periods is a ring with the mean of each ended period.
	periods [maxPeriodsPerWindow + 1]usage
}

type groupLoads struct {
	leaderID      uint64
	hasHadLeader  bool
	settledSample int
	// omittedRate is the most requests per second that a range has if the latest poll omits it.
	omittedRate float32
}

// loadHistory has the load of each range for the last window. It has no clock: its samples are one LoadInterval apart.
type loadHistory struct {
	window time.Duration
	// periodCount is the used length of each ring.
	samplesPerPeriod, periodCount int
	sampleCount                   int
	ranges                        map[string]*rangeLoads
	groups                        map[uint64]*groupLoads
	health                        *rebalance.Health
}

func newLoadHistory(window time.Duration) *loadHistory {
	divideRoundingUp := func(a, b int) int { return (a + b - 1) / b }
	windowSampleCount := divideRoundingUp(int(window.Milliseconds()), int(bulkmoverpb.LoadInterval.Milliseconds()))
	samplesPerPeriod := divideRoundingUp(windowSampleCount, maxPeriodsPerWindow)
	return &loadHistory{
		window: window, samplesPerPeriod: samplesPerPeriod, periodCount: divideRoundingUp(windowSampleCount, samplesPerPeriod) + 1,
		ranges: map[string]*rangeLoads{}, health: rebalance.NewHealth(min(maxHealthSampleCount, windowSampleCount+1)),
	}
}

// getMissingTime returns the time until the history covers the window; 0 once it does.
func (h *loadHistory) getMissingTime() time.Duration {
	return time.Duration(max(0, h.periodCount*h.samplesPerPeriod-h.sampleCount)) * bulkmoverpb.LoadInterval
}

func (h *loadHistory) countEndedPeriods() int { return h.sampleCount / h.samplesPerPeriod }

// addSample takes the latest poll of each data group. One without a leader_node_id was not answered.
func (h *loadHistory) addSample(statuses []*bulkmoverpb.GroupStatus) {
	h.sampleCount++
	// A new group has no leader at first, which is no sign of bad health.
	var startedGroups []*bulkmoverpb.GroupStatus
	groups := make(map[uint64]*groupLoads, len(statuses))
	for _, status := range statuses {
		group := h.groups[status.Id]
		if group == nil {
			group = &groupLoads{leaderID: status.LeaderNodeId}
		}
		if group.leaderID != status.LeaderNodeId || status.LeaderNodeId == 0 {
			group.leaderID, group.settledSample = status.LeaderNodeId, h.sampleCount+settlingSampleCount
		}
		if group.hasHadLeader = group.hasHadLeader || status.LeaderNodeId != 0; group.hasHadLeader {
			startedGroups = append(startedGroups, status)
		}
		groups[status.Id], group.omittedRate = group, 0
		for _, hot := range status.HotPartitions {
			loads := h.ranges[hot.Name]
			if loads == nil {
				loads = h.addRange(hot.Name, status.Id, usage{})
			}
			h.setOwner(loads, status.Id)
			loads.reported, loads.reportedSample = newUsage(hot.Load), h.sampleCount
			if len(status.HotPartitions) >= hotRangeCount {
				group.omittedRate = loads.reported.requestRate
			}
		}
	}
	h.groups = groups
	h.health.AddSample(startedGroups)
	endsPeriod, periodIndex := h.sampleCount%h.samplesPerPeriod == 0, (h.sampleCount-1)/h.samplesPerPeriod%h.periodCount
	for name, loads := range h.ranges {
		if group := groups[loads.groupID]; group != nil && h.sampleCount >= max(group.settledSample, loads.settledSample) {
			sampled := loads.reported
			if loads.reportedSample != h.sampleCount {
				sampled = loads.listed.limitRate(group.omittedRate)
			}
			loads.sum = usage{loads.sum.requestRate + sampled.requestRate, loads.sum.usedCores + sampled.usedCores}
			loads.sampleCount++
		}
		if !endsPeriod {
			continue
		}
		loads.periods[periodIndex] = loads.sum.scale(1 / float32(loads.sampleCount)) // Without a sample, it is NaN.
		if loads.sum, loads.sampleCount = (usage{}), 0; loads.periods[periodIndex].requestRate >= maxIdleRate {
			loads.busySample = h.sampleCount
		}
		if h.sampleCount-max(loads.reportedSample, loads.listedSample) > 2*h.periodCount*h.samplesPerPeriod+retainedSampleCount {
			delete(h.ranges, name)
		}
	}
}

// addRange records a range that no poll has reported so far. Its usage was therefore at most earlier.
func (h *loadHistory) addRange(name string, groupID uint64, earlier usage) *rangeLoads {
	loads := &rangeLoads{groupID: groupID, listedSample: h.sampleCount, busySample: h.sampleCount}
	for index := range loads.periods {
		loads.periods[index] = earlier
	}
	h.ranges[name] = loads
	return loads
}

func (h *loadHistory) setOwner(loads *rangeLoads, groupID uint64) {
	if loads.groupID != groupID {
		loads.groupID, loads.settledSample = groupID, h.sampleCount+settlingSampleCount
	}
}

// addListing takes every range of the cluster. A range that was created again, or whose bounds have changed
// other than by the balancer's split, starts anew.
func (h *loadHistory) addListing(ranges []*bulkmoverpb.Partition) {
	for _, listed := range ranges {
		if listed.UnavailableReason != "" {
			continue
		}
		loads, current := h.ranges[listed.Name], newUsage(listed.Load)
		if loads == nil || loads.creationID != 0 && (loads.creationID != listed.CreationId || !bytes.Equal(loads.endKey, listed.Bounds.GetEndKey())) {
			var omittedRate float32
			if group := h.groups[listed.Group]; group != nil {
				omittedRate = group.omittedRate
			}
			previous := loads
			loads = h.addRange(listed.Name, listed.Group, current.limitRate(omittedRate))
			if previous != nil && previous.isMerging && previous.creationID == listed.CreationId {
				loads.busySample = previous.busySample // The next merge need not wait again.
			}
		}
		h.setOwner(loads, listed.Group)
		loads.creationID, loads.endKey, loads.listedSample = listed.CreationId, listed.Bounds.GetEndKey(), h.sampleCount
		if h.sampleCount >= loads.settledSample {
			loads.listed = current
		}
	}
}

// divideRange gives upperShare of the history of the range with name to the new range upperName, which starts at key.
func (h *loadHistory) divideRange(name, upperName string, key []byte, upperShare float64) {
	lower := h.ranges[name]
	if lower == nil {
		return
	}
	lower.settledSample, lower.busySample, lower.isMerging = h.sampleCount+settlingSampleCount+1, h.sampleCount, false
	upper := *lower
	h.ranges[upperName], lower.endKey = &upper, key
	for loads, share := range map[*rangeLoads]float32{lower: float32(1 - upperShare), &upper: float32(upperShare)} {
		loads.listed, loads.sum = loads.listed.scale(share), loads.sum.scale(share)
		for index := range loads.periods {
			loads.periods[index] = loads.periods[index].scale(share)
		}
	}
}

// getIdleTime returns how long the range with name has been known to be idle.
func (h *loadHistory) getIdleTime(name string) time.Duration {
	loads := h.ranges[name]
	if loads == nil || loads.listed.requestRate >= maxIdleRate {
		return 0
	}
	return time.Duration(h.sampleCount-loads.busySample) * bulkmoverpb.LoadInterval
}

// markMerging records that the range with lowerName is about to take over the keys of the one with upperName.
func (h *loadHistory) markMerging(lowerName, upperName string) {
	if lower, upper := h.ranges[lowerName], h.ranges[upperName]; lower != nil && upper != nil {
		lower.isMerging, lower.busySample = true, max(lower.busySample, upper.busySample)
		delete(h.ranges, upperName) // A later split at the same key reuses the name.
	}
}

// estimate is what the history says about one range.
type estimate struct {
	// lasting is the usage that has lasted for the window. transientRate is the mean or recent request rate beyond it.
	lasting       usage
	transientRate float64
	// isChanging is set if only the oldest or the latest period keeps lasting low.
	isChanging bool
}

// estimateRange also adds the range's request rate in each period, from the latest, to periodRates.
func (h *loadHistory) estimateRange(name string, periodRates []float64) (result estimate) {
	loads := h.ranges[name]
	if loads == nil {
		return estimate{}
	}
	var rateBuffer, coreBuffer [maxPeriodsPerWindow + 1]float32
	rates, cores, sum := rateBuffer[:0], coreBuffer[:0], float32(0)
	getPeriod := func(age int) usage { return loads.periods[(h.countEndedPeriods()-1-age)%h.periodCount] }
	for age := range periodRates {
		if period := getPeriod(age); !isMissing(period) {
			rates, cores, sum = append(rates, period.requestRate), append(cores, period.usedCores), sum+period.requestRate
		}
	}
	if len(rates) == 0 {
		return estimate{transientRate: float64(loads.listed.requestRate)}
	}
	recentRate := min(rates[0], rates[min(1, len(rates)-1)])
	lowestIndex := slices.Index(rates, slices.Min(rates))
	isLowestAtEnd := lowestIndex == 0 || lowestIndex == len(rates)-1
	slices.Sort(rates)
	slices.Sort(cores)
	// The median is free of the bias that the minimum of noisy samples has, but also of a pause.
	median := usage{rates[(len(rates)-1)/2], cores[(len(cores)-1)/2]}
	// One low period between others is a stall. At either end, the next period shows what it is.
	lowestRate, secondRate := rates[0], rates[min(1, len(rates)-1)]
	if result.isChanging = isLowestAtEnd && h.isDistinct(lowestRate, secondRate); !isLowestAtEnd {
		lowestRate = secondRate
	}
	if result.lasting = median; h.isDistinct(lowestRate, median.requestRate) {
		// The rest still counts against a destination: one low period can be chance.
		result.lasting, result.transientRate = median.limitRate(lowestRate), float64(median.requestRate-lowestRate)
	}
	if higher := max(recentRate, sum/float32(len(rates))); h.isDistinct(result.lasting.requestRate, higher) {
		result.transientRate = max(result.transientRate, float64(higher-result.lasting.requestRate))
	}
	for age := range periodRates {
		if period := getPeriod(age); isMissing(period) || period.requestRate < lowestRate {
			periodRates[age] += float64(median.requestRate)
		} else {
			periodRates[age] += float64(period.requestRate)
		}
	}
	return result
}

func isMissing(period usage) bool { return math.IsNaN(float64(period.requestRate)) }

// isDistinct reports whether lowerRate is below two thirds of higherRate, by more than random arrivals explain.
func (h *loadHistory) isDistinct(lowerRate, higherRate float32) bool {
	return float64(higherRate-lowerRate) > max(float64(higherRate)/3, 3*h.computeRandomError(float64(higherRate)))
}

// computeRandomError returns the standard deviation of the request rate in one period, for random arrivals at meanRate.
func (h *loadHistory) computeRandomError(meanRate float64) float64 {
	return math.Sqrt(meanRate / (float64(h.samplesPerPeriod) * bulkmoverpb.LoadInterval.Seconds()))
}

// countKnownPeriods returns the length of the periodRates of estimateRange.
func (h *loadHistory) countKnownPeriods() int { return min(h.countEndedPeriods(), h.periodCount) }
