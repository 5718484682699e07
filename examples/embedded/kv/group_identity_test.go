package kv

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// That peer would not adopt the identity, and would count as a member of another group after its upgrade.
func TestGroupThatFormsWithAnEarlierReleaseHasNoIdentity(t *testing.T) {
	peer, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer peer.Close()
	go func() {
		for call := range peer.Consumer() {
			call.Respond(&raft.AppendEntriesResponse{Term: bootstrapTerm, LastLog: 1}, nil)
		}
	}()
	node, address := openTestNode(t, t.TempDir()), netip.MustParseAddrPort(string(peer.LocalAddr()))
	node.Config.Members = append(node.Config.Members, Member{2, netip.AddrPortFrom(address.Addr(), address.Port()-raftPortOffset)})
	requireNoError(t, node.joinGroup())
	if identity, err := node.Log.GetUint64(groupIdentityKey); err != nil || identity != 0 {
		t.Errorf("the stored identity is %d, with the error %v; expected 0", identity, err)
	}
}
