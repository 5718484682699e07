package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// leaderOfferTimeout includes the warming of the successor.
const leaderOfferTimeout = 30 * time.Second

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

// offerLeadership reports whether the group has refused offer for good.
func (s *session) offerLeadership(offer *bulkmoverpb.TransferLeaderRequest) bool {
	target, err := s.getGroup(offer.Group)
	if err == nil {
		ctx, cancel := context.WithTimeout(s.ctx, leaderOfferTimeout)
		defer cancel()
		_, err = target.leader.OfferLeadership(ctx, offer)
	}
	return isRejected(err)
}
