package client

import (
	"context"
	"errors"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Watchers arrive before, at and after the instants at which the monitor's goroutine returns.
func TestMonitorAbandonsEverySupersededAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor stallMonitor
		superseded := &group{}
		superseded.confirmation.Store(&confirmation{leader: &node{}, sentAt: time.Now()})
		former := &node{}
		former.directProber.unservedSince.Store(&time.Time{})
		var attempts sync.WaitGroup
		for index := range 1000 {
			attempts.Go(func() {
				time.Sleep([]time.Duration{0, 1, 2, 5, 9}[index%5] * minProbeInterval)
				watcher := &stallWatcher{group: superseded, leader: former}
				watcher.ctx, watcher.abandon = context.WithCancelCause(newTestContext(t))
				monitor.addWatcher(watcher)
				<-watcher.ctx.Done()
				if cause := context.Cause(watcher.ctx); !errors.Is(cause, errSuperseded) {
					t.Errorf("attempt %d ended with %v, expected errSuperseded", index, cause)
				}
			})
		}
		attempts.Wait()
		time.Sleep(2 * minProbeInterval) // synctest fails if the goroutine outlives the test.
	})
}

// BenchmarkRecoveryFromStall makes open-loop reads while the leader stalls for longer than maxStallTimeout. It
// reports the time from the stall's end until the backlog has drained, and the total wait for mutexes.
func BenchmarkRecoveryFromStall(b *testing.B) {
	const callsPerSecond, maxInFlightCount, drainedCount, stallDuration = 40_000, 32_000, 400, 3 * maxStallTimeout
	cluster := startMockCluster(b)
	c := cluster.newWarmClient(b)
	mutexWait := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}}
	metrics.Read(mutexWait)
	initialWaitSeconds := mutexWait[0].Value.Float64()
	var recoveryDuration time.Duration
	for b.Loop() {
		startedAt := time.Now()
		resumeAt := startedAt.Add(stallDuration)
		cluster.source.setLeader(0, func(context.Context, any) (proto.Message, error) {
			time.Sleep(time.Until(resumeAt))
			return &bulkmoverpb.GetResponse{}, nil
		})
		var calls sync.WaitGroup
		var inFlightCount atomic.Int64
		for scheduledCount := 0.0; time.Now().Before(resumeAt) ||
			inFlightCount.Load() > drainedCount; time.Sleep(time.Millisecond) {
			for dueCount := callsPerSecond * time.Since(startedAt).Seconds(); scheduledCount <
				dueCount; scheduledCount++ {
				if inFlightCount.Load() == maxInFlightCount {
					continue
				}
				inFlightCount.Add(1)
				calls.Go(func() {
					defer inFlightCount.Add(-1)
					if _, _, err := c.Get(context.Background(), testPartition, testKey); err != nil {
						b.Error(err)
					}
				})
			}
			if time.Since(resumeAt) > 10*time.Second {
				b.Errorf("%d calls are in flight 10 s after the stall", inFlightCount.Load())
				break
			}
		}
		recoveryDuration += time.Since(resumeAt)
		calls.Wait()
	}
	metrics.Read(mutexWait)
	redirectCount := cluster.source.countCalls("Get") - cluster.source.nodes[0].getCounter("Get").Load()
	b.ReportMetric(float64(redirectCount)/float64(b.N), "redirects/op")
	b.ReportMetric(recoveryDuration.Seconds()*1000/float64(b.N), "recovery-ms/op")
	b.ReportMetric((mutexWait[0].Value.Float64()-initialWaitSeconds)/float64(b.N), "mutex-wait-s/op")
}
