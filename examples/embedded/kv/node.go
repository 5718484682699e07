package kv

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"time"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
)

const (
	raftPortOffset = 1
	// requestTimeout bounds a client's request, and the wait for space in Raft's queue.
	requestTimeout = 10 * time.Second
	// A Badger transaction holds at most 15% of a memtable.
	memtableBytes = 256 << 20
	// Larger values go to Badger's value log, so compactions do not rewrite them.
	valueThresholdBytes = 1 << 10
)

// Node is one member of a group.
type Node struct {
	Config   Config
	Database *badger.DB
	Log      *raftboltdb.BoltStore
	// Raft is nil until StartRaft returns.
	Raft *raft.Raft
}

// OpenDatabase opens a Badger database in which each commit is durable.
func OpenDatabase(directory string) (*badger.DB, error) {
	return badger.Open(badger.DefaultOptions(directory).WithSyncWrites(true).WithDetectConflicts(false).
		WithMemTableSize(memtableBytes).WithValueThreshold(valueThresholdBytes).
		WithVerifyValueChecksum(true).WithLoggingLevel(badger.WARNING))
}

// OpenNode opens the node's database and log. Both are safe against a crash, so a node stops by exiting.
func OpenNode(config Config) (*Node, error) {
	database, err := OpenDatabase(filepath.Join(config.Directory, "data"))
	if err != nil {
		return nil, err
	}
	options := &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}
	log, err := raftboltdb.New(raftboltdb.Options{Path: filepath.Join(config.Directory, "log"), BoltOptions: options})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Node{Config: config, Database: database, Log: log}, nil
}

// GetRaftServer returns Raft's name and address for m.
func (m Member) GetRaftServer() raft.Server {
	id, address := strconv.FormatUint(m.ID, 10), m.GetAddress(raftPortOffset)
	return raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(address)}
}

// StartRaft restores machine from the latest snapshot, and starts to apply the log to it.
func (n *Node) StartRaft(machine raft.FSM) error {
	self, config := n.Config.Self.GetRaftServer(), raft.DefaultConfig()
	config.LocalID, config.BatchApplyCh = self.ID, true
	config.Logger = hclog.New(&hclog.LoggerOptions{Name: "raft", Level: hclog.Info})
	config.ElectionTimeout, config.HeartbeatTimeout = n.Config.ElectionTimeout, n.Config.ElectionTimeout
	config.LeaderLeaseTimeout, config.CommitTimeout = n.Config.ElectionTimeout, 10*time.Millisecond
	config.SnapshotThreshold, config.TrailingLogs = n.Config.SnapshotEntries, n.Config.SnapshotEntries
	config.SnapshotInterval = time.Second
	snapshots, err := raft.NewFileSnapshotStoreWithLogger(n.Config.Directory, 1, config.Logger)
	if err != nil {
		return err
	}
	transport, err := raft.NewTCPTransportWithLogger(string(self.Address), nil, 3, requestTimeout, config.Logger)
	if err != nil {
		return err
	}
	var group raft.Configuration
	for _, member := range n.Config.Members {
		group.Servers = append(group.Servers, member.GetRaftServer())
	}
	err = raft.BootstrapCluster(config, n.Log, n.Log, snapshots, transport, group)
	if err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		return err
	}
	n.Raft, err = raft.NewRaft(config, machine, n.Log, n.Log, snapshots, transport)
	return err
}

// Propose commits entry, and returns the result of the state machine's Apply. After an error, it may still commit.
func (n *Node) Propose(ctx context.Context, entry []byte) (any, error) {
	future := n.Raft.Apply(entry, requestTimeout)
	if err := WaitForFuture(ctx, future); err != nil {
		return nil, err
	}
	return future.Response(), nil
}

// ConfirmLeader returns nil once this node, as the leader, has applied every entry that was committed before the call.
func (n *Node) ConfirmLeader(ctx context.Context) error {
	return WaitForFuture(ctx, n.Raft.Barrier(requestTimeout))
}

// WaitForFuture returns the error of future or, if that ends first, of ctx.
func WaitForFuture(ctx context.Context, future raft.Future) error {
	done := make(chan error, 1)
	go func() { done <- future.Error() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Serve answers HTTP requests, and reclaims the space of old values. It returns only after a failure.
func (n *Node) Serve(handler http.Handler) error {
	go func() {
		for range time.Tick(time.Minute) {
			// Each call rewrites one file, and fails once none is half garbage.
			for n.Database.RunValueLogGC(0.5) == nil {
			}
		}
	}()
	server := &http.Server{
		Addr: n.Config.Self.GetAddress(0), ReadTimeout: requestTimeout,
		Handler: http.TimeoutHandler(http.MaxBytesHandler(handler, MaxWriteBytes), requestTimeout, "timeout\n"),
	}
	return fmt.Errorf("serve HTTP: %w", server.ListenAndServe())
}
