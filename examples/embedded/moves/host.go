// Package moves is everything that the store of package kv adds in order to move a partition to another group. It
// replaces kv.StateMachine, and implements the interfaces of package move on the same Raft log and database.
package moves

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// snapshotTimeout ends the wait of a snapshot that no majority is ready for. Raft then tries a later one.
const snapshotTimeout = 30 * time.Second

// host is one node's raft.FSM and kv.Partitions.
type host struct {
	node    *kv.Node
	groupID uint64
	member  *member.Member
	// replayIndex is the last index of the log at the start. hasReplayedLog is true once a later entry is applied.
	replayIndex    uint64
	hasReplayedLog atomic.Bool
}

// Serve runs node as a member of group groupID. It returns only after a failure.
func Serve(node *kv.Node, groupID uint64, moverConfig mover.Config) (err error) {
	h, self := &host{node: node, groupID: groupID}, node.Config.Self
	if h.replayIndex, err = node.Log.LastIndex(); err != nil {
		return err
	}
	stagingDirectory := filepath.Join(node.Config.Directory, "staging")
	// A store's ID can spell a partition's name, so only a directory that has never had a member is checked.
	if _, err := os.Stat(stagingDirectory); err != nil {
		if hasPlainKey, _, err := kv.ClassifyRecords(node.Database); err != nil || hasPlainKey {
			return cmp.Or(err, fmt.Errorf("%s holds the records of plainkv; write them to a new group", node.Config.Directory))
		}
	}
	newReadPacer := func() pacing.Pacer { return h.member.Budget.NewReadPacer(&clusterpb.ExportRequest{}) }
	h.member, err = member.Open(member.Config{
		ClusterID: "embedded", Address: clusterpb.NewPeerAddress(groupID, self.ID, self.GetAddress(peerPortOffset)),
		Group: group{h}, Storage: newStorage(node.Database, newReadPacer), Mover: moverConfig, Logger: slog.Default(),
		StagingDirectory: stagingDirectory, ComputeChunkSummary: computeChunkSummary,
		Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
		},
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", self.GetAddress(peerPortOffset))
	if err != nil {
		return err
	}
	// If Raft has a snapshot, it replaces this catalog.
	h.member.Restore(catalog.New(listCatalogMembers(node.Config.Members)), 0)
	if err := node.StartRaft(h); err != nil {
		return err
	}
	node.Raft.RegisterObserver(raft.NewObserver(nil, false, func(*raft.Observation) bool {
		h.member.NotifyChange()
		return false
	}))
	failures := make(chan error, 2)
	go func() { failures <- h.member.Run(context.Background(), listener) }()
	go func() { failures <- node.Serve(h.newHandler()) }()
	return <-failures
}

type outcome struct {
	result move.Result
	err    error
}

// Apply returns the channel of the entry's outcome. It does not wait, so a store that lacks a file delays no other.
func (h *host) Apply(entry *raft.Log) any {
	command, err := decodeCommand(entry.Data)
	if err != nil {
		log.Fatalf("apply log index %d: %v", entry.Index, err)
	}
	done := make(chan outcome, 1)
	h.member.Apply(move.Entry{
		Index: entry.Index, Term: entry.Term, Command: command, SizeBytes: len(entry.Data),
		Done: func(result move.Result, err error) { done <- outcome{result, err} },
	})
	h.hasReplayedLog.Store(entry.Index > h.replayIndex)
	return done
}

func (h *host) proposeEntry(ctx context.Context, entry []byte) (move.Result, error) {
	done, err := h.node.Propose(ctx, entry)
	if err != nil {
		return move.Result{}, err
	}
	select {
	case applied := <-done.(chan outcome):
		return applied.result, applied.err
	case <-ctx.Done():
		return move.Result{}, ctx.Err()
	}
}

// Snapshot captures the catalog and its index. A follower that restores it gets the records from its peers.
func (h *host) Snapshot() (raft.FSMSnapshot, error) {
	snapshot, err := h.member.CaptureSnapshot()
	return kv.SnapshotFunc(func(output io.Writer) error {
		ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
		defer cancel()
		if err := h.member.WaitUntilTruncatable(ctx, snapshot); err != nil {
			return err
		}
		_, err := output.Write(snapshot.Encode())
		return err
	}), err
}

func (h *host) Restore(snapshot io.ReadCloser) error { return h.member.RestoreSnapshot(snapshot) }
