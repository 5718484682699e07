package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/internal/server/balancer"
)

// collectBalancer reports the balancer's latest round, and causes none.
func (c stateCollector) collectBalancer(w sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), controlMetricsTimeout)
	defer cancel()
	status := c.control.GetCachedBalancerStatus(ctx)
	if status == nil {
		return
	}
	w.add("balancer_enabled", "1 if the balancer is enabled.", convertFlag(status.Settings.IsEnabled))
	w.add("balancer_balanced", "1 if the balancer has nothing left to do, and no group stays hot.", convertFlag(status.IsBalanced))
	w.add("balancer_paused", "1 if the balancer may start nothing now.", convertFlag(status.PauseReason != ""))
	w.add("balancer_moved_bytes_last_day", "The logical bytes of the moves that the balancer has started in 24 hours.", float64(status.MovedBytesLastDay))
	counts := map[string]float64{"proposed": float64(len(status.ProposedActions))}
	for _, action := range status.RecentActions {
		counts[balancer.FormatState(action)]++
	}
	for _, state := range []string{"proposed", "running", "failed"} {
		w.add("balancer_actions", "The balancer's next actions, its open moves, and the failures among its last 20 actions.", counts[state], "state", state)
	}
	var loadRatio, sizeRatio float64
	for _, group := range status.Groups {
		loadRatio, sizeRatio = max(loadRatio, group.LoadRatio), max(sizeRatio, group.SizeRatio)
	}
	const help = "The highest usage of a group, as a multiple of its target."
	w.add("balancer_max_ratio", help, loadRatio, "resource", "load")
	w.add("balancer_max_ratio", help, sizeRatio, "resource", "size")
}
