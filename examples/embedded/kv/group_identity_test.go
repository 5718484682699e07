package kv

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// fakePeer answers each request with its state.
type fakePeer struct {
	state        atomic.Pointer[peerState]
	requestCount atomic.Int64
}

// respondWithState answers a call of requestState.
func respondWithState(call raft.RPC, state *peerState) {
	startup, jsonError := json.Marshal(state.startupState)
	synced, err := binary.Append(nil, binary.BigEndian, state.syncedState)
	call.Respond(&raft.AppendEntriesResponse{RPCHeader: raft.RPCHeader{ID: synced, Addr: startup}, Success: true}, errors.Join(err, jsonError))
}

// addFakePeer adds a member to the group of node.
func addFakePeer(t *testing.T, node *Node, state peerState) *fakePeer {
	transport, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, transport.Close()) })
	peer := &fakePeer{}
	peer.state.Store(&state)
	go func() {
		for call := range transport.Consumer() {
			state := peer.state.Load()
			peer.requestCount.Add(1)
			respondWithState(call, state)
		}
	}()
	address := netip.MustParseAddrPort(string(transport.LocalAddr()))
	member := Member{uint64(len(node.Config.Members) + 1), netip.AddrPortFrom(address.Addr(), address.Port()-raftPortOffset)}
	node.Config.Members = append(node.Config.Members, member)
	return peer
}

func newRunningState(groupIdentity uint64) (state peerState) {
	state.GroupIdentity, state.syncedState = groupIdentity, syncedState{Term: 2, Last: logPosition{2, 5}}
	return state
}

// startWaitingJoin calls joinGroup, and requires that it keeps polling peer. The result is that of joinGroup.
func startWaitingJoin(t *testing.T, node *Node, peer *fakePeer) <-chan error {
	result := make(chan error, 1)
	go func() { result <- node.joinGroup() }()
	for peer.requestCount.Load() < 8 {
		select {
		case err := <-result:
			t.Fatalf("joinGroup returned %v, expected it to wait", err)
		case <-time.After(termPollInterval):
		}
	}
	return result
}

func TestErasedNodeAdoptsOnlyTheIdentityOfAllPeers(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	foreign := addFakePeer(t, node, newRunningState(7))
	addFakePeer(t, node, newRunningState(8))
	result := startWaitingJoin(t, node, foreign)
	foreign.state.Store(new(newRunningState(8)))
	requireNoError(t, <-result)
	if identity, err := node.Log.GetUint64(groupIdentityKey); err != nil || identity != 8 {
		t.Errorf("the stored identity is %d, with the error %v; expected 8", identity, err)
	}
}

// The peers that it has formed a group with can return with the directories of another, whose writes it lacks.
func TestNewMemberKeepsItsIdentityBeforeTheFirstElection(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	requireNoError(t, errors.Join(node.Log.Set(groupIdentityKey, binary.BigEndian.AppendUint64(nil, 7)),
		node.Log.SetUint64(currentTermKey, bootstrapTerm), node.Log.StoreLog(&raft.Log{Index: 1, Term: bootstrapTerm})))
	peer := addFakePeer(t, node, newRunningState(8))
	result := startWaitingJoin(t, node, peer)
	peer.state.Store(new(newRunningState(7)))
	requireNoError(t, <-result)
}

// storeEarlierLog gives node the log of an earlier release, whose group has the members group.
func storeEarlierLog(t *testing.T, node *Node, group raft.Configuration) {
	requireNoError(t, errors.Join(node.Log.SetUint64(currentTermKey, 2), node.Log.BoltStore.StoreLogs([]*raft.Log{
		{Index: 1, Term: bootstrapTerm, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(group)},
		{Index: 2, Term: 2, AppendedAt: time.Unix(0, 20)},
	})))
}

func TestLogWithOtherMembersIsRefused(t *testing.T) {
	for _, identity := range []uint64{0, 7} {
		node := openTestNode(t, t.TempDir())
		requireNoError(t, node.Log.writeGroupIdentity(identity))
		storeEarlierLog(t, node, raft.Configuration{Servers: []raft.Server{{ID: "4", Address: "127.0.0.1:1"}}})
		if err := node.joinGroup(); err == nil || !strings.Contains(err.Error(), "another group") {
			t.Errorf("with identity %d, joinGroup returned %v, expected a refusal", identity, err)
		}
	}
}

func TestLogWithoutAGroupTokenNeedsTheOperator(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	storeEarlierLog(t, node, raft.Configuration{Servers: []raft.Server{{ID: "1", Address: "127.0.0.1:1"}, {ID: "2", Address: "127.0.0.1:2"}}})
	addFakePeer(t, node, newRunningState(7))
	if err := node.joinGroup(); err == nil || !strings.Contains(err.Error(), "-set-group-token") {
		t.Errorf("joinGroup returned %v, expected a refusal that names the flag", err)
	}
}

func TestPeerWithoutAGroupTokenIsNotCounted(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	requireNoError(t, node.Log.writeGroupIdentity(7))
	storeEarlierLog(t, node, raft.Configuration{Servers: []raft.Server{{ID: "1", Address: "127.0.0.1:1"}, {ID: "2", Address: "127.0.0.1:2"}}})
	state := newRunningState(0)
	state.Last = logPosition{2, 2}
	peer := addFakePeer(t, node, state)
	result := startWaitingJoin(t, node, peer)
	upgraded := state
	upgraded.GroupIdentity = 7
	peer.state.Store(&upgraded)
	requireNoError(t, <-result)
}
