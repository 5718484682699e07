// Package leaderbalance spreads the data groups' leaders over the hosts. A leader serves most of its group's reads, and
// a rolling restart leaves the leaders on the hosts that restarted first.
package leaderbalance

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// roundInterval separates the handovers of one host.
	roundInterval = 5 * time.Second
	// offerCooldown is how long a group is left alone after an offer. It bounds the handovers if the group
	// takes its leadership back because the host proves slower. A refusal costs nothing, so its cooldown only has to
	// give the other groups their turn.
	offerCooldown, refusalCooldown = 10 * time.Minute, time.Minute
)

// Balancer works in rounds, in each of which a host takes part in at most one handover.
type Balancer struct {
	// ListGroups returns the status of each data group that has a leader, and a new set of those that must keep it.
	ListGroups func() (groups []*bulkmoverpb.GroupStatus, isExcluded map[uint64]bool)
	// OfferLeadership returns true if the group has refused request for good. It is called concurrently.
	OfferLeadership func(request *bulkmoverpb.TransferLeaderRequest) (isRejected bool)
}

// Run returns once ctx has ended.
func (b Balancer) Run(ctx context.Context) {
	cooldownEndTimes := map[uint64]time.Time{}
	for notify.Sleep(ctx, roundInterval) == nil {
		b.runRound(cooldownEndTimes)
	}
}

func (b Balancer) runRound(cooldownEndTimes map[uint64]time.Time) {
	maps.DeleteFunc(cooldownEndTimes, func(_ uint64, endTime time.Time) bool { return time.Now().After(endTime) })
	groups, isExcluded := b.ListGroups()
	for id := range cooldownEndTimes {
		isExcluded[id] = true
	}
	isHostBusy := map[string]bool{}
	for offers := selectOffers(groups, isExcluded, isHostBusy); len(offers) > 0; offers = selectOffers(groups, isExcluded, isHostBusy) {
		isRejected := make([]bool, len(offers))
		var calls sync.WaitGroup
		for index, offer := range offers {
			calls.Go(func() {
				isRejected[index] = b.OfferLeadership(&bulkmoverpb.TransferLeaderRequest{Group: offer.groupID, NodeId: offer.nodeID})
			})
		}
		calls.Wait()
		for index, offer := range offers {
			cooldown := refusalCooldown
			if !isRejected[index] {
				cooldown, isHostBusy[offer.leaderHost], isHostBusy[offer.successorHost] = offerCooldown, true, true
			}
			cooldownEndTimes[offer.groupID], isExcluded[offer.groupID] = time.Now().Add(cooldown), true
		}
	}
}

// handover makes node nodeID the leader of group groupID.
type handover struct {
	groupID, nodeID           uint64
	leaderHost, successorHost string
}

// selectOffers returns handovers that share no host, from the largest difference of the hosts' leader counts. That must be
// at least 2, so that no handover undoes another. A group with a member that is not current is left alone.
func selectOffers(groups []*bulkmoverpb.GroupStatus, isExcluded map[uint64]bool, isHostBusy map[string]bool) (offers []handover) {
	leaderHosts, leaderCounts := map[uint64]string{}, map[string]int{}
	for _, group := range groups {
		for _, node := range group.Nodes {
			if node.Id == group.LeaderNodeId {
				leaderHosts[group.Id] = getHost(node)
				leaderCounts[getHost(node)]++
			}
		}
	}
	getDifference := func(offer handover) int { return leaderCounts[offer.leaderHost] - leaderCounts[offer.successorHost] }
	var candidates []handover
	for _, group := range groups {
		isDegraded := slices.ContainsFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool { return !node.Voter || !node.Current })
		for _, node := range group.Nodes {
			candidate := handover{group.Id, node.Id, leaderHosts[group.Id], getHost(node)}
			if !isExcluded[group.Id] && !isDegraded && getDifference(candidate) >= 2 && node.SlowReason == "" {
				candidates = append(candidates, candidate)
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b handover) int { return cmp.Compare(getDifference(b), getDifference(a)) })
	isHostTaken := map[string]bool{}
	maps.Copy(isHostTaken, isHostBusy)
	for _, candidate := range candidates {
		if !isHostTaken[candidate.leaderHost] && !isHostTaken[candidate.successorHost] {
			offers, isHostTaken[candidate.leaderHost], isHostTaken[candidate.successorHost] = append(offers, candidate), true, true
		}
	}
	return offers
}

func getHost(node *bulkmoverpb.NodeStatus) string {
	host, _, _ := net.SplitHostPort(node.Address)
	return host
}
