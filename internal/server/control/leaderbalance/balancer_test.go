package leaderbalance

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// newGroup returns a group that node 1, on the first of hosts, leads.
func newGroup(id uint64, hosts ...string) *bulkmoverpb.GroupStatus {
	group := &bulkmoverpb.GroupStatus{Id: id, LeaderNodeId: 1}
	for index, host := range hosts {
		group.Nodes = append(group.Nodes, &bulkmoverpb.NodeStatus{
			Id: uint64(index + 1), Address: fmt.Sprintf("%s:%d", host, 7001+id), Voter: true, Current: true,
		})
	}
	return group
}

func TestLeaderOffersEvenOutTheHosts(t *testing.T) {
	var groups []*bulkmoverpb.GroupStatus
	for id := range uint64(7) {
		groups = append(groups, newGroup(id, "a", "b", "c"))
	}
	groups[1].Nodes[2].Current = false
	groups[2].Nodes[1].SlowReason = "steal_time"
	isExcluded, offerCount := map[uint64]bool{0: true}, 0
	for offers := selectOffers(groups, isExcluded, nil); len(offers) > 0; offers = selectOffers(groups, isExcluded, nil) {
		groups[offers[0].groupID].LeaderNodeId = offers[0].nodeID
		if offerCount += len(offers); offerCount > 4 {
			t.Fatal("there are more than the 4 necessary handovers")
		}
	}
	var leaderIDs []uint64
	for _, group := range groups {
		leaderIDs = append(leaderIDs, group.LeaderNodeId)
	}
	if expected := "[1 1 3 2 2 3 1]"; fmt.Sprint(leaderIDs) != expected {
		t.Errorf("the leaders are %v; expected %s", leaderIDs, expected)
	}
}

func TestRoundsDoNotGrowWithTheHosts(t *testing.T) {
	// Each set of three hosts has four groups, of which the first refuses every offer.
	var groups []*bulkmoverpb.GroupStatus
	for id := range uint64(1000) {
		groups = append(groups, newGroup(id, fmt.Sprint("a", id/4), fmt.Sprint("b", id/4), fmt.Sprint("c", id/4)))
	}
	balancer := Balancer{
		ListGroups: func() ([]*bulkmoverpb.GroupStatus, map[uint64]bool) { return groups, map[uint64]bool{} },
		OfferLeadership: func(request *bulkmoverpb.TransferLeaderRequest) bool {
			if request.Group%4 != 0 {
				groups[request.Group].LeaderNodeId = request.NodeId
			}
			return request.Group%4 == 0
		},
	}
	cooldownEndTimes := map[uint64]time.Time{}
	for round, expectedCount := range []int{250, 500, 500} {
		balancer.runRound(cooldownEndTimes)
		handoverCount := 0
		for _, group := range groups {
			if group.LeaderNodeId != 1 {
				handoverCount++
			}
		}
		if handoverCount != expectedCount {
			t.Fatalf("%d groups have changed their leader after round %d; expected %d", handoverCount, round, expectedCount)
		}
	}
}
