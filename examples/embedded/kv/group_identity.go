package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// If all members start once with the wrong directories, they form a second group at the same addresses. Raft would mix
// the two logs, so each group has a random identity, and a node counts no answer from another group.
//
// No node starts Raft without a final identity, and a final identity never changes. Only a node with an empty log takes
// one from its peers: it proposes a random one, and then follows identityState.advance. A log that has entries but no
// identity gets one from the operator, who knows it as the group token.
var groupIdentityKey = []byte("GroupIdentity")

const otherGroupFormat = "node %d has the log of another group: its group token is %d, not %d. Restart each member with its original directory"

// identityState is what a member reports about its group.
type identityState struct {
	GroupIdentity uint64
	// IsProposal is true until GroupIdentity is final.
	IsProposal bool
	// IsEmpty is true for the proposal of a member that has no entry from a leader, and so can join any group.
	IsEmpty bool
}

// comparePriority orders final identities before proposals.
func (s identityState) comparePriority(other identityState) int {
	switch {
	case s.IsProposal == other.IsProposal:
		return cmp.Compare(s.GroupIdentity, other.GroupIdentity)
	case s.IsProposal:
		return 1
	}
	return -1
}

// advance returns what follows the proposal s, given the answers of peerCount peers to one request each. It takes the
// identity with the highest priority. That is final if s and every peer already had it.
func (s identityState) advance(answers []peerState, peerCount int) identityState {
	source, isUnanimous := s, len(answers) == peerCount
	for _, peer := range answers {
		isUnanimous = isUnanimous && peer.GroupIdentity == s.GroupIdentity
		if peer.comparePriority(source) < 0 {
			source = peer.identityState
		}
	}
	return identityState{GroupIdentity: source.GroupIdentity, IsProposal: !isUnanimous, IsEmpty: !isUnanimous}
}

// readGroupIdentity returns 0 if the log has none.
func (s LogStore) readGroupIdentity() (uint64, error) {
	identity, err := s.GetUint64(groupIdentityKey)
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return 0, nil
	}
	return identity, err
}

func (s LogStore) writeGroupIdentity(identity uint64) error {
	return s.Set(groupIdentityKey, binary.BigEndian.AppendUint64(nil, identity))
}

// SetGroupToken stores config.NewGroupToken as the identity of the stopped node's log. It replaces no other identity.
func SetGroupToken(config Config) error {
	if _, err := os.Stat(filepath.Join(config.Directory, logFileName)); err != nil {
		return fmt.Errorf("-set-group-token needs a directory with a log: %w", err)
	}
	store, err := openLog(config)
	if err != nil {
		return err
	}
	identity, err := store.readGroupIdentity()
	if err == nil && identity != 0 && identity != config.NewGroupToken {
		err = fmt.Errorf("%s already has the group token %d", config.Directory, identity)
	} else if err == nil {
		err = store.writeGroupIdentity(config.NewGroupToken)
	}
	return errors.Join(err, store.Close())
}

// loadGroupIdentity sets the stored identity, or a proposal if the log is empty.
func (n *Node) loadGroupIdentity(transport *guardedTransport, stored syncedState) error {
	identity, err := n.Log.readGroupIdentity()
	switch {
	case err != nil:
		return err
	case identity != 0 && stored.Term > 0:
		transport.identity.Store(&identityState{GroupIdentity: identity})
	case stored.Last.Term <= bootstrapTerm:
		transport.identity.Store(&identityState{GroupIdentity: max(rand.Uint64(), 1), IsProposal: true, IsEmpty: true})
	default:
		return fmt.Errorf("the log in %s has no group token. If it is this group's, run this command once with -set-group-token N. "+
			"N is the token that the other members log at their start or, if they have none, a random number that you give to each", n.Config.Directory)
	}
	return nil
}

// storeGroupIdentity stores the final identity.
func (n *Node) storeGroupIdentity(transport *guardedTransport) error {
	identity := transport.identity.Load().GroupIdentity
	log.Printf("the group token is %d", identity)
	return errors.Join(n.Log.writeGroupIdentity(identity), n.Log.marker.setGroupIdentity(identity))
}

// agreeOnIdentity returns once the node's identity is final, with the highest term that a peer has reported.
func (n *Node) agreeOnIdentity(transport *guardedTransport, reason string) (maxTerm uint64) {
	for pollCount := 0; transport.identity.Load().IsProposal; pollCount++ {
		var answers []peerState
		var missingIDs []uint64
		own, isLogged := *transport.identity.Load(), pollCount%pollsPerMessage == pollsPerAgreement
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
			if isLogged && !state.IsEmpty && state.GroupIdentity != own.GroupIdentity {
				log.Printf(otherGroupFormat, member.ID, state.GroupIdentity, own.GroupIdentity)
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
