package benchmark

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// FaultKind names what a run does to its KillTarget. The empty kind is FaultKill.
type FaultKind string

// FaultKill ends the node's process, and starts it again.
const FaultKill FaultKind = "kill"

// pausePeriod is the period in which a node loses a share of its CPU time, as under a cgroup's default quota period.
const pausePeriod = 100 * time.Millisecond

// faultFunc applies a fault to a node of a local cluster, and ends it once ctx has ended.
type faultFunc func(ctx context.Context, cluster *localcluster.Cluster, nodeID uint64) error

// localFaults has every FaultKind. The slow ones are a tenth of the reference profile.
var localFaults = map[FaultKind]faultFunc{
	FaultKill: newProcessFault((*localcluster.Cluster).KillNode, (*localcluster.Cluster).StartNode),
	"pause":   newProcessFault((*localcluster.Cluster).PauseNode, (*localcluster.Cluster).ResumeNode),
	"isolate": isolateNode,

	"hung-disk": newInjectedFault(faultinject.Faults{SyncDelay: time.Hour, ReadDelay: time.Hour}),
	"slow-disk": newInjectedFault(faultinject.Faults{SyncDelay: 10 * time.Millisecond, DiskBytesPerSecond: 25 << 20}),
	"slow-link": newInjectedFault(faultinject.Faults{
		NetworkDelay: 18 * time.Millisecond, NetworkBytesPerSecond: 250e6 / 8,
	}),
	"slow-cpu":   newCPUFault(pausePeriod * 9 / 10),
	"stolen-cpu": newCPUFault(pausePeriod / 5),
}

// FormatFaultKinds returns the names of all kinds.
func FormatFaultKinds() string {
	var names []string
	for _, kind := range slices.Sorted(maps.Keys(localFaults)) {
		names = append(names, string(kind))
	}
	return strings.Join(names, ", ")
}

func newProcessFault(begin, end func(*localcluster.Cluster, uint64) error) faultFunc {
	return func(ctx context.Context, cluster *localcluster.Cluster, nodeID uint64) error {
		if err := begin(cluster, nodeID); err != nil {
			return err
		}
		<-ctx.Done()
		return end(cluster, nodeID)
	}
}

func newInjectedFault(faults faultinject.Faults) faultFunc {
	return newProcessFault(
		func(cluster *localcluster.Cluster, nodeID uint64) error { return cluster.SetFaults(nodeID, faults) },
		func(cluster *localcluster.Cluster, nodeID uint64) error {
			return cluster.SetFaults(nodeID, faultinject.Faults{})
		})
}

func isolateNode(ctx context.Context, cluster *localcluster.Cluster, nodeID uint64) error {
	var nodeIDs []uint64
	for _, node := range cluster.GetNodes() {
		nodeIDs = append(nodeIDs, node.ID)
	}
	faults := faultinject.Faults{BlockInbound: nodeIDs, BlockOutbound: nodeIDs, BlockClients: true}
	return newInjectedFault(faults)(ctx, cluster, nodeID)
}

// newCPUFault pauses the node for pauseDuration in each pausePeriod.
func newCPUFault(pauseDuration time.Duration) faultFunc {
	return func(ctx context.Context, cluster *localcluster.Cluster, nodeID uint64) error {
		for ctx.Err() == nil {
			if err := cluster.PauseNode(nodeID); err != nil {
				return err
			}
			time.Sleep(pauseDuration)
			if err := cluster.ResumeNode(nodeID); err != nil {
				return err
			}
			time.Sleep(pausePeriod - pauseDuration)
		}
		return nil
	}
}

// runFaultCommand has the operator's command begin the fault, and end it once ctx has ended.
func (r *run) runFaultCommand(ctx context.Context, nodeID uint64) error {
	runStep := func(step string) error {
		// The fault must be ended even if the benchmark is interrupted.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), adminTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, r.FaultCommand, step, string(r.getFaultKind()), fmt.Sprint(nodeID))
		output, err := command.CombinedOutput()
		if err != nil {
			return fmt.Errorf("run %s %s for node %d: %w; its output is %q", r.FaultCommand, step, nodeID, err, output)
		}
		return nil
	}
	err := runStep("begin")
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, runStep("end"))
}

// performFault applies the configured fault for RestartAfter, and waits until its node is current again.
func (r *run) performFault(ctx context.Context) error {
	result := &KillResult{Kind: r.getFaultKind()}
	if err := retryUntilSuccess(ctx, adminTimeout, func(ctx context.Context) (err error) {
		result.Group, result.NodeID, err = r.findKillTarget(ctx)
		return err
	}); err != nil {
		return err
	}
	r.killedNodeID.Store(result.NodeID)
	r.printf("Applying the fault %s to node %d (%s)", result.Kind, result.NodeID, r.Kill)
	result.KilledAtSeconds = time.Since(r.moveStart).Seconds()
	faultContext, cancel := context.WithTimeout(ctx, r.RestartAfter)
	defer cancel()
	var err error
	if r.FaultCommand != "" {
		err = r.runFaultCommand(faultContext, result.NodeID)
	} else {
		err = localFaults[result.Kind](faultContext, r.local, result.NodeID)
	}
	if err != nil {
		return err
	}
	result.RestartedAtSeconds = time.Since(r.moveStart).Seconds()
	r.printf("Ended the fault of node %d", result.NodeID)
	if err := r.waitUntilCurrent(ctx); err != nil {
		return err
	}
	result.CurrentAtSeconds = time.Since(r.moveStart).Seconds()
	r.printf("Node %d is current", result.NodeID)
	r.result.Kill = result
	return nil
}

func (r *run) findKillTarget(ctx context.Context) (groupID, nodeID uint64, _ error) {
	groups, err := r.getGroups(ctx)
	if err != nil {
		return 0, 0, err
	}
	groupID = r.result.Moves[0].DestinationGroup
	if r.Kill == KillSourceLeader || r.Kill == KillSourceFollower {
		groupID = r.result.Moves[0].SourceGroup
	}
	leaderID := groups[groupID].LeaderNodeId
	for _, node := range groups[groupID].Nodes {
		if leaderID != 0 && (node.Id == leaderID) == (r.Kill == KillSourceLeader || r.Kill == KillDestinationLeader) {
			return groupID, node.Id, nil
		}
	}
	return 0, 0, fmt.Errorf("group %d has no %s", groupID, r.Kill)
}
