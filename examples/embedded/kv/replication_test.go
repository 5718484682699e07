package kv

import (
	"context"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// runRejectingFollower acts as a follower that rejects every third append, until ctx ends.
func runRejectingFollower(ctx context.Context, transport raft.Transport, rejectionCount *atomic.Int64) {
	for appendCount := 0; ; {
		var call raft.RPC
		select {
		case call = <-transport.Consumer():
		case <-ctx.Done():
			return
		}
		switch request := call.Command.(type) {
		case *raft.RequestPreVoteRequest:
			call.Respond(&raft.RequestPreVoteResponse{Term: request.Term, Granted: true}, nil)
		case *raft.RequestVoteRequest:
			call.Respond(&raft.RequestVoteResponse{Term: request.Term, Granted: true}, nil)
		case *raft.AppendEntriesRequest:
			if request.Term == 0 {
				respondWithState(call, &peerState{syncedState: syncedState{Term: bootstrapTerm},
					startupState: startupState{identityState: identityState{GroupIdentity: 7}}})
				continue
			}
			response := &raft.AppendEntriesResponse{Term: request.Term, LastLog: request.PrevLogEntry, Success: true}
			if request.PrevLogEntry > 0 {
				time.Sleep(20 * time.Millisecond) // The leader has its next append ready by then.
				if appendCount++; appendCount%3 == 0 {
					response.Success = false
					rejectionCount.Add(1)
				}
			}
			call.Respond(response, nil)
		}
	}
}

func TestLeaderKeepsReplicatingAfterRejectedAppends(t *testing.T) {
	follower, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer follower.Close()
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var rejectionCount atomic.Int64
	server.Go(func() { runRejectingFollower(ctx, follower, &rejectionCount) })

	node, address := openTestNode(t, t.TempDir()), netip.MustParseAddrPort(string(follower.LocalAddr()))
	peer := Member{ID: 2, Address: netip.AddrPortFrom(address.Addr(), address.Port()-raftPortOffset)}
	node.Config.Members, node.Config.ElectionTimeout = append(node.Config.Members, peer), time.Second
	requireNoError(t, node.StartRaft(StateMachine{Node: node}))
	for ; rejectionCount.Load() < 20; time.Sleep(5 * time.Millisecond) {
		node.Raft.Barrier(time.Second) // It appends an entry, and does not wait for the commit.
		if ctx.Err() != nil {
			t.Fatalf("the leader stopped replicating after %d rejected appends", rejectionCount.Load())
		}
	}
}
