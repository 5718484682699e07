package kv

import (
	"errors"
	"fmt"
	"log"
	"slices"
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
// A node with a log learns what it can have acknowledged from its syncMarker or, without one, from all other members.
const (
	// bootstrapTerm is the term that raft.BootstrapCluster stores. A node without a log has term 0.
	bootstrapTerm    = 1
	termPollInterval = 100 * time.Millisecond
)

// currentTermKey is where hashicorp/raft stores its term.
var currentTermKey = []byte("CurrentTerm")

// formGroup returns nil once the node may start Raft, and sets the transport's vote floor. It calls bootstrap if the
// whole group is new.
func (n *Node) formGroup(transport *guardedTransport, snapshots raft.SnapshotStore, bootstrap func() error) error {
	stored, err := n.readStoredState(snapshots)
	if err != nil {
		return err
	}
	if stored.Term <= bootstrapTerm && n.Database.MaxVersion() > 0 {
		return fmt.Errorf("this node has records, but has lost its log. %s", replacementSteps)
	}
	marker := n.Log.marker
	earlier, err := marker.openFile(n.Config)
	if err != nil {
		return err
	}
	if stored.Term > 0 && earlier != nil { // A new group ignores the marker of a deleted one.
		err = marker.raiseState(*earlier)
	}
	if err := errors.Join(err, marker.raiseState(stored)); err != nil {
		return err
	}
	go transport.dispatchCalls()

	if stored.Term == 0 {
		if peerTerm := n.waitForPeerTerms(transport, 0); peerTerm > bootstrapTerm {
			return fmt.Errorf("this node has no log, but its group has reached term %d. %s", peerTerm, replacementSteps)
		}
	} else if earlier == nil {
		if err := n.adoptPeerStates(transport); err != nil {
			return err
		}
	}
	if err = marker.setCompletePosition(transport.estimatedFloor); err == nil && stored.Term == 0 {
		err = bootstrap()
	} else if err == nil {
		err = n.restrictVotes(transport, stored.Last)
	}
	if err == nil && marker.getState().Term <= bootstrapTerm {
		n.waitForPeerTerms(transport, bootstrapTerm)
	}
	return err
}

// readStoredState returns the node's term, and the end of its log or snapshot.
func (n *Node) readStoredState(snapshots raft.SnapshotStore) (state syncedState, err error) {
	if state.Term, err = n.Log.GetUint64(currentTermKey); err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return state, err
	}
	if state.Last, err = n.verifyLog(snapshots); err != nil {
		return state, fmt.Errorf("read the snapshot and the log: %w. %s", err, replacementSteps)
	}
	return state, nil
}

// verifyLog reads the snapshot and every later entry, and returns their end. A node that Raft cannot start must report
// no state, because its peers would wait for a leader with its log.
func (n *Node) verifyLog(snapshots raft.SnapshotStore) (last logPosition, err error) {
	newestFirst, err := snapshots.List()
	if err != nil {
		return last, err
	}
	if len(newestFirst) > 0 {
		snapshot, content, err := snapshots.Open(newestFirst[0].ID) // It verifies the checksum.
		if err != nil {
			return last, err
		}
		defer content.Close()
		last = logPosition{snapshot.Term, snapshot.Index}
	}
	lastIndex, err := n.Log.LastIndex()
	for err == nil && last.Index < lastIndex {
		var entry raft.Log
		err = n.Log.GetLog(last.Index+1, &entry)
		last = logPosition{entry.Term, entry.Index}
	}
	return last, err
}

// adoptPeerStates raises the marker to the state of every other member. Whatever this node has acknowledged, the
// member that asked for it had stored it first.
func (n *Node) adoptPeerStates(transport *guardedTransport) (err error) {
	const reason = "after a reboot or an upgrade, this node cannot prove that its log is current until all members " +
		"answer. If a member's disk is lost or damaged, and no disk is an old copy, stop this node, give that member a copy of " +
		"its directory, and start both"
	n.pollPeers(transport, reason, func(state syncedState) (isAccepted, isFinal bool) {
		err = n.Log.marker.raiseState(state)
		return state.Term >= bootstrapTerm, err != nil
	})
	return err
}

// restrictVotes makes the node vote as if its log, which ends at last, held everything that the marker covers.
func (n *Node) restrictVotes(transport *guardedTransport, last logPosition) error {
	floor := n.Log.marker.getState()
	if transport.voteFloor = getLaterPosition(floor.Last, transport.estimatedFloor); last.isBefore(transport.voteFloor) {
		message := fmt.Sprintf("this node's log ends at %+v and may be an old copy, so it supports only a leader whose "+
			"log reaches %+v. Start all members. If no leader is elected, restart them all with this release. If that fails "+
			"too, and you accept the loss of the later writes, stop them all, give each that cannot start a copy of this node's "+
			"directory, delete each one's marker (here %s), and start them", last, transport.voteFloor, n.Config.Self.GetMarkerPath())
		if len(n.Config.Members) == 1 { // It would elect itself without a call.
			return errors.New(message)
		}
		log.Print(message)
	}
	return n.Log.abstainThroughTerm(floor.Term)
}

// waitForPeerTerms returns the highest term of the peers, once one is above bootstrapTerm or each is at least minTerm.
func (n *Node) waitForPeerTerms(transport *guardedTransport, minTerm uint64) (maxTerm uint64) {
	const reason = "a new group forms only with all of its members"
	n.pollPeers(transport, reason, func(state syncedState) (isAccepted, isFinal bool) {
		maxTerm = max(maxTerm, state.Term)
		return state.Term >= minTerm, state.Term > bootstrapTerm
	})
	return maxTerm
}

// pollPeers asks the other members for their states, until checkState has accepted each or calls one final.
func (n *Node) pollPeers(transport *guardedTransport, reason string, checkState func(syncedState) (isAccepted, isFinal bool)) {
	acceptedIDs := []uint64{n.Config.Self.ID}
	for pollCount := 0; ; pollCount++ {
		var missingIDs []uint64
		for _, member := range n.Config.Members {
			if slices.Contains(acceptedIDs, member.ID) {
				continue
			}
			if state, err := transport.requestState(member.GetRaftServer()); err == nil {
				if isAccepted, isFinal := checkState(state); isFinal {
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
		if pollCount%100 == 0 {
			log.Printf("waiting for the nodes %d: %s", missingIDs, reason)
		}
		time.Sleep(termPollInterval)
	}
}
