package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// redirectLookups makes the nodes of g refuse lookups with the route of control, as data nodes do.
func (g *mockGroup) redirectLookups(control *mockGroup) {
	redirect := refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, &bulkmoverpb.Route{Addresses: control.getAddresses()})
	for _, member := range g.nodes {
		handler := *member.handler.Load()
		member.setHandler(func(ctx context.Context, request any) (proto.Message, error) {
			if _, isLookup := request.(*bulkmoverpb.LookupRequest); isLookup {
				return redirect(ctx, request)
			}
			return handler(ctx, request)
		})
	}
}

func TestCallLeavesAnAddressThatAnotherGroupReuses(t *testing.T) {
	for _, reason := range []bulkmoverpb.Refusal_Reason{
		bulkmoverpb.Refusal_REASON_NOT_LEADER, bulkmoverpb.Refusal_REASON_MOVED,
	} {
		runSimulatedSubtest(t, reason.String(), func(t *testing.T) {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t)
			cluster.source.nodes[0].setHandler(refuseWith(reason, cluster.destination.getRoute(0, 0)))
			cluster.destination.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil))
			cluster.source.nodes[0] = startMockNode(t, nil)
			cluster.source.setLeader(1, respondWith(nil))
			cluster.control.setLeader(0, respondWith(cluster.source.getRoute(1, 1)))
			requireSuccess(t, putTestKey(t, c))
			requireCallCount(t, cluster.destination, "Put", 0)
		})
	}
}

func TestDiscoveryIgnoresFollowersOfOtherGroups(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.control.stopNodes()
		cluster.destination.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil))
		cluster.source.setLeader(0, func(context.Context, any) (proto.Message, error) {
			time.Sleep(checkInterval) // A leader's read takes longer than a follower's refusal.
			return nil, nil
		})
		cluster.source.redirectLookups(cluster.control)
		cluster.destination.redirectLookups(cluster.control)
		c := newTestClient(t, append(cluster.destination.getAddresses(), cluster.source.nodes[0].address))
		requireSuccess(t, putTestKey(t, c))
		requireCallCount(t, cluster.destination, "GetWritePosition", 0)
	})
}

func TestRedirectOfRecreatedPartitionIsFollowedWithoutControlGroup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.control.setLeader(0, respondWith(cluster.source.getRoute(0, 5)))
		c := cluster.newWarmClient(t)
		cluster.control.stopNodes()
		cluster.source.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.destination.getRoute(0, 2)))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestClientFindsReplacedControlGroupThroughDataNodes(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		running := cluster.newWarmClient(t)
		cluster.control.stopNodes()
		cluster.source.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil))
		cluster.source.redirectLookups(cluster.control)
		leader := &mockGroup{nodes: slices.Clone(cluster.source.nodes[:1])}
		leader.redirectLookups(startMockGroup(t, 0, respondWith(cluster.destination.getRoute(0, 1))))
		for _, c := range []*Client{running, newTestClient(t, []string{cluster.source.nodes[1].address})} {
			requireSuccess(t, c.Put(newTestContext(t), "unseen", testKey, nil))
		}
		directory := bulkmoverpb.NewDirectoryClient(newTestClient(t, []string{cluster.source.nodes[1].address}))
		_, err := directory.Lookup(newTestContext(t), &bulkmoverpb.LookupRequest{Partition: "unseen"})
		requireSuccess(t, err)
	})
}

func TestStalledCallLeavesSilentFormerOwner(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setHandler(blockUntilCancelled)
		cluster.control.setLeader(0, respondWith(cluster.destination.getRoute(0, 2)))
		_, _, err := c.Get(newTestContext(t), testPartition, testKey)
		requireSuccess(t, err)
	})
}
