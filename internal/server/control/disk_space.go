package control

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/diskspace"
)

// reservationReportDelay is the time allowed for a destination's reservation to reach its
// leader's report of each node's available disk space.
const reservationReportDelay = time.Second

// checkDiskSpace sets move.AvailableDiskBytes from poll, a poll of the destination, and refuses a move
// that needs more. It requires mutex.
func (s *session) checkDiskSpace(move *bulkmoverpb.Move, poll groupPoll) error {
	space, isKnown := s.buildLedger(move.DestinationGroup, poll).GetSpace(move.DestinationGroup)
	if !poll.isAnswered || !isKnown {
		return bulkmoverpb.NewUnavailable("group %d is unavailable: no leader reported its disk space",
			move.DestinationGroup)
	}
	move.AvailableDiskBytes = space.AvailableBytes
	if move.RequiredDiskBytes > space.AvailableBytes {
		return bulkmoverpb.NewInvalid("partition %q does not fit in group %d: it needs %s of disk space on each node, "+
			"and node %d has %s available after %s for other moves to its file system",
			move.Partition, move.DestinationGroup, humanize.Bytes(move.RequiredDiskBytes), space.NodeID,
			humanize.Bytes(space.AvailableBytes), humanize.Bytes(space.ReservedBytes))
	}
	return nil
}

// buildLedger accounts for every open move, since its destination may share a file system with the group that
// answered poll. It requires mutex.
func (s *session) buildLedger(groupID uint64, poll groupPoll) *diskspace.Ledger {
	polls, statuses := map[uint64]groupPoll{groupID: poll}, []*bulkmoverpb.GroupStatus{poll.status}
	for _, id := range s.openMoveIDs {
		destination := s.groups[s.moves[id].Move.DestinationGroup]
		if _, isListed := polls[destination.id]; !isListed {
			polls[destination.id] = destination.getLatestPoll()
			statuses = append(statuses, polls[destination.id].status)
		}
	}
	ledger := diskspace.NewLedger(statuses)
	for _, id := range s.openMoveIDs {
		if open := s.moves[id].Move; !s.trackers[id].isReservationIn(polls[open.DestinationGroup]) {
			ledger.Reserve(open.DestinationGroup, open.RequiredDiskBytes)
		}
	}
	return ledger
}

// isReservationIn reports whether the disk space in poll already excludes the move's reservation. t is
// nil for a queued move.
func (t *moveTracker) isReservationIn(poll groupPoll) bool {
	return t != nil && poll.isAnswered && !t.reservationTime.IsZero() &&
		poll.startTime.Sub(t.reservationTime) > reservationReportDelay
}
