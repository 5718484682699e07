package simulation

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// An election timeout is drawn from electionTimeout to twice that.
const (
	electionTimeout = 300 * time.Millisecond
	logSyncDuration = 400 * time.Microsecond
	// maxUnacknowledgedDuration stands for flow control: a silent follower then gets only heartbeats.
	maxUnacknowledgedDuration = time.Second
)

var errNotLeader = bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, nil, "this node is not the leader")

// entry is a log entry. command is nil in a leader's first one.
type entry struct {
	term    uint64
	command *clusterpb.Command
}

type snapshot struct {
	index, term uint64
	data        []byte
}

// raftState is the volatile part of an abstract Raft: an election is one atomic step with PreVote and
// CheckQuorum, and each append message carries the leader's whole log.
type raftState struct {
	// leader is nil while the node knows none.
	leader                          *node
	lastContactAt, electionDeadline time.Duration
	// electedAt and followers, which is by replica ID, are the leader's.
	electedAt              time.Duration
	followers              map[uint64]followerProgress
	isReplicationScheduled bool
	proposals              map[*entry]responder
}

type followerProgress struct {
	matchIndex     uint64
	acknowledgedAt time.Duration
}

func (s *simulation) newSnapshot(current *catalog.Catalog, index, term uint64) snapshot {
	data, err := current.Encode()
	if err != nil {
		s.failf("encode the catalog at index %d: %v", index, err)
	}
	return snapshot{index, term, data}
}

func (n *node) isLeader() bool { return n.process != nil && n.leader == n }

func (n *node) getLastIndex() uint64 { return n.snapshot.index + uint64(len(n.log)) }

func (n *node) getEntry(index uint64) *entry { return n.log[index-n.snapshot.index-1] }

// getTerm requires an index from the snapshot's to the last.
func (n *node) getTerm(index uint64) uint64 {
	if index == n.snapshot.index {
		return n.snapshot.term
	}
	return n.getEntry(index).term
}

// findReplica returns the node of member, or nil if it no longer has that replica's disk.
func (g *group) findReplica(member *clusterpb.Member) *node {
	if n := g.nodes[member.NodeId-g.nodes[0].id]; n.replicaID == member.ReplicaId {
		return n
	}
	return nil
}

// hasQuorum reports whether isCounted holds for a majority of the voters in the node's catalog.
func (n *node) hasQuorum(isCounted func(*node) bool) bool {
	return catalog.HasMajority(n.members, func(member *clusterpb.Member) bool {
		voter := n.group.findReplica(member)
		return voter != nil && isCounted(voter)
	})
}

func (n *node) resetElectionTimer() {
	n.lastContactAt, n.electionDeadline = n.now, n.now+n.drawDuration(electionTimeout, 2*electionTimeout)
}

func (n *node) tickRaft() {
	if n.isLeader() {
		n.replicateLog()
	}
	if n.now < n.electionDeadline {
		return
	}
	previousCheckAt := n.lastContactAt
	n.resetElectionTimer()
	if !n.isLeader() {
		n.followLeader(n.term, nil)
		n.runElection(false)
	} else if !n.hasQuorum(func(voter *node) bool {
		return voter == n || n.followers[voter.replicaID].acknowledgedAt >= previousCheckAt
	}) {
		n.followLeader(n.term, nil)
	}
}

// runElection makes the node the leader if a majority grants its vote. The voters of a leadership
// transfer ignore the lease of their leader.
func (n *node) runElection(isTransfer bool) {
	if self := catalog.FindMember(n.members, n.id); !self.GetVoter() || self.ReplicaId != n.replicaID {
		return
	}
	lastIndex, term := n.getLastIndex(), n.term
	var voters []*node
	for _, peer := range n.group.nodes {
		if !n.canReach(peer) {
			continue
		}
		hasLease := peer.isLeader() || peer.leader != nil && n.now-peer.lastContactAt < electionTimeout
		termDifference := int64(n.getTerm(lastIndex) - peer.getTerm(peer.getLastIndex()))
		if (isTransfer || !hasLease) &&
			(termDifference > 0 || termDifference == 0 && lastIndex >= peer.getLastIndex()) {
			voters, term = append(voters, peer), max(term, peer.term)
		}
	}
	if !n.hasQuorum(func(voter *node) bool { return slices.Contains(voters, voter) }) {
		return
	}
	for _, voter := range voters {
		voter.followLeader(term+1, nil)
		voter.resetElectionTimer()
	}
	n.countEvent("leader elected", n)
	n.electedAt, n.followers = n.now, map[uint64]followerProgress{}
	n.followLeader(n.term, n)
	n.appendEntry(nil)
}

func (n *node) followLeader(term uint64, leader *node) {
	previous := n.leader
	if n.term, n.leader = term, leader; leader != previous {
		n.superviseMachines()
		n.notifyWaiters()
	}
}

// proposeCommand responds once the catalog has applied command; for a write, once the store has.
func (n *node) proposeCommand(command *clusterpb.Command, respond responder) {
	if !n.isLeader() {
		respond(nil, errNotLeader)
		return
	}
	n.proposals[n.appendEntry(command)] = respond
	if n.onAppend != nil {
		n.onAppend(n.group, command)
	}
}

func (n *node) appendEntry(command *clusterpb.Command) *entry {
	appended := &entry{n.term, command}
	n.log = append(n.log, appended)
	n.scheduleReplication()
	return appended
}

func (n *node) scheduleReplication() {
	if !n.isReplicationScheduled {
		n.isReplicationScheduled = true
		n.runAfter(logSyncDuration, func() {
			n.isReplicationScheduled = false
			if n.isLeader() {
				n.replicateLog()
			}
		})
	}
}

func (n *node) replicateLog() {
	sender := n.process
	for _, member := range n.members {
		follower := n.group.findReplica(member)
		if follower == nil || follower == n {
			continue
		}
		sent := n.disk
		if n.now-max(n.followers[member.ReplicaId].acknowledgedAt, n.electedAt) > maxUnacknowledgedDuration {
			sent = disk{term: n.term}
		}
		n.sendMessage(n, follower, func() {
			if follower.replicaID != member.ReplicaId {
				return
			}
			if sent.term >= follower.term {
				follower.acceptLog(n, &sent)
			}
			term := follower.term
			n.sendMessage(follower, n, func() {
				if n.process == sender {
					n.acceptAcknowledgement(member.ReplicaId, term, &sent)
				}
			}, func() {})
		}, func() {})
	}
}

func (n *node) acceptLog(leader *node, sent *disk) {
	n.followLeader(sent.term, leader)
	n.resetElectionTimer()
	base := sent.snapshot
	if base.index > n.commitIndex && (base.index > n.getLastIndex() || n.getTerm(base.index) != base.term) {
		n.countEvent("snapshot installed", n)
		// A leader sends its present catalog, through which no majority need be durable yet.
		installed := base
		if leader.isLeader() && leader.term == sent.term && leader.appliedIndex > base.index {
			installed = n.newSnapshot(leader.catalog, leader.appliedIndex, leader.appliedTerm)
		}
		n.snapshot, n.log, n.commitIndex = installed, nil, installed.index
	}
	lastIndex := base.index + uint64(len(sent.log))
	for index := max(base.index, n.commitIndex) + 1; index <= lastIndex; index++ {
		received := sent.log[index-base.index-1]
		if index <= n.getLastIndex() && n.getEntry(index) != received {
			n.countEvent("uncommitted tail lost", n)
			n.log = slices.Clone(n.log[:index-n.snapshot.index-1])
		}
		if index > n.getLastIndex() {
			n.log = append(n.log, received)
		}
	}
	n.commitIndex = max(n.commitIndex, min(sent.commitIndex, lastIndex))
	n.scheduleApply()
}

func (n *node) acceptAcknowledgement(replicaID, term uint64, sent *disk) {
	if term > n.term {
		n.followLeader(term, nil)
	}
	if !n.isLeader() || sent.term != n.term {
		return
	}
	index := max(n.followers[replicaID].matchIndex, sent.snapshot.index+uint64(len(sent.log)))
	n.followers[replicaID] = followerProgress{index, n.now}
	if index <= n.commitIndex || n.getTerm(index) != n.term ||
		!n.hasQuorum(func(voter *node) bool { return voter == n || n.followers[voter.replicaID].matchIndex >= index }) {
		return
	}
	for n.commitIndex < index {
		n.commitIndex++
		n.group.observeCommit(n.commitIndex, n.getEntry(n.commitIndex))
	}
	n.scheduleApply()
	n.scheduleReplication()
}

// waitForReadIndex calls respond with nil once the catalog has every command committed before now.
func (n *node) waitForReadIndex(respond func(error)) {
	if !n.isLeader() || n.getTerm(n.commitIndex) != n.term {
		respond(errNotLeader)
		return
	}
	index, term := n.commitIndex, n.term
	n.runAfter(2*maxLatency, func() {
		isConfirmed := n.hasQuorum(func(voter *node) bool { return n.canReach(voter) && voter.term == term })
		n.runWhen(time.Second, func() bool { return n.appliedIndex >= index }, func() {
			if isConfirmed && n.appliedIndex >= index {
				respond(nil)
			} else {
				respond(errNotLeader)
			}
		})
	})
}
