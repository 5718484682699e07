package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// readHeartbeats selects which heartbeats of ReadIndex rounds are sent. raft emits one for each follower and round,
// but a round needs the answers of only a quorum, and an answer also confirms all earlier rounds. So overlapping rounds
// take turns among the followers. To raft an unsent heartbeat is a lost one, so no answer depends on this selection.
//
// Invariant: every follower has been sent a heartbeat of the oldest unconfirmed round or a later one. A slow or dead
// follower therefore delays a read by at most one round trip to the others. See journal/foreground-cost.md.
type readHeartbeats struct {
	// startedRound numbers the latest round of this replica, and handledRound the latest that selectMessages has seen.
	startedRound, handledRound uint64
	// followers is keyed by replica ID. It is empty while no round is unconfirmed.
	followers map[uint64]*followerHeartbeats
	// hasNewMessage is true between holdMessage and selectMessages.
	hasNewMessage bool
}

type followerHeartbeats struct {
	// unsent is nil or the latest heartbeat, which supersedes the earlier ones.
	unsent    *raftpb.Message
	sentRound uint64
}

func (h *readHeartbeats) holdMessage(heartbeat *raftpb.Message) {
	follower := h.followers[heartbeat.GetTo()]
	if follower == nil {
		follower = &followerHeartbeats{}
		h.followers[heartbeat.GetTo()] = follower
	}
	follower.unsent, h.hasNewMessage = heartbeat, true
}

// selectMessages passes to send the heartbeats that are due after a raft.Ready. oldestRound is the oldest unconfirmed
// round, or 0 if there is none. listVoters returns the replica IDs of the other voters.
func (h *readHeartbeats) selectMessages(oldestRound uint64, listVoters func() []uint64, send func(*raftpb.Message)) {
	sendTo := func(follower *followerHeartbeats) {
		if follower.unsent != nil {
			send(follower.unsent)
			follower.unsent, follower.sentRound = nil, h.startedRound
		}
	}
	hasNewRound := h.hasNewMessage && h.startedRound > h.handledRound && oldestRound != 0
	// A heartbeat without a new round comes from a tick or from a follower's read.
	isBroadcast := h.hasNewMessage && !hasNewRound
	for _, follower := range h.followers {
		if isBroadcast || follower.sentRound < oldestRound {
			sendTo(follower)
		}
	}
	if hasNewRound {
		voterIDs := listVoters()
		// The leader is the remaining member of the quorum.
		missingCount := (len(voterIDs) + 1) / 2
		var candidates []*followerHeartbeats
		for _, id := range voterIDs {
			if voter := h.followers[id]; voter != nil && voter.unsent != nil {
				candidates = append(candidates, voter)
			} else {
				missingCount--
			}
		}
		slices.SortFunc(candidates, func(a, b *followerHeartbeats) int { return cmp.Compare(a.sentRound, b.sentRound) })
		for _, voter := range candidates[:max(missingCount, 0)] {
			sendTo(voter)
		}
	}
	h.handledRound, h.hasNewMessage = h.startedRound, false
	if oldestRound == 0 {
		clear(h.followers)
	}
}

// sendReadHeartbeats sends the heartbeats that unconfirmed reads need. Call it after each raft.Ready.
func (l *loop) sendReadHeartbeats() {
	var oldestRound uint64
	if index := slices.IndexFunc(l.readBatches, func(batch *readBatch) bool { return batch.index == 0 }); index >= 0 {
		oldestRound = l.readBatches[index].round
	}
	l.flow.readHeartbeats.selectMessages(oldestRound, l.listOtherVoters, l.sendMessage)
}

func (l *loop) listOtherVoters() (replicaIDs []uint64) {
	l.raw.WithProgress(func(id uint64, kind raft.ProgressType, _ tracker.Progress) {
		if id != l.replicaID && kind == raft.ProgressTypePeer {
			replicaIDs = append(replicaIDs, id)
		}
	})
	return replicaIDs
}
