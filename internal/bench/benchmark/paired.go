package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	// The moves are suspended for suspensionDuration in each suspensionPeriod. The first suspension comes early, so
	// that a short move has one.
	suspensionPeriod     = 12 * time.Second
	suspensionDuration   = 3 * time.Second
	firstSuspensionDelay = 3 * time.Second
	// phaseSettleDuration is omitted from the start of each phase, while queues fill or drain.
	phaseSettleDuration = 700 * time.Millisecond

	// Beyond either limit a baseline does not predict the time of the move, and the paired ratio decides.
	maxNoiseRatio   = 1.5
	maxStealPercent = 10

	phaseActive    = "active"
	phaseSuspended = "suspended"
)

// Phase is a time in which all moves were known to be active, or suspended.
type Phase struct {
	Kind  string    `json:"kind"`
	Start time.Time `json:"start"`
	// End is zero while the phase lasts.
	End time.Time `json:"end"`
}

// phaseLog holds consecutive phases. It is safe for concurrent use.
type phaseLog struct {
	mutex  sync.RWMutex
	phases []Phase
}

// beginPhase starts a phase, which counts from phaseSettleDuration after now.
func (l *phaseLog) beginPhase(kind string, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.phases = append(l.phases, Phase{Kind: kind, Start: now.Add(phaseSettleDuration)})
}

func (l *phaseLog) endPhase(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.phases[len(l.phases)-1].End = now
}

// getPhase returns the kind of the phase that contains the past time scheduled, or "".
func (l *phaseLog) getPhase(scheduled time.Time) string {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, phase := range slices.Backward(l.phases) {
		if !scheduled.Before(phase.Start) {
			if phase.End.IsZero() || scheduled.Before(phase.End) {
				return phase.Kind
			}
			break
		}
	}
	return ""
}

// alternatePhases suspends and resumes the moves until ctx ends, and leaves them active. It uses only an operator's
// pause, so it works on any cluster.
func (r *run) alternatePhases(ctx context.Context) error {
	runPhase := func(kind string, end time.Time) {
		r.phases.beginPhase(kind, time.Now())
		_ = sleepUntil(ctx, end)
		r.phases.endPhase(time.Now())
	}
	for suspendAt := time.Now().Add(firstSuspensionDelay); ; {
		if runPhase(phaseActive, suspendAt); ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is the normal end.
		}
		err := r.setMovesPaused(ctx, true)
		if err == nil {
			runPhase(phaseSuspended, time.Now().Add(suspensionDuration))
		}
		if err = errors.Join(err, r.setMovesPaused(ctx, false)); err != nil {
			return err
		}
		suspendAt = time.Now().Add(suspensionPeriod - suspensionDuration)
	}
}

// setMovesPaused continues after the end of ctx, because a move must not stay paused. It skips a move that has ended.
func (r *run) setMovesPaused(ctx context.Context, isPaused bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), adminTimeout)
	defer cancel()
	var group errgroup.Group
	for _, result := range r.result.Moves {
		group.Go(func() error {
			return retryUntilSuccess(ctx, adminTimeout, func(ctx context.Context) error {
				_, err := r.client.Admin().UpdateMove(ctx, &bulkmoverpb.UpdateMoveRequest{Id: result.ID, Paused: &isPaused})
				if err == nil {
					return nil
				}
				move, _ := r.getMove(ctx, result.ID)
				if state := move.GetProgress().GetState(); state == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED ||
					state == bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
					return nil
				}
				return fmt.Errorf("set paused to %t for move %d: %w", isPaused, result.ID, err)
			})
		})
	}
	return group.Wait()
}

// PairedResult compares the requests of a run's active phases with those of its suspended phases.
type PairedResult struct {
	ActiveP99Ms    Number `json:"active_p99_ms"`
	SuspendedP99Ms Number `json:"suspended_p99_ms"`
	// Ratio has no value if the moves ended before their first suspension.
	Ratio                 Number `json:"ratio"`
	SuspendedRequestCount uint64 `json:"suspended_request_count"`
}

func comparePhases(active, suspended *workload.Histogram) *PairedResult {
	p := &PairedResult{
		ActiveP99Ms: Number(active.GetQuantile(0.99)), SuspendedP99Ms: Number(suspended.GetQuantile(0.99)),
		SuspendedRequestCount: suspended.GetCount(),
	}
	// A finite p99 over an infinite one would pass as 0.
	if p.Ratio = p.ActiveP99Ms / p.SuspendedP99Ms; math.IsInf(float64(p.SuspendedP99Ms), 1) {
		p.Ratio = Number(math.NaN())
	}
	return p
}

// addPairedRun scores r again with the ratios of paired, its run with suspensions. That run moved the partitions back,
// so each latency gets the worst ratio of its role and operation.
func (r *RunResult) addPairedRun(config *Config, paired *RunResult) {
	r.PairedRun = paired
	for index := range r.Latencies {
		latency := &r.Latencies[index]
		for _, other := range paired.Latencies {
			if other.Role == latency.Role && other.Operation == latency.Operation &&
				(latency.Paired == nil || cmp.Less(latency.Paired.Ratio, other.Paired.Ratio)) {
				latency.Paired = other.Paired
			}
		}
	}
	r.applyScoreRules(config)
}

// getStealPercent returns the highest steal time of the baseline and the moves, injected stalls included; 0 if unknown.
func (r *RunResult) getStealPercent() (highest Number) {
	percents := []Number{r.BaselineStealPercent, r.MoveStealPercent}
	for _, stalls := range r.Stalls {
		percents = append(percents, stalls.BaselinePercent, stalls.MovePercent)
	}
	for _, percent := range percents {
		if percent > highest {
			highest = percent
		}
	}
	return highest
}

// isNoisy reports whether the paired ratio is to decide for l.
func (r *RunResult) isNoisy(l *LatencyResult) bool {
	return l.NoiseRatio > maxNoiseRatio || l.NoiseRatio < 1.0/maxNoiseRatio || r.getStealPercent() > maxStealPercent
}

func (b *textBuilder) addPairedRatios(run *RunResult) {
	if run.PairedRun == nil {
		if slices.ContainsFunc(run.Latencies, func(l LatencyResult) bool { return run.isNoisy(&l) }) {
			b.addLine("the noise or the steal time makes these ratios unreliable; repeat with --paired")
		}
		return
	}
	b.addLine("\np99 with suspensions\tsuspended ms\tactive ms\tpaired ratio\tsuspended requests\tdecides")
	for _, l := range run.Latencies {
		if p := l.Paired; p != nil {
			b.addLine("%s %ss\t%v\t%v\t%v\t%d\t%t", l.Role, l.Operation, p.SuspendedP99Ms, p.ActiveP99Ms, p.Ratio,
				p.SuspendedRequestCount, l.IsDecidedByPairedRatio)
		}
	}
}
