package cli

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

const (
	// assumedMoveRate estimates a move's duration in a cluster that has measured no move.
	assumedMoveRate = 80_000_000
	// assumedChangesPerSecond limits a reverse move of small records, each of which is looked up at both ends.
	assumedChangesPerSecond = 50_000
)

// moveEstimate is the expected speed of a planned move.
type moveEstimate struct {
	// rate is in logical bytes per second, and basis says where it comes from.
	rate  float64
	basis string
	// netRate is the part of rate that new writes leave. The move does not end unless it is positive.
	netRate float64
}

// estimateMove uses the rate of the latest measured move in history, unless the plan's limit or its number of
// changed keys allows less.
func estimateMove(plan *bulkmoverpb.Move, history []*bulkmoverpb.Move) moveEstimate {
	estimate := moveEstimate{rate: assumedMoveRate, basis: "assumed"}
	for _, move := range history {
		if move.UnlimitedCopyRate > 0 {
			estimate.rate, estimate.basis = move.UnlimitedCopyRate, fmt.Sprintf("as in move %d", move.Id)
		}
	}
	if plan.EstimatedChangeCount > 0 {
		changeRate := assumedChangesPerSecond * float64(plan.EstimatedTransferBytes) / float64(
			plan.EstimatedChangeCount)
		if changeRate < estimate.rate {
			estimate.rate = changeRate
			estimate.basis = fmt.Sprintf("assuming %d changed keys per second", assumedChangesPerSecond)
		}
	}
	// Without a limit, new writes are sent in addition to that rate.
	estimate.netRate = estimate.rate
	maxRate := float64(plan.Options.GetMaxRate())
	if maxRate > 0 && maxRate-plan.WrittenBytesPerSecond < estimate.rate {
		return moveEstimate{rate: maxRate, basis: "--max-rate", netRate: maxRate - plan.WrittenBytesPerSecond}
	}
	return estimate
}

// getDurationMs returns 0 if the move would not end.
func (e moveEstimate) getDurationMs(transferBytes uint64) uint64 {
	if e.netRate <= 0 {
		return 0
	}
	return uint64(float64(transferBytes) / e.netRate * 1000)
}

func (e moveEstimate) formatDuration(transferBytes uint64) string {
	writeRate := textformat.FormatByteRate(e.rate - e.netRate)
	if e.netRate <= 0 {
		return "unbounded: --max-rate is not above the partition's write rate of " + writeRate
	}
	basis := e.basis
	if e.netRate < e.rate {
		basis += ", of which new writes take " + writeRate
	}
	return fmt.Sprintf("%s at %s (%s)",
		textformat.FormatMilliseconds(e.getDurationMs(transferBytes)), textformat.FormatByteRate(e.rate), basis)
}
