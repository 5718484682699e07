package kv

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// A node whose disk is empty or an old copy must not vote as its log suggests, because it could elect a member that
// lacks acknowledged writes.
//
// A node without a log is either new or has lost its disk. The members' terms tell the cases apart: no member starts
// Raft, and so passes bootstrapTerm, until every member has a log.
//
// A node with a log learns what it can have acknowledged from its syncMarker or, without one, from all other members. It is
// unproven until then. A node that has lost its disk learns that from all other members once they are proven.
const (
	// bootstrapTerm is the term that raft.BootstrapCluster stores. A node without a log has term 0.
	bootstrapTerm    = 1
	termPollInterval = 100 * time.Millisecond
	// pollsPerMessage spaces the log messages of a node that waits.
	pollsPerMessage = 100
	// pollsPerAgreement delays the first such message of agreeOnIdentity, because proposals differ at first.
	pollsPerAgreement = 10
	// peerProofTimeout bounds waitForPeerProofs, so that a peer which cannot reach a third member delays no majority.
	peerProofTimeout = 30 * time.Second
)

// These tell the operator why a node waits for its peers.
const (
	newGroupReason = "a new group forms only with all of its members"
	rebootReason   = "after a reboot or an upgrade, this node cannot prove that its log is current until all members " +
		"answer. If a member's log is lost or damaged, and no disk is an old copy, stop it. Then stop this node, give that " +
		"member a copy of its directory, and start both"
	lostLogReason = "this node has no log, so it rejoins its group only once all other members run, and a majority with theirs. If one " +
		"waits too, follow the steps in its log. If a majority has lost its logs, and you accept the loss of writes, stop " +
		"all members, give those a copy of a remaining member's directory, and start them"
)

// currentTermKey is where hashicorp/raft stores its term.
var currentTermKey = []byte("CurrentTerm")

// formGroup returns nil once the node may start Raft, and sets the transport's vote floor. It calls bootstrap if the
// whole group is new.
func (n *Node) formGroup(transport *guardedTransport, snapshots raft.SnapshotStore, bootstrap func() error) error {
	stored, snapshot, err := n.readStoredState(snapshots)
	if err != nil {
		return fmt.Errorf("read the snapshot and the log: %w. %s", err, replacementSteps)
	}
	if stored.Term <= bootstrapTerm && (snapshot.Index > 0 || n.Database.MaxVersion() > 0) {
		return fmt.Errorf("this node has records or a snapshot, but has lost its log. %s", replacementSteps)
	}
	if err := n.loadGroupIdentity(transport, stored); err != nil {
		return err
	}
	isRebooted, err := n.openMarkers(transport, stored)
	if err != nil {
		return err
	}
	copier := &suffixCopier{node: n, transport: transport, snapshot: snapshot, last: stored.Last}
	transport.serveSuffix = copier.serveSuffix
	go transport.dispatchCalls()

	if isRebooted {
		n.agreeOnIdentity(transport, rebootReason)
		if err = n.adoptPeerStates(transport); err == nil {
			stored.Last, err = copier.copySuffixes()
		}
	} else if stored.Term == 0 {
		err = n.joinWithoutLog(transport)
	}
	marker := n.Log.marker
	if err == nil {
		err = errors.Join(n.storeGroupIdentity(transport), marker.markComplete(), writeBirthMarker(n.Config))
	}
	if err == nil && stored.Term == 0 {
		err = bootstrap()
	}
	if err != nil {
		return err
	}
	transport.hasLostLog.Store(false)
	transport.isCopy.Store(false)
	transport.isUnproven.Store(false)
	if stored.Term <= bootstrapTerm {
		if n.waitForPeerTerms(transport, bootstrapTerm); marker.getState().Term <= bootstrapTerm {
			return nil
		}
	}
	if err = n.restrictVotes(transport, stored.Last); err == nil && isRebooted {
		n.waitForPeerProofs(transport)
	}
	return err
}

// joinWithoutLog returns nil once the node has an identity, and a marker that covers any log that it has lost.
func (n *Node) joinWithoutLog(transport *guardedTransport) error {
	hasGroupRun, reason := n.waitForPeerTerms(transport, 0) > bootstrapTerm, newGroupReason
	if hasGroupRun {
		reason = lostLogReason
	} else if transport.hasLostLog.Load() {
		return fmt.Errorf("no member has a log, but this node had one in %s. Mount or restore the directories. To form a new "+
			"group instead, stop all members, %s", n.Config.Directory, n.formatAcceptanceSteps())
	}
	// The peers can have restarted with other directories in between.
	if n.agreeOnIdentity(transport, reason) > bootstrapTerm || hasGroupRun {
		return n.adoptProvenPeerStates(transport)
	}
	return nil
}

// openMarkers raises the marker to stored and to the state of earlier runs, and sets the transport's flags. isRebooted is
// true if the node has a log, and no marker that proves it.
func (n *Node) openMarkers(transport *guardedTransport, stored syncedState) (isRebooted bool, _ error) {
	var groupIdentity *uint64
	if state := transport.identity.Load(); !state.IsProposal {
		groupIdentity = &state.GroupIdentity
	}
	volatile, err := n.Log.marker.openFile(n.Config, groupIdentity)
	if err != nil {
		return false, err
	}
	persistent, err := n.Log.marker.openPersistentFile(n.Config, func(writtenAt time.Time) bool {
		return stored.Term > 0 && !n.Log.hasEntryAfter(writtenAt)
	})
	if err != nil {
		return false, err
	}
	earlier, hasLog := *cmp.Or(volatile, &persistent), stored.Term > 0
	if hasLog { // A node without a log must report term 0.
		stored.raiseTo(earlier)
	}
	isRebooted = hasLog && (volatile == nil || groupIdentity == nil)
	isCopy, err := isLogCopied(n.Config)
	transport.isUnproven.Store(isRebooted || !hasLog)
	transport.isCopy.Store(isRebooted && isCopy)
	transport.hasLostLog.Store(!hasLog && earlier.Term > bootstrapTerm)
	return isRebooted, errors.Join(err, n.Log.marker.raiseState(stored))
}

// readStoredState returns the node's term with the end of its log or snapshot, and the position of that snapshot. It
// verifies nothing else, because a node with other damage can still answer its peers.
func (n *Node) readStoredState(snapshots raft.SnapshotStore) (state syncedState, snapshot logPosition, err error) {
	if state.Term, err = n.Log.GetUint64(currentTermKey); err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return state, snapshot, err
	}
	newestFirst, err := snapshots.List()
	if err != nil {
		return state, snapshot, err
	}
	if len(newestFirst) > 0 {
		snapshot = logPosition{newestFirst[0].Term, newestFirst[0].Index}
	}
	lastIndex, err := n.Log.LastIndex()
	if state.Last = snapshot; err == nil && snapshot.Index < lastIndex {
		var entry raft.Log
		err = n.Log.GetLog(lastIndex, &entry)
		state.Last = logPosition{entry.Term, entry.Index}
	}
	return state, snapshot, err
}

// adoptPeerStates raises the marker to the state of every other member. Whatever this node has acknowledged, the
// member that asked for it had stored it first. That shows nothing while the logs of a majority are copies.
func (n *Node) adoptPeerStates(transport *guardedTransport) error {
	for pollCount := 0; ; pollCount++ {
		highest, copyCount := n.collectPeerStates(transport, rebootReason, func(state peerState) bool { return state.Term >= bootstrapTerm })
		if transport.isCopy.Load() {
			copyCount++
		}
		if 2*copyCount <= len(n.Config.Members) {
			return n.Log.marker.raiseState(highest)
		}
		if pollCount%pollsPerMessage == 0 {
			log.Printf("the directories of %d of %d members are copies, or on other machines, and may lack acknowledged writes. If you accept the loss "+
				"of any later writes, stop all members, %s", copyCount, len(n.Config.Members), n.formatAcceptanceSteps())
		}
		time.Sleep(termPollInterval)
	}
}

// adoptProvenPeerStates is adoptPeerStates for a node that has lost its log. An unproven peer can be an old copy, which
// lacks the writes that only it and this node had.
//
// Other members can lack their logs too, as long as every majority includes one that has its own. Those members can have
// committed entries until they were seen without a log, so only states that were all collected after that count.
func (n *Node) adoptProvenPeerStates(transport *guardedTransport) error {
	erasedIDs := map[raft.ServerID]bool{n.Config.Self.GetRaftServer().ID: true}
	for {
		knownCount := len(erasedIDs)
		highest, _ := n.collectPeerStates(transport, lostLogReason, func(state peerState) bool {
			if state.Term > 0 {
				return !state.IsUnproven
			}
			if len(erasedIDs) < len(n.Config.Members)/2 {
				erasedIDs[state.memberID] = true
			}
			return erasedIDs[state.memberID]
		})
		if len(erasedIDs) == knownCount {
			return n.Log.marker.raiseState(highest)
		}
	}
}

// collectPeerStates waits for a state of each other member for which isUsable holds. It returns their maximum, and the
// number of copies among them.
func (n *Node) collectPeerStates(
	transport *guardedTransport, reason string, isUsable func(peerState) bool,
) (highest syncedState, copyCount int) {
	n.pollPeers(transport, reason, func(state peerState) (isAccepted, isFinal bool) {
		if !isUsable(state) {
			return false, false
		}
		if highest.raiseTo(state.syncedState); state.IsCopy {
			copyCount++
		}
		return true, false
	})
	return highest, copyCount
}

// waitForPeerProofs returns once no peer needs this node's state and entries. Damage to its snapshot or database ends
// the process only afterwards.
func (n *Node) waitForPeerProofs(transport *guardedTransport) {
	deadline := time.Now().Add(peerProofTimeout)
	for _, member := range n.Config.Members {
		for ; member.ID != n.Config.Self.ID && time.Now().Before(deadline); time.Sleep(termPollInterval) {
			if state, err := transport.requestState(member.GetRaftServer(), logPosition{}); err != nil || !state.IsUnproven {
				break
			}
		}
	}
}

func (n *Node) formatAcceptanceSteps() string {
	return fmt.Sprintf("delete each one's three markers (here %s), and start them", strings.Join(n.Config.ListMarkerPaths(), " "))
}

// restrictVotes makes the node vote as if its log, which ends at last, held everything that the marker covers.
func (n *Node) restrictVotes(transport *guardedTransport, last logPosition) error {
	floor := n.Log.marker.getState()
	if transport.voteFloor = floor.Last; last.isBefore(transport.voteFloor) {
		message := fmt.Sprintf("this node's log ends at %+v and may be an old copy, so it supports only a leader whose "+
			"log reaches %+v. Start all members. If no leader is elected, restart them all. If that fails "+
			"too, and you accept the loss of the later writes, stop them all, give each that cannot start a copy of this node's "+
			"directory, %s", last, transport.voteFloor, n.formatAcceptanceSteps())
		if len(n.Config.Members) == 1 { // It would elect itself without a call.
			return errors.New(message)
		}
		log.Print(message)
	}
	return n.Log.abstainThroughTerm(floor.Term)
}

// waitForPeerTerms returns the highest term of the peers, once one is above bootstrapTerm or each is at least minTerm.
func (n *Node) waitForPeerTerms(transport *guardedTransport, minTerm uint64) (maxTerm uint64) {
	n.pollPeers(transport, newGroupReason, func(state peerState) (isAccepted, isFinal bool) {
		maxTerm = max(maxTerm, state.Term)
		// A member that has lost its log refuses to form a group, so no other may begin to.
		return state.Term >= minTerm && (!state.HasLostLog || transport.hasLostLog.Load()), state.Term > bootstrapTerm
	})
	return maxTerm
}

// pollPeers asks the other members for their states, until checkState has accepted each or calls one final. Once
// the node has a final identity, it ignores the states of other groups.
func (n *Node) pollPeers(transport *guardedTransport, reason string, checkState func(peerState) (isAccepted, isFinal bool)) {
	acceptedIDs := []uint64{n.Config.Self.ID}
	for pollCount := 0; ; pollCount++ {
		var missingIDs []uint64
		for _, member := range n.Config.Members {
			if slices.Contains(acceptedIDs, member.ID) {
				continue
			}
			if state, err := transport.requestState(member.GetRaftServer(), logPosition{}); err == nil {
				if own := transport.identity.Load(); !own.IsProposal && state.GroupIdentity != own.GroupIdentity {
					if pollCount%pollsPerMessage == 0 && !state.IsProposal {
						log.Printf(otherGroupFormat, member.ID, state.GroupIdentity, own.GroupIdentity)
					}
				} else if isAccepted, isFinal := checkState(state); isFinal {
					return
				} else if isAccepted {
					acceptedIDs = append(acceptedIDs, member.ID)
					continue
				}
			}
			missingIDs = append(missingIDs, member.ID)
		}
		if len(missingIDs) == 0 {
			return
		}
		if pollCount%pollsPerMessage == 0 {
			log.Printf("waiting for the nodes %d: %s", missingIDs, reason)
		}
		time.Sleep(termPollInterval)
	}
}
