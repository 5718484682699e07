package fairshare

import "time"

const (
	// The other partitions' load is raised once their usage exceeds raisedLoadFactor times its lowest. That lowest usage
	// grows with loadTimeConstant, so a load that has lasted for days becomes normal.
	raisedLoadFactor, loadTimeConstant = 1.25, 24 * time.Hour
	// A partition with under 1/harmlessWindowDivisor of the ordinary window in progress is not why its neighbors are slow.
	harmlessWindowDivisor = 4
)

// creditFactors has the multiple of its normal usage that a dominant partition may use beyond its window, at each slowdown of
// its neighbors. The first lets a slow disk or peer cause no refusal. The second ends the partition's growth. The third empties
// a queue that the partition has caused, which tells it from a delay with another cause.
var creditFactors = [...]float64{slowdownNone: 1.25, slowdownTail: 1.05, slowdownGeneral: 0.75}

// periodState has the averages of a share that change once in each periodDuration.
type periodState struct {
	// Of elapsed, the partition was heavy for heavyTime. The other partitions have worked for otherWorkSeconds.
	elapsed, heavyTime time.Duration
	otherWorkSeconds   float64
	// otherUsages has the usage of the other partitions, and lowestOtherUsage the lowest of its medians.
	otherUsages      movingMedian
	lowestOtherUsage float64
	// creditSlowdown indexes creditFactors. It is the worst slowdown since the partition's normal usage could last rise.
	creditSlowdown slowdown
}

// isLoadRaised is false for the first periods, which measure the load.
func (p *periodState) isLoadRaised(otherUsage float64) bool {
	return p.otherUsages.count >= periodCount && otherUsage > raisedLoadFactor*p.lowestOtherUsage
}

func (p *periodState) endPeriod() {
	p.otherUsages.addValue(p.otherWorkSeconds / p.elapsed.Seconds())
	if p.lowestOtherUsage /= computeDecay(p.elapsed, loadTimeConstant); p.otherUsages.count <= periodCount ||
		p.otherUsages.median < p.lowestOtherUsage {
		p.lowestOtherUsage = p.otherUsages.median
	}
	p.elapsed, p.heavyTime, p.otherWorkSeconds = 0, 0, 0
}

// updatePeriod adds the interval of o, of length elapsed, to the current period, and ends that after periodDuration.
func (s *share) updatePeriod(o *observation, decided *decision, elapsed time.Duration) {
	period, otherUsage, isDominated := &s.period, decided.totalUsage-o.usage, o.isDominated(decided.maxUsage)
	for kind := range s.kinds {
		if b := &s.kinds[kind].baseline; s.isHeavy {
			b.discardPeriod()
		} else {
			b.endInterval(o.newSampleCounts[kind], isDominated && period.isLoadRaised(otherUsage), decided.load)
		}
	}
	period.otherWorkSeconds += otherUsage * elapsed.Seconds()
	if period.elapsed += elapsed; s.isHeavy {
		period.heavyTime += elapsed
	}
	neighborSlowdown := s.scheduler.getNeighborSlowdown()
	if !isDominated {
		period.creditSlowdown = max(period.creditSlowdown, neighborSlowdown)
	}
	if period.elapsed < periodDuration {
		return
	}
	s.updateNormalRates(neighborSlowdown)
	for kind := range s.kinds {
		s.kinds[kind].baseline.endPeriod()
	}
	period.endPeriod()
}

func (s *share) isHarmless() bool {
	return s.startedCost < s.scheduler.getWindows().ordinary/harmlessWindowDivisor
}

// updateNormalRates ends a period. A rate becomes normal only if the neighbors' baselines include it, and they are not slow.
func (s *share) updateNormalRates(neighborSlowdown slowdown) {
	period, hasNeighbor := &s.period, s.scheduler.hasLightNeighbor(s)
	// A period is long if the whole node was idle.
	repeatCount := min(int(period.elapsed/periodDuration), periodCount)
	if hasNeighbor && period.heavyTime >= period.elapsed/2 {
		repeatCount = 0
	}
	canRise := neighborSlowdown == slowdownNone || s.isHarmless()
	if canRise && repeatCount > 0 {
		period.creditSlowdown = slowdownNone
	}
	for kind := range s.kinds {
		state := &s.kinds[kind]
		rate := state.periodUnits / period.elapsed.Seconds()
		if !hasNeighbor {
			rate = 0
		} else if !canRise {
			rate = min(rate, state.normalRates.median)
		}
		for range repeatCount {
			state.normalRates.addValue(rate)
		}
		state.periodUnits = 0
	}
}
