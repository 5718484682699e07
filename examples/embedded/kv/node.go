package kv

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
)

const (
	raftPortOffset = 1
	logFileName    = "log"
	// requestTimeout bounds a client's request, and the wait for space in Raft's queue.
	requestTimeout = 10 * time.Second
)

// Node is one member of a group.
type Node struct {
	Config   Config
	Database *badger.DB
	Log      LogStore
	// Raft is nil until StartRaft returns.
	Raft *raft.Raft
	// StateMachine.Restore holds restoreMutex, and increments restoreCount.
	restoreMutex sync.RWMutex
	restoreCount atomic.Uint64
	// joinGroup sets these.
	transport *guardedTransport
	snapshots raft.SnapshotStore
}

// OpenNode opens the node's database and log. Both are safe against a crash, so a node stops by exiting. After a
// reboot it waits for every other member.
func OpenNode(config Config) (*Node, error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	// The log comes first, because its lock keeps a second process from the database's files.
	log, err := openLog(config)
	if err != nil {
		return nil, err
	}
	node := &Node{Config: config, Log: log}
	// A damaged database ends the process, so the peers get this node's state first. A node without a log must instead
	// check that its database is empty first.
	if term, _ := log.GetUint64(currentTermKey); term > bootstrapTerm && len(config.Members) > 1 {
		if err := node.joinGroup(); err != nil {
			return nil, errors.Join(err, log.Close())
		}
	}
	err = addRecoverySteps(restorationSteps, func() (err error) {
		node.Database, err = OpenDatabase(filepath.Join(config.Directory, "data"))
		return err
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return node, nil
}

// openLog opens, locks and verifies the log in config.Directory.
func openLog(config Config) (LogStore, error) {
	options := &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType, Timeout: time.Second}
	path := filepath.Join(config.Directory, logFileName)
	if err := checkMetaPages(path); err != nil { // Opening the log would overwrite a damaged one.
		return LogStore{}, fmt.Errorf("the log is damaged: %w. %s", err, replacementSteps)
	}
	entries, err := raftboltdb.New(raftboltdb.Options{Path: path, BoltOptions: options})
	if err != nil {
		return LogStore{}, fmt.Errorf("open and lock the log in %s: %w", config.Directory, err)
	}
	log := LogStore{
		BoltStore: entries, electionStateMutex: &sync.Mutex{}, marker: &syncMarker{},
		isEndDeleted: &atomic.Bool{},
	}
	if log.endFile, err = os.OpenFile(path+".end", os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return LogStore{}, errors.Join(err, entries.Close())
	}
	if err := log.checkEnd(); err != nil {
		return LogStore{}, errors.Join(fmt.Errorf("the log is damaged: %w. %s", err, replacementSteps), log.Close())
	}
	if err := log.initializeElectionState(); err != nil {
		return LogStore{}, errors.Join(err, log.Close())
	}
	return log, nil
}

// GetRaftServer returns Raft's name and address for m.
func (m Member) GetRaftServer() raft.Server {
	id, address := strconv.FormatUint(m.ID, 10), m.GetAddress(raftPortOffset)
	return raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(address)}
}

func (n *Node) newRaftConfig() *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID, config.BatchApplyCh = n.Config.Self.GetRaftServer().ID, true
	config.Logger = hclog.New(&hclog.LoggerOptions{Name: "raft", Level: hclog.Info})
	config.ElectionTimeout, config.HeartbeatTimeout = n.Config.ElectionTimeout, n.Config.ElectionTimeout
	config.LeaderLeaseTimeout, config.CommitTimeout = n.Config.ElectionTimeout, 10*time.Millisecond
	config.SnapshotThreshold, config.TrailingLogs = n.Config.SnapshotEntries, n.Config.SnapshotEntries
	config.SnapshotInterval = time.Second
	return config
}

// joinGroup starts to answer the other members, and returns nil once the node may start Raft.
func (n *Node) joinGroup() error {
	self, config := n.Config.Self.GetRaftServer(), n.newRaftConfig()
	files, err := raft.NewFileSnapshotStoreWithLogger(n.Config.Directory, 1, config.Logger)
	if err != nil {
		return err
	}
	// With more calls in flight, a follower that rejects one can block the leader's replication to it for ever.
	network, err := raft.NewTCPTransportWithConfig(string(self.Address), nil,
		&raft.NetworkTransportConfig{MaxRPCsInFlight: 1, MaxPool: 3, Timeout: requestTimeout, Logger: config.Logger})
	if err != nil {
		return err
	}
	transport := &guardedTransport{NetworkTransport: network, marker: n.Log.marker, calls: make(chan raft.RPC)}
	var group raft.Configuration
	for _, member := range n.Config.Members {
		group.Servers = append(group.Servers, member.GetRaftServer())
	}
	if err := n.checkStoredMembers(files, group); err != nil {
		return err
	}
	snapshots := checkedSnapshotStore{files, group}
	bootstrap := func() error { return raft.BootstrapCluster(config, n.Log, n.Log, snapshots, transport, group) }
	n.transport, n.snapshots = transport, snapshots
	return n.formGroup(transport, snapshots, bootstrap)
}

// StartRaft restores machine from the latest snapshot, and starts to apply the log to it. A node without a log first
// waits for every other member.
func (n *Node) StartRaft(machine raft.FSM) error {
	if n.transport == nil {
		if err := n.joinGroup(); err != nil {
			return err
		}
	}
	return addRecoverySteps(replacementSteps, func() (err error) {
		cleaningMachine := logCleaningMachine{machine, n.Log, n.snapshots, n.transport}
		n.Raft, err = raft.NewRaft(n.newRaftConfig(), cleaningMachine, n.Log, n.Log, n.snapshots, n.transport)
		n.transport.isRaftRunning.Store(err == nil)
		return err
	})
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

// Serve answers HTTP requests. It returns only after a failure.
func (n *Node) Serve(handler http.Handler) error {
	server := &http.Server{
		Addr: n.Config.Self.GetAddress(0), ReadTimeout: requestTimeout,
		Handler: http.TimeoutHandler(http.MaxBytesHandler(handler, MaxWriteBytes), requestTimeout, "timeout\n"),
	}
	return fmt.Errorf("serve HTTP: %w", server.ListenAndServe())
}
