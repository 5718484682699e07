package control

import (
	"context"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const (
	// leaderBalanceInterval separates the handovers that spread the leaders.
	leaderBalanceInterval = 5 * time.Second
	// leaderOfferCooldown is how long a group is left alone after an offer. It bounds the handovers if the group
	// takes its leadership back because the host proves slower. A refusal costs nothing, so its cooldown only has to
	// give the other groups their turn.
	leaderOfferCooldown, leaderRefusalCooldown = 10 * time.Minute, time.Minute
	// leaderOfferTimeout includes the warming of the successor.
	leaderOfferTimeout = 30 * time.Second
)

// balanceLeaders spreads the data groups' leaders over the hosts, one handover at a time. A leader serves all of its
// group's reads, and a rolling restart leaves the leaders on the hosts that restarted first.
func (s *session) balanceLeaders() {
	cooldownEndTimes := map[uint64]time.Time{}
	for notify.Sleep(s.ctx, leaderBalanceInterval) == nil {
		maps.DeleteFunc(cooldownEndTimes, func(_ uint64, endTime time.Time) bool { return time.Now().After(endTime) })
		groups, isExcluded := s.listLeaderPlacement()
		for id := range cooldownEndTimes {
			isExcluded[id] = true
		}
		for offer := selectLeaderOffer(groups, isExcluded); offer != nil; offer = selectLeaderOffer(groups,
			isExcluded) {
			if err := s.offerLeadership(offer); !isRejected(err) {
				cooldownEndTimes[offer.Group] = time.Now().Add(leaderOfferCooldown)
				break
			}
			cooldownEndTimes[offer.Group], isExcluded[offer.Group] = time.Now().Add(leaderRefusalCooldown), true
		}
	}
}

// listLeaderPlacement returns the status of each data group that has a leader, and the groups that take part in a move.
func (s *session) listLeaderPlacement() (groups []*bulkmoverpb.GroupStatus, isMoving map[uint64]bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		if poll := s.groups[id].getLatestPoll(); poll.isAnswered && id != controlGroupID {
			groups = append(groups, poll.status)
		}
	}
	isMoving = map[uint64]bool{}
	for _, id := range s.openMoveIDs {
		if record := s.moves[id]; ownership.IsRunning(record) {
			isMoving[record.Move.SourceGroup], isMoving[record.Move.DestinationGroup] = true, true
		}
	}
	return groups, isMoving
}

func (s *session) offerLeadership(offer *bulkmoverpb.TransferLeaderRequest) error {
	target, err := s.getGroup(offer.Group)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, leaderOfferTimeout)
	defer cancel()
	_, err = target.leader.OfferLeadership(ctx, offer)
	return err
}

// selectLeaderOffer returns the handover between the two hosts whose leader counts differ most, or nil. They must
// differ by 2, so that no handover undoes another. A group with a member that is not current is left alone.
func selectLeaderOffer(
	groups []*bulkmoverpb.GroupStatus, isExcluded map[uint64]bool,
) (offer *bulkmoverpb.TransferLeaderRequest) {
	leaderHosts, leaderCounts := map[uint64]string{}, map[string]int{}
	for _, group := range groups {
		for _, node := range group.Nodes {
			if node.Id == group.LeaderNodeId {
				leaderHosts[group.Id] = getHost(node)
				leaderCounts[getHost(node)]++
			}
		}
	}
	largestDifference := 1
	for _, group := range groups {
		isDegraded := slices.ContainsFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool {
			return !node.Voter || !node.Current
		})
		if isExcluded[group.Id] || isDegraded {
			continue
		}
		for _, node := range group.Nodes {
			difference := leaderCounts[leaderHosts[group.Id]] - leaderCounts[getHost(node)]
			if difference > largestDifference && node.SlowReason == "" {
				offer, largestDifference =
					&bulkmoverpb.TransferLeaderRequest{Group: group.Id, NodeId: node.Id}, difference
			}
		}
	}
	return offer
}

func getHost(node *bulkmoverpb.NodeStatus) string {
	host, _, _ := net.SplitHostPort(node.Address)
	return host
}
