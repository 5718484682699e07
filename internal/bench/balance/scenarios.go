package balance

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// spotFactor is the rate of a hot spot as a multiple of a group's.
	spotFactor = 3
	// spotPartition has the hot key or the appends, which spotSenderCount goroutines send.
	spotPartition, spotSenderCount = "spot", 32
)

// startChange sets report.NecessaryBytes. Any goroutine that it adds to traffic ends with ctx.
func (r *run) startChange(ctx context.Context, traffic *errgroup.Group) error {
	switch r.Scenario {
	case Hot:
		r.heatGroup()
	case Grow:
		return r.addGroups(ctx)
	case Jump:
		traffic.Go(func() error { return r.moveHotSpot(ctx) })
	default:
		return r.startSpotTraffic(ctx, traffic)
	}
	return nil
}

func (r *run) heatGroup() {
	heated := r.partitions[:r.PartitionCount]
	if r.PermitsSplits {
		heated = heated[:1]
	}
	groupRate := hotFactor * r.GroupRate * float64(r.GroupCount-1) / float64(r.GroupCount-hotFactor)
	earlierRate, heatedBytes := 0.0, 0.0
	for _, each := range heated {
		earlierRate, heatedBytes = earlierRate+each.rate, heatedBytes+each.bytes
	}
	laterRate := earlierRate + groupRate - r.GroupRate
	for _, each := range heated {
		each.setFactor(laterRate / earlierRate)
	}
	// The group sheds what it has above the mean, in bytes of the average heat.
	r.report.NecessaryBytes = uint64(heatedBytes * groupRate * (1 - 1.0/hotFactor) / laterRate)
}

func (r *run) addGroups(ctx context.Context) error {
	addedCount := max(1, r.GroupCount/4)
	for range addedCount {
		id, err := r.cluster.StartGroup()
		if err != nil {
			return err
		}
		request := &bulkmoverpb.AddGroupRequest{Id: id}
		for _, node := range r.cluster.GetNodes() {
			if node.Group == id {
				request.Nodes = append(request.Nodes, &bulkmoverpb.NodeAddress{Id: node.ID, Address: node.Address})
			}
		}
		if _, err := r.client.Admin().AddGroup(ctx, request); err != nil {
			return fmt.Errorf("add group %d: %w", id, err)
		}
	}
	r.report.NecessaryBytes = r.GroupBytes * uint64(r.GroupCount*addedCount) / uint64(r.GroupCount+addedCount)
	return nil
}

// killControlLeader starts the node again at once.
func (r *run) killControlLeader(status *bulkmoverpb.ClusterStatus) error {
	id := status.Groups[0].LeaderNodeId
	r.printf("Killing node %d, the control leader, with %d open moves", id, len(status.Moves))
	if err := r.cluster.KillNode(id); err != nil {
		return err
	}
	return r.cluster.StartNode(id)
}

func (r *run) moveHotSpot(ctx context.Context) error {
	for index := 0; ; index = (index + 1 + r.random.IntN(len(r.partitions)-1)) % len(r.partitions) {
		hot := r.partitions[index]
		hot.setFactor(1 + spotFactor*r.GroupRate/hot.rate)
		if notify.Sleep(ctx, r.Window/2) != nil {
			return nil
		}
		hot.setFactor(1)
	}
}

func (r *run) startSpotTraffic(ctx context.Context, traffic *errgroup.Group) error {
	hotKey, value := []byte("hot"), bytes.Repeat([]byte("v"), 100)
	if _, err := r.client.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: spotPartition, Group: 1}); err != nil {
		return err
	}
	if err := r.permitSplits(ctx, spotPartition); err != nil {
		return err
	}
	if err := r.client.Put(ctx, spotPartition, hotKey, value); err != nil {
		return err
	}
	var keyCount atomic.Uint64
	sendRequest := func() error {
		if r.Scenario == Append {
			return r.client.Put(ctx, spotPartition, fmt.Appendf(nil, "log/%012d", keyCount.Add(1)), value)
		}
		actual, _, err := r.client.Get(ctx, spotPartition, hotKey)
		if err == nil && !bytes.Equal(actual, value) {
			return fmt.Errorf("the hot key has the value %q; expected %q", actual, value)
		}
		return err
	}
	limiter := rate.NewLimiter(rate.Limit(spotFactor*r.GroupRate), spotSenderCount)
	for range spotSenderCount {
		traffic.Go(func() error {
			for limiter.Wait(ctx) == nil {
				if err := sendRequest(); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return nil
}

// sample has a value for each data group, in order of ID.
type sample struct {
	time         time.Time
	rates, sizes []float64
}

// watchCluster returns when the balancer's work has ended. It then samples the cluster for another finalDuration.
func (r *run) watchCluster(ctx context.Context, changeStart time.Time) (end time.Time, err error) {
	needsKill := r.Scenario == Grow
	for end.IsZero() || time.Since(end) < finalDuration+2*bulkmoverpb.LoadInterval {
		if err := notify.Sleep(ctx, time.Second); err != nil {
			return end, err
		}
		status, err := r.client.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
		if err != nil {
			return end, err
		}
		added := sample{time: time.Now()}
		for _, group := range status.Groups[1:] {
			added.rates = append(added.rates, group.Load.GetReadsPerSecond()+group.Load.GetWritesPerSecond())
			added.sizes = append(added.sizes, float64(group.LogicalBytes))
		}
		// A group that has answered too late has no figures.
		if !slices.ContainsFunc(status.Groups[1:], func(group *bulkmoverpb.GroupStatus) bool { return group.LeaderNodeId == 0 }) {
			r.samples = append(r.samples, added)
		}
		balancer, err := r.client.Admin().GetBalancerStatus(ctx, &bulkmoverpb.Empty{})
		if err != nil {
			return end, err
		}
		r.report.IsBalanced, r.report.Notes = balancer.IsBalanced, balancer.Notes
		hasMoved := balancer.MovedBytesLastDay > 0
		switch awaitsBalance := r.Scenario == Hot || r.Scenario == Grow; {
		case needsKill && hasMoved && status.Groups[0].LeaderNodeId != 0:
			if needsKill, err = false, r.killControlLeader(status); err != nil {
				return end, err
			}
		case end.IsZero() && (awaitsBalance && hasMoved && balancer.IsBalanced || time.Since(changeStart) > r.Duration):
			end = time.Now()
			r.printf("Measuring the final load")
		}
	}
	return end, nil
}
