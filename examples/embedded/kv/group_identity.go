package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// If all members start once with the wrong directories, they form a second group at the same addresses. Raft would mix
// the two logs, so each group has a random identity, and a node counts no answer from another group.
//
// No node starts Raft without a final identity, and a final identity never changes. A node that has none, because its
// log is empty or of an earlier release, proposes a random one, and then follows identityState.advance. An identity
// passes from one log with entries to another only if they have had the same leader.
var groupIdentityKey = []byte("GroupIdentity")

const otherGroupFormat = "node %d has the log of another group. Restart each member with its original directory"

// identityState is what a member reports about its group.
type identityState struct {
	// GroupIdentity is 0 only for a member that runs an earlier release.
	GroupIdentity uint64
	// IsProposal is true until GroupIdentity is final.
	IsProposal bool
	// IsEmpty is true for the proposal of a member that has no entry from a leader, and so can join any group.
	IsEmpty   bool
	TermSpans termSpans
	// GroupAddresses are those at which the group of the member's log has run.
	GroupAddresses []raft.ServerAddress
}

// hasCommonLeader reports whether two logs are known to have had the same leader. An equal time, in nanoseconds, is that of
// the same entry. An overlap counts only at a common address, because groups elsewhere can run at the same time.
func (s identityState) hasCommonLeader(other identityState) bool {
	hasCommonAddress := slices.ContainsFunc(s.GroupAddresses, func(address raft.ServerAddress) bool {
		return slices.Contains(other.GroupAddresses, address)
	})
	for term, span := range s.TermSpans {
		otherSpan, isPresent := other.TermSpans[term]
		isOverlapping := span.First <= otherSpan.Last && otherSpan.First <= span.Last
		if isPresent && (span.First == otherSpan.First || span.Last == otherSpan.Last || isOverlapping && hasCommonAddress) {
			return true
		}
	}
	return false
}

// comparePriority orders final identities first, then the proposals of members with entries, and then the others.
func (s identityState) comparePriority(other identityState) int {
	getRank := func(state identityState) int {
		switch {
		case !state.IsProposal:
			return 0
		case !state.IsEmpty:
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(getRank(s), getRank(other)), cmp.Compare(s.GroupIdentity, other.GroupIdentity))
}

// advance returns what follows the proposal s, given the answers of peerCount peers to one request each. It takes the
// identity with the highest priority that it may. That is final if it is the final identity of a log with the same leader, or
// if s and every peer already had it.
func (s identityState) advance(answers []peerState, peerCount int) identityState {
	source, isUnanimous := s, len(answers) == peerCount
	for _, peer := range answers {
		isUnanimous = isUnanimous && peer.isOfGroup(s.GroupIdentity)
		if peer.GroupIdentity != 0 && (s.IsEmpty || s.hasCommonLeader(peer.identityState)) && peer.comparePriority(source) < 0 {
			source = peer.identityState
		}
	}
	isFinal := isUnanimous || !s.IsEmpty && !source.IsProposal
	return identityState{GroupIdentity: source.GroupIdentity, IsProposal: !isFinal, IsEmpty: s.IsEmpty && !isFinal}
}

// isOfGroup reports whether a peer counts as a member of the group with identity. One that runs Raft under an earlier
// release does, because it cannot be checked.
func (s peerState) isOfGroup(identity uint64) bool {
	return s.GroupIdentity == identity || s.GroupIdentity == 0 && !s.IsUnproven
}

// loadGroupIdentity sets the stored identity, or else a proposal.
func (n *Node) loadGroupIdentity(transport *guardedTransport, stored syncedState) error {
	identity, err := n.Log.GetUint64(groupIdentityKey)
	if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return err
	}
	state := identityState{GroupIdentity: identity}
	if identity == 0 || stored.Term == 0 {
		state = identityState{GroupIdentity: max(rand.Uint64(), 1), IsProposal: true, IsEmpty: stored.Last.Term <= bootstrapTerm}
	}
	transport.identity.Store(&state)
	transport.spans = n.Log.spans
	return n.Log.loadSpans(state.IsProposal)
}

func (t *guardedTransport) getIdentityState() identityState {
	state := *t.identity.Load()
	state.TermSpans, state.GroupAddresses = t.spans.getSpans(), t.groupAddresses
	return state
}

// storeGroupIdentity stores the final identity, and the spans by which other logs can adopt it.
func (n *Node) storeGroupIdentity(transport *guardedTransport) error {
	if err := n.Log.storeSpans(); err != nil {
		return err
	}
	identity := transport.identity.Load().GroupIdentity
	return errors.Join(n.Log.Set(groupIdentityKey, binary.BigEndian.AppendUint64(nil, identity)), n.Log.marker.setGroupIdentity(identity))
}

// agreeOnIdentity returns once the node's identity is final, with the highest term that a peer has reported.
func (n *Node) agreeOnIdentity(transport *guardedTransport, reason string) (maxTerm uint64) {
	for pollCount := 0; transport.identity.Load().IsProposal; pollCount++ {
		var answers []peerState
		var missingIDs []uint64
		own, isLogged := transport.getIdentityState(), pollCount%pollsPerMessage == pollsPerAgreement
		for _, member := range n.Config.Members {
			if member.ID == n.Config.Self.ID {
				continue
			}
			state, err := transport.requestState(member.GetRaftServer(), logPosition{})
			if err != nil {
				missingIDs = append(missingIDs, member.ID)
				continue
			}
			answers, maxTerm = append(answers, state), max(maxTerm, state.Term)
			if isLogged && !state.IsEmpty && !state.isOfGroup(own.GroupIdentity) {
				log.Printf(otherGroupFormat+". If each has that, one with a log of an earlier release is too far behind to be "+
					"recognized; node %[1]d has reached %+v. Stop the one that is behind, and move its directory away. Then stop a "+
					"current one, give the first a copy of its directory, and start both", member.ID, state.Last)
			}
		}
		next := own.advance(answers, len(n.Config.Members)-1)
		if transport.identity.Store(&next); !next.IsProposal {
			return maxTerm
		}
		if isLogged && len(missingIDs) > 0 {
			log.Printf("waiting for the nodes %d: %s", missingIDs, reason)
		}
		time.Sleep(termPollInterval)
	}
	return 0
}
