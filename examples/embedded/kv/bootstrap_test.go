package kv

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

func TestPeerOfTheEarlierReleaseRaisesTheVoteFloor(t *testing.T) {
	peer, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer peer.Close()
	network, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer network.Close()
	go func() {
		for call := range peer.Consumer() {
			call.Respond(&raft.AppendEntriesResponse{Term: 2, LastLog: 2}, nil)
		}
	}()
	node, address := openTestNode(t, t.TempDir()), netip.MustParseAddrPort(string(peer.LocalAddr()))
	node.Config.Self.Address = netip.MustParseAddrPort(string(network.LocalAddr()))
	markerPath := node.Config.Self.GetMarkerPath()
	defer os.Remove(markerPath)
	node.Config.Members = []Member{node.Config.Self, {2, netip.AddrPortFrom(address.Addr(), address.Port()-raftPortOffset)}}
	requireNoError(t, errors.Join(node.Log.SetUint64(currentTermKey, 2), node.Log.StoreLog(&raft.Log{Index: 1, Term: 2})))
	transport := &guardedTransport{NetworkTransport: network, marker: node.Log.marker}
	requireNoError(t, node.formGroup(transport, raft.NewInmemSnapshotStore(), nil))
	for index := uint64(1); index <= 2; index++ {
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index, Term: 2}))
		marker, err := os.ReadFile(markerPath)
		requireNoError(t, err)
		isRefused := transport.isBelowVoteFloor(&raft.RequestVoteRequest{LastLogTerm: 2, LastLogIndex: index})
		// Without a marker, the next start asks the peer again.
		if isBehind := index == 1; isRefused != isBehind || (len(marker) == 0) != isBehind {
			t.Errorf("at index %d, isRefused is %t and the marker has %d bytes", index, isRefused, len(marker))
		}
	}
}
