package balancer

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// BenchmarkLargeCluster measures the work for 1,000 groups and 100,000 ranges, without the calls to the groups. A sample
// is taken every 2 s, and a decision is made at most every 10 s.
func BenchmarkLargeCluster(b *testing.B) {
	for _, shape := range []struct {
		name   string
		modify func(*simulation)
	}{
		{"balanced", func(*simulation) {}},
		{"200_empty_groups", func(s *simulation) {
			for index, each := range s.ranges {
				each.group = s.groups[index%800]
			}
		}},
		{"100_draining_groups", func(s *simulation) {
			for _, group := range s.groups[:100] {
				group.isDraining = true
			}
		}},
		// Half of the groups are too large and the others too small, but most moves would make the load uneven.
		{"few_possible_moves", func(s *simulation) {
			for _, each := range s.ranges {
				each.bytes *= float64(1 + each.group.id%2)
				each.getRate = newConstantRate(groupRate / 100 * (1.09 - 0.18*float64(each.group.id%2)))
			}
		}},
	} {
		s := newSimulation(b, 0, 1000)
		for _, group := range s.groups {
			s.fillGroup(group, 100, groupBytes, groupRate, 0.5)
		}
		s.permitSplits()
		shape.modify(s)
		s.measureRanges()
		state, loads, drainStartTimes := s.ReadState(b.Context()), newLoadHistory(DefaultWindow), map[uint64]time.Time{}
		for _, group := range state.Groups {
			if group.Draining {
				drainStartTimes[group.Id] = startTime
			}
		}
		loads.addSample(state.Groups)
		for loads.addListing(state.Ranges); loads.getMissingTime() > 0; {
			loads.addSample(state.Groups)
		}
		b.Run(shape.name+"/decision", func(b *testing.B) {
			var status *bulkmoverpb.BalancerStatus
			for b.Loop() {
				loads.addListing(state.Ranges)
				status = decide(state, loads, drainStartTimes, startTime.Add(time.Hour)).status
			}
			b.ReportMetric(float64(len(status.ProposedActions)), "actions")
		})
		b.Run(shape.name+"/sample", func(b *testing.B) {
			for b.Loop() {
				loads.addSample(state.Groups)
			}
		})
	}
}
