package scenario

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

var (
	spareMegabytes = flag.Uint64("spare-megabytes", 0, "the size of the partition that TestSpeedOfASpareBesideAMove copies; 0 skips it")
	spareProfile   = flag.String("spare-profile", "reference", "the profile of that test's nodes")
)

const (
	// speedBaselineDuration is also the outage before the spare starts.
	speedBaselineDuration = 15 * time.Second
	speedSettlingDuration = 2 * time.Second
)

// phaseLog names the phase of each time. It is safe for concurrent use.
type phaseLog struct {
	mutex      sync.Mutex
	names      []string
	startTimes []time.Time
}

func (l *phaseLog) beginPhase(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.names, l.startTimes = append(l.names, name), append(l.startTimes, time.Now())
}

func (l *phaseLog) getPhase(at time.Time) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, _ := slices.BinarySearchFunc(l.startTimes, at, time.Time.Compare); index > 0 {
		return l.names[index-1]
	}
	return ""
}

// TestSpeedOfASpareBesideAMove logs the rate at which a group's data reaches a spare, or another group, and that group's p99.
func TestSpeedOfASpareBesideAMove(t *testing.T) {
	if *spareMegabytes == 0 {
		t.Skip("a measurement; set -spare-megabytes")
	}
	t.Run("move", func(t *testing.T) {
		measureCopy(t, func(c *testCluster, phases *phaseLog) (copiedBytes uint64, duration time.Duration) {
			phases.beginPhase("copy")
			startedAt := time.Now()
			c.runMove("large", destinationGroup)
			return c.getPartition("large").LogicalBytes, time.Since(startedAt)
		})
	})
	t.Run("spare", func(t *testing.T) {
		measureCopy(t, func(c *testCluster, phases *phaseLog) (copiedBytes uint64, duration time.Duration) {
			phases.beginPhase("")
			c.applyToNodes(c.KillNode, c.getFollower(sourceGroup))
			time.Sleep(speedSettlingDuration)
			phases.beginPhase("one node down")
			waitForSpare := func(isVoter bool) {
				c.waitUntil(func() error {
					time.Sleep(5 * pollInterval)
					return checkCondition(slices.ContainsFunc(c.getGroupStatus(sourceGroup).Nodes,
						func(node *bulkmoverpb.NodeStatus) bool { return node.Id == firstSpare && node.Voter == isVoter }), "no spare has voter=%t", isVoter)
				})
			}
			waitForSpare(false)
			phases.beginPhase("copy")
			startedAt := time.Now()
			waitForSpare(true)
			return c.getGroupStatus(sourceGroup).LogicalBytes, time.Since(startedAt)
		})
	})
}

func measureCopy(t *testing.T, copyData func(*testCluster, *phaseLog) (copiedBytes uint64, duration time.Duration)) {
	c := startClusterWithConfig(t, localcluster.Config{
		Binary: binaryPath, Directory: t.TempDir(), SpareCount: 1, Profile: *spareProfile,
		NodeArguments: []string{"--chunk-size", "0", "--log-retention", "256MiB", "--replace-after", speedBaselineDuration.String()},
	})
	large := c.loadPartition("large", sourceGroup, *spareMegabytes*1e6)
	resident := c.loadShapedPartition("resident", sourceGroup, workload.ShapeSmall, 50e6)
	time.Sleep(speedBaselineDuration) // Compactions follow the load.
	ctx, stopTraffic := context.WithCancel(t.Context())
	var streams sync.WaitGroup
	defer streams.Wait()
	defer stopTraffic()
	var phases phaseLog
	for kind, rate := range map[string]float64{"read": 5000, "write": 750} {
		streams.Go(func() {
			result, err := workload.Stream{
				Store: c.client, Model: resident, Seed: uint64(rate), Rate: rate, IsWrite: kind == "write", GetPhase: phases.getPhase,
			}.Run(ctx)
			if err != nil || result.FirstError != "" {
				t.Errorf("the %ss ended with %v and %+v", kind, err, result)
				return
			}
			for phase, latencies := range result.Phases {
				t.Logf("%s p99, %s: %v", kind, phase, latencies.GetQuantile(0.99))
			}
		})
	}
	time.Sleep(speedSettlingDuration)
	phases.beginPhase("baseline")
	time.Sleep(speedBaselineDuration)
	copiedBytes, duration := copyData(c, &phases)
	phases.beginPhase("")
	stopTraffic()
	streams.Wait()
	t.Logf("copied %d MB in %v: %.0f MB/s", copiedBytes/1e6, duration.Round(time.Millisecond), float64(copiedBytes)/1e6/duration.Seconds())
	c.requireNoError(resident.TakeViolations())
	c.checkReplicas(large.Partition, c.getPartition(large.Partition).Group)
}
