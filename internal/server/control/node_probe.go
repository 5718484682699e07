package control

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// probeTimeout bounds the wait for a node of a group without a leader.
const probeTimeout = 500 * time.Millisecond

// nodeProbe holds what the nodes of a group without a leader last said about themselves.
type nodeProbe struct {
	// mutex is held during a probe, so that concurrent callers share it.
	mutex   sync.Mutex
	endTime time.Time
	// answers is immutable, and lacks the nodes that did not answer.
	answers map[uint64]*bulkmoverpb.NodeStatus
	// relayed is the immutable result of fetchRelayedStatus, which runs only during an outage.
	relayed *bulkmoverpb.GroupStatus
}

// probeNodes returns the answers by node ID and the relayed status, from a probe that ended at or after minEndTime.
func (s *session) probeNodes(
	target *group, minEndTime time.Time,
) (map[uint64]*bulkmoverpb.NodeStatus, *bulkmoverpb.GroupStatus) {
	probe := &target.probe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if !probe.endTime.Before(minEndTime) {
		return probe.answers, probe.relayed
	}
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	nodes := s.getNodes(target)
	answers := make([]*bulkmoverpb.NodeStatus, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			connection, err := s.Pool.Get(clusterpb.NewPeerAddress(target.id, node.Id, node.Address),
				transport.ClassControl)
			if err == nil {
				answers[index], _ = clustergrpc.NewPeerClient(connection).GetNodeStatus(ctx, &bulkmoverpb.Empty{})
			}
		})
	}
	if probe.relayed = nil; s.getOutages().includes(target.id) {
		probe.relayed = s.fetchRelayedStatus(ctx, target)
	}
	calls.Wait()
	probe.endTime, probe.answers = time.Now(), map[uint64]*bulkmoverpb.NodeStatus{}
	for index, answer := range answers {
		if answer != nil {
			probe.answers[nodes[index].Id] = answer
		}
	}
	// A leader that answers the probe has failed its poll for another reason than the network.
	if probe.answers[probe.relayed.GetLeaderNodeId()] != nil {
		probe.relayed = nil
	}
	return probe.answers, probe.relayed
}
