package transfer

import (
	"bytes"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// plan holds chunk boundaries for the key ranges that are exported next. It affects only the size
// of chunks, so it need not survive a restart.
type plan struct {
	// ranges is sorted and disjoint. It holds the latest SplitRange answer, and before that the
	// earlier ranges that were not covered yet.
	ranges []*clusterpb.KeyRange
	callID uint64
}

// getPlannedRange returns the start of gap, up to the next planned boundary. If the plan does not
// reach gap, it asks exporter to extend the plan and returns nil.
func (s *Session) getPlannedRange(gap *clusterpb.KeyRange, exporter clusterpb.PeerAddress) *clusterpb.KeyRange {
	for _, planned := range s.plan.ranges {
		if keyrange.ContainsKey(keyrange.Set{planned}, gap.Start) {
			end := planned.End
			if len(end) == 0 || len(gap.End) > 0 && bytes.Compare(gap.End, end) < 0 {
				end = gap.End
			}
			return &clusterpb.KeyRange{Start: gap.Start, End: end}
		}
	}
	if s.calls.IsOutstanding(s.plan.callID) {
		return nil
	}
	request := &clusterpb.SplitRangeRequest{StoreId: s.config.ExporterStoreID, Range: gap}
	s.plan.callID = StartCall(s.calls, exporter, request, metadataCallTimeout,
		func(response *clusterpb.SplitRangeResponse, err error) {
			if err != nil {
				s.recordFailure(exporter, err)
				return
			}
			kept := slices.DeleteFunc(s.plan.ranges, func(planned *clusterpb.KeyRange) bool {
				return len(planned.End) == 0 || bytes.Compare(planned.End, gap.Start) > 0 || keyrange.Contains(s.position.Coverage, planned)
			})
			s.plan.ranges = append(kept, response.Ranges...)
		})
	return nil
}
