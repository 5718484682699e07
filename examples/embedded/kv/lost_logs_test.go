package kv

import (
	"testing"
	"time"
)

func newErasedState(groupIdentity uint64) (state peerState) {
	state.GroupIdentity, state.IsUnproven = groupIdentity, true
	return state
}

func TestErasedNodeRejoinsOnlyWhileAMajorityHasItsLogs(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	follower := addFakePeer(t, node, newRunningState(7))
	addFakePeer(t, node, newRunningState(7))
	addFakePeer(t, node, newErasedState(7))
	third := addFakePeer(t, node, newErasedState(7))
	result := startWaitingJoin(t, node, third)

	// As a leader, an erased member can have committed this with an acknowledgement that this node has lost.
	advanced := newRunningState(7)
	advanced.Last.Index++
	follower.state.Store(&advanced)
	third.state.Store(new(newRunningState(7)))
	select {
	case err := <-result:
		requireNoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("with two of five logs lost, joinGroup did not return")
	}
	if node.transport.voteFloor != advanced.Last {
		t.Errorf("the vote floor is %+v, expected %+v", node.transport.voteFloor, advanced.Last)
	}
}
