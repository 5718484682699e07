package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// logEntryServer serves the log of a replica, and opens no connection.
type logEntryServer struct {
	clustergrpc.UnimplementedPeerServer
	replica *Replica
}

func (s logEntryServer) ReadLogEntries(
	_ context.Context, request *clusterpb.ReadLogEntriesRequest,
) (*clusterpb.ReadLogEntriesResponse, error) {
	return s.replica.ReadLogEntries(request)
}

// startLogEntryServer serves the log of r as that of nodeID.
func startLogEntryServer(t *testing.T, r *Replica, nodeID uint64) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := transport.NewServer(transport.Config{
		ClusterID: t.Name(), Address: clusterpb.NewPeerAddress(r.config.Group, nodeID, listener.Addr().String()),
	})
	clustergrpc.RegisterPeerServer(server, logEntryServer{replica: r})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.GracefulStop)
	return listener.Addr().String()
}

// See journal/bugs/old-disks.md#longest-log-blocks-election.
func TestKnownIssueLogThatConflictsWithTheVoteFloorCannotBeElected(t *testing.T) {
	longest, _ := newTestReplica(t, newVoters(3))
	requireNoError(t, longest.log.Append(nil, []*raftpb.Entry{
		{Index: new(uint64(2)), Term: new(uint64(3))}, {Index: new(uint64(3)), Term: new(uint64(3))},
	}))
	members := newVoters(3)
	members[1].Address = startLogEntryServer(t, longest, 2)
	r, fs := newTestReplica(t, members)
	r, _ = reopenAfterCrash(t, r, fs)
	r.config.Pool = transport.NewPool(transport.Config{ClusterID: t.Name()})
	t.Cleanup(r.config.Pool.Close)
	setPeerAnswers(r, &clusterpb.ReplicaStatus{Term: 3, LastLogTerm: 3, LastLogIndex: 3},
		&clusterpb.ReplicaStatus{Term: 3, LastLogTerm: 2, LastLogIndex: 2})
	requireWaitReason(t, r, "")
	for deadline := time.Now().Add(time.Minute); len(r.fetchNextFloorEntries(t.Context())) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a log without a conflict cannot fetch the entries of node 2")
		}
	}

	requireNoError(t, r.log.Append(nil, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}))
	if err := r.fetchThroughVoteFloor(t.Context()); !errors.Is(err, ErrReopen) {
		t.Fatalf("fetchThroughVoteFloor returned %v; expected %v", err, ErrReopen)
	}
	var violation error
	index, term := r.log.GetLastPosition()
	if !r.isVoteSafe(&raftpb.Message{Type: raftpb.MsgVote.Enum(), Index: &index, LogTerm: &term}) {
		violation = fmt.Errorf("the log stays at index %d and term %d, so only node 2 can be elected", index, term)
	}
	knownissue.ExpectFailure(t, violation)
}

// Node 1 has a full disk, node 2 leads, and node 3 is down. See journal/bugs/disk-space.md#uncommitted-write-blocks-drop.
func TestKnownIssueUncommittedWriteBlocksADropOnFullDisksWhileANodeIsDown(t *testing.T) {
	r, fs := newTestReplica(t, newVoters(3))
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: minFreeBytesForAppends / 2})
	requireNoError(t, r.measureDisk())
	setPeerAnswers(r, &clusterpb.ReplicaStatus{LeaderNodeId: 2, Term: 2}, nil)
	s := newSteppedLoop(t, r)
	appendCommands := func(commands ...*clusterpb.Command) (isAppended bool) {
		index, term := r.log.GetLastPosition()
		message := &raftpb.Message{Index: &index, LogTerm: &term}
		for offset, command := range commands {
			data, err := encodeEntry(command)
			requireNoError(t, err)
			message.Entries = append(message.Entries,
				&raftpb.Entry{Index: new(index + 1 + uint64(offset)), Term: new(uint64(2)), Data: data})
		}
		s.receiveFrom(2, raftpb.MsgApp, message)
		s.runUntilIdle()
		lastIndex, _ := r.log.GetLastPosition()
		return lastIndex == index+uint64(len(commands))
	}
	write := &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{}}}
	drop := &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{}}}
	if !appendCommands(drop) {
		t.Fatal("the follower did not append a drop that follows no write")
	}
	isAppended := appendCommands(write, drop)

	rejection := &leaderRejection{Replica: r, rejected: r.GetLeadership(), successorID: 1}
	// The buffer lets this goroutine run the request in place of the Raft loop.
	r.requests = make(chan func(*loop), 1)
	if rejection.deposeIfAgreed(t.Context()); len(r.requests) > 0 {
		(<-r.requests)(s.loop)
	}
	var violation error
	if !isAppended && s.deposedNodeID == 0 {
		violation = errors.New("the only running follower neither appends the drop nor deposes its leader")
	}
	knownissue.ExpectFailure(t, violation)
}
