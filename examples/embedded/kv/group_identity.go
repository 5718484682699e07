package kv

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// If all members start once with the wrong directories, they form a second group at the same addresses. Raft would mix
// the two logs, so each group has a random identity, and a node counts no answer from another group.
//
// The member with the lowest ID chooses the identity, and the others adopt it before their first election. That of a
// group from an earlier release is 0.
var groupIdentityKey = []byte("GroupIdentity")

func (n *Node) loadGroupIdentity(transport *guardedTransport) error {
	identity, err := n.Log.GetUint64(groupIdentityKey)
	if transport.groupIdentity.Store(identity); errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil
	}
	return err
}

func (n *Node) storeGroupIdentity(transport *guardedTransport) error {
	identity := transport.groupIdentity.Load()
	return errors.Join(n.Log.Set(groupIdentityKey, binary.BigEndian.AppendUint64(nil, identity)), n.Log.marker.setGroupIdentity(identity))
}

// chooseGroupIdentity is called by each member of a new group. A peer of an earlier release would adopt no identity.
func (n *Node) chooseGroupIdentity(transport *guardedTransport) {
	hasLowerID := func(member Member) bool { return member.ID < n.Config.Self.ID }
	if !transport.hasEarlierPeer && !slices.ContainsFunc(n.Config.Members, hasLowerID) {
		transport.groupIdentity.CompareAndSwap(0, rand.Uint64())
	}
}

// checkGroupIdentity reports whether a peer in state can be of this node's group. It adopts the peer's identity if
// adoptsIdentity is set.
func (t *guardedTransport) checkGroupIdentity(state peerState) bool {
	if t.adoptsIdentity.Load() && state.Term >= bootstrapTerm && state.GroupIdentity != 0 {
		t.groupIdentity.Store(state.GroupIdentity)
	}
	hasNoIdentityYet := state.AdoptsIdentity && state.GroupIdentity == 0
	return t.adoptsIdentity.Load() || hasNoIdentityYet || state.GroupIdentity == t.groupIdentity.Load()
}
