package replica

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

func getTestReplicaID(nodeID uint64) uint64 { return nodeID<<32 | 1 }

// newVoters returns members without addresses, so that nothing is sent to them.
func newVoters(count uint64) (members []*clusterpb.Member) {
	for id := uint64(1); id <= count; id++ {
		members = append(members, &clusterpb.Member{NodeId: id, ReplicaId: getTestReplicaID(id), Voter: true})
	}
	return members
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTestReplica returns node 1 of a new group of members, with its log at index 1 and term 1.
func newTestReplica(t *testing.T, members []*clusterpb.Member) (*Replica, *vfs.MemFS) {
	t.Helper()
	fs, logger := vfs.NewCrashableMem(), slog.New(slog.NewTextHandler(t.Output(), nil))
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	area, err := staging.Open(durablefs.Adapt(fs), "/data/staging")
	requireNoError(t, err)
	engine := partition.NewEngine(partition.EngineConfig{FS: fs, Logger: logger})
	t.Cleanup(engine.Close)
	r, err := Open(Config{
		NodeID: 1, FS: fs, Directory: "/data", Staging: area,
		Budget: pacing.NewBudget(pacing.Config{Logger: logger}), Logger: logger,
		Bulk: bulk.NewService(bulk.Config{}), Engine: engine, ElectionTimeout: time.Minute,
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, r.Close()) })
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = getTestReplicaID(1) })
	requireNoError(t, r.bootstrap(members))
	return r, fs
}

// setPeerStatus records status as the answer of a live and current node.
func setPeerStatus(r *Replica, nodeID uint64, status *clusterpb.ReplicaStatus) {
	status.ReplicaId = getTestReplicaID(nodeID)
	r.peers.peers[nodeID] = &peer{status: status, isLive: true, isRecent: true, isCaughtUp: true, expiresAt: time.Now().Add(time.Hour)}
}

func TestAcknowledgedStateExposesOldLog(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledged *clusterpb.AcknowledgedState
		isLost       bool
	}{
		"the same state": {
			&clusterpb.AcknowledgedState{Term: 5, Vote: getTestReplicaID(2), MatchIndex: 2}, false,
		},
		"a vote in an earlier term": {&clusterpb.AcknowledgedState{Term: 4, Vote: getTestReplicaID(3)}, false},
		"a later term":              {&clusterpb.AcknowledgedState{Term: 6}, true},
		"a later index":             {&clusterpb.AcknowledgedState{Term: 5, MatchIndex: 3}, true},
		"another vote in the term":  {&clusterpb.AcknowledgedState{Term: 5, Vote: getTestReplicaID(3)}, true},
	} {
		r, _ := newTestReplica(t, newVoters(3))
		hardState := &raftpb.HardState{Term: new(uint64(5)), Vote: new(getTestReplicaID(2))}
		requireNoError(t, r.log.Append(hardState, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(5))}}))
		_, err := r.ExchangeStatus(&clusterpb.ReplicaStatus{
			NodeId: 2, AcknowledgedStates: map[uint64]*clusterpb.AcknowledgedState{
				getTestReplicaID(1): test.acknowledged,
			},
		})
		requireNoError(t, err)
		if err := checkRunningLog(r); isOldLog(err) != test.isLost {
			t.Errorf("%s: the check returns %v; expected lost state: %t", name, err, test.isLost)
		}
	}
}

func TestRetiredReplicaIDIsLostState(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	members := newVoters(3)
	members[0].ReplicaId++
	_, err := r.ExchangeStatus(&clusterpb.ReplicaStatus{
		NodeId: 2, NewestMembers: members, NewestMembersPosition: &clusterpb.LogPosition{Index: 9, Term: 2},
	})
	requireNoError(t, err)
	if err := checkRunningLog(r); !isOldLog(err) {
		t.Errorf("the check returns %v; expected an old log", err)
	}
}

func TestStartedReplicaSupportsNoCandidateBehindLiveVoter(t *testing.T) {
	r, fs := newTestReplica(t, newVoters(3))
	r, _ = reopenAfterCrash(t, r, fs)
	setPeerAnswers(r, &clusterpb.ReplicaStatus{LastLogTerm: 3, LastLogIndex: 10}, &clusterpb.ReplicaStatus{})
	requireNoError(t, r.waitForAdmission(t.Context()))
	raftLoop := newSteppedLoop(t, r)
	// The rule outlasts the voter that is ahead.
	setPeerAnswers(r, nil, &clusterpb.ReplicaStatus{})
	isSafe := func(term, index uint64) bool {
		return raftLoop.isVoteSafe(&raftpb.Message{Type: raftpb.MsgVote.Enum(), LogTerm: &term, Index: &index})
	}
	if actual, expected := [4]bool{isSafe(3, 9), isSafe(2, 11), isSafe(3, 10), isSafe(4, 1)},
		[4]bool{false, false, true, true}; actual != expected {
		t.Errorf("the votes are safe: %v; expected %v", actual, expected)
	}
}

func TestVoterThatLacksOnlyIncomingPartitionCanLead(t *testing.T) {
	const ownedID, incomingID = 7, 8
	r, _ := newTestReplica(t, newVoters(3))
	for index, command := range []*clusterpb.Command{
		{Kind: &clusterpb.Command_CreatePartition{
			CreatePartition: &clusterpb.CreatePartition{Id: ownedID, Partition: "owned"},
		}},
		{Kind: &clusterpb.Command_BeginIncoming{
			BeginIncoming: &clusterpb.BeginIncoming{MoveId: incomingID, Partition: "incoming"},
		}},
	} {
		applyCommand(t, r, uint64(index+2), command)
	}
	canLead := func(isCatalogCurrent bool, laggingID uint64) bool {
		status := &clusterpb.ReplicaStatus{ReplicaId: getTestReplicaID(2), LaggingStoreIds: []uint64{laggingID}}
		r.peers.peers[2] = &peer{status: status, isLive: true, isCatalogCurrent: isCatalogCurrent, expiresAt: time.Now().Add(time.Hour)}
		return r.canLead(newVoters(3)[1])
	}
	if actual, expected := [3]bool{canLead(true, incomingID), canLead(true, ownedID), canLead(false, incomingID)},
		[3]bool{true, false, false}; actual != expected {
		t.Errorf("the voter can lead: %v; expected %v", actual, expected)
	}
}

// startLoop runs the Raft loop and the append worker until the test ends. The channel gets the loop's error.
func startLoop(t *testing.T, raftLoop *loop) <-chan error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var workers sync.WaitGroup
	loopErrors := make(chan error, 1)
	workers.Go(func() { loopErrors <- raftLoop.run(ctx) })
	workers.Go(func() { _ = raftLoop.appender.run(ctx) })
	t.Cleanup(workers.Wait)
	t.Cleanup(cancel)
	return loopErrors
}

func newMessageFromLeader(kind raftpb.MessageType, commitIndex uint64) *raftpb.Message {
	return &raftpb.Message{
		Type: kind.Enum(), From: new(getTestReplicaID(2)), To: new(getTestReplicaID(1)), Term: new(uint64(2)),
		Commit: &commitIndex,
	}
}

func TestHeartbeatPastTheLogIsLostState(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	raftLoop, err := newLoop(r)
	requireNoError(t, err)
	r.messages <- newMessageFromLeader(raftpb.MsgHeartbeat, 2)
	if err := <-startLoop(t, raftLoop); !isOldLog(err) {
		t.Errorf("the loop returns %v; expected an old log", err)
	}
}

type unreadableStorage struct{ raft.Storage }

func (unreadableStorage) Entries(_, _, _ uint64) ([]*raftpb.Entry, error) {
	return nil, raftlog.ErrCorrupt
}

func TestUnreadableLogReopensTheReplica(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	requireNoError(t, r.log.Append(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(2))},
		[]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}))
	raftLoop, err := newLoop(r)
	requireNoError(t, err)
	raftLoop.raw, err = raft.NewRawNode(&raft.Config{
		ID: raftLoop.replicaID, ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, MaxInflightMsgs: 1,
		MaxSizePerMsg:      maxMessageBytes,
		AsyncStorageWrites: true, Applied: 1, Storage: raftStorage{unreadableStorage{r.log}, r},
	})
	requireNoError(t, err)
	err = <-startLoop(t, raftLoop)
	if !errors.Is(err, raftlog.ErrCorrupt) || isOldLog(err) ||
		!errors.Is(r.handleStop(t.Context(), err), ErrReopen) {
		t.Errorf("the loop returns %v; expected a read error that reopens the replica", err)
	}
}

func TestCommittedPromotionSurvivesPowerLoss(t *testing.T) {
	members := newVoters(3)
	members[0].Voter = false
	r, fs := newTestReplica(t, members)
	raftLoop, err := newLoop(r)
	requireNoError(t, err)
	startLoop(t, raftLoop)
	waitUntilDurable := func(lastIndex, commitIndex uint64) {
		t.Helper()
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
			recovered, err := raftlog.Open(fs.CrashClone(vfs.CrashCloneCfg{}), r.getLogDirectory())
			requireNoError(t, err)
			hardState, _, _ := recovered.InitialState()
			recoveredIndex, _ := recovered.LastIndex()
			requireNoError(t, recovered.Close())
			if recoveredIndex == lastIndex && hardState.GetCommit() == commitIndex {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("a power loss keeps index %d and commit index %d; expected %d and %d",
					recoveredIndex, hardState.GetCommit(), lastIndex, commitIndex)
			}
		}
	}
	command, err := encodeEntry(&clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{
		ChangeMember: &clusterpb.ChangeMember{
			Action: clusterpb.ChangeMember_ACTION_PROMOTE, NodeId: 1, ReplicaId: raftLoop.replicaID,
		},
	}})
	requireNoError(t, err)
	setEntryHeader(command, entryHeader{term: 2})
	data, err := proto.Marshal(&raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &raftLoop.replicaID}},
		Context: command,
	})
	requireNoError(t, err)
	message := newMessageFromLeader(raftpb.MsgApp, 1)
	message.Index, message.LogTerm = new(uint64(1)), new(uint64(1))
	message.Entries = []*raftpb.Entry{
		{Type: raftpb.EntryConfChangeV2.Enum(), Index: new(uint64(2)), Term: new(uint64(2)), Data: data},
	}
	r.messages <- message
	waitUntilDurable(2, 1)
	r.messages <- newMessageFromLeader(raftpb.MsgHeartbeat, 2)
	waitUntilDurable(2, 2)
}

// The log's snapshot lists the initial members until the first truncation, whatever has replaced them.
func TestRestartKeepsMembershipAndAcknowledgedStatesPastTheSnapshot(t *testing.T) {
	r, fs := newTestReplica(t, newVoters(3))
	members := newVoters(4)
	members[1].ReplicaId++
	members = slices.Delete(members, 2, 3)
	r.peers.observeMembers(members, &clusterpb.LogPosition{Index: 9, Term: 2})
	r.peers.recordAcknowledgedState(members[2].ReplicaId, &clusterpb.AcknowledgedState{Term: 7})
	requireNoError(t, newAppender(r).write(nil, true))

	config := r.config
	config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	config.FS.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40})
	restarted, err := Open(config)
	requireNoError(t, err)
	defer restarted.Close()
	for _, member := range members[1:] {
		restarted.peers.peers[member.NodeId] = &peer{
			status: &clusterpb.ReplicaStatus{ReplicaId: member.ReplicaId}, isLive: true, hasEnded: true,
		}
	}
	if waitReason, err := restarted.tryAdmission(t.Context()); waitReason != "" || err != nil {
		t.Errorf("admission waits because %q, with error %v; expected neither", waitReason, err)
	}
	if acknowledged := restarted.GetStatus().AcknowledgedStates[members[2].ReplicaId]; acknowledged.GetTerm() != 7 {
		t.Errorf("the acknowledged state of the newest member is %v; expected term 7", acknowledged)
	}
}

// applyCommand applies command outside the Raft loop, and requires that the catalog accepts it.
func applyCommand(t *testing.T, r *Replica, index uint64, command *clusterpb.Command) {
	t.Helper()
	r.moves.Apply(move.Entry{Index: index, Command: command, Done: func(_ move.Result, err error) {
		requireNoError(t, err)
	}})
}

// copyCatalog returns a copy of the replica's catalog.
func copyCatalog(t *testing.T, r *Replica) (copied *catalog.Catalog) {
	t.Helper()
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		encoded, err := current.Encode()
		requireNoError(t, err)
		copied, err = catalog.Decode(encoded)
		requireNoError(t, err)
	})
	return copied
}

// replaceMoves makes a change of r.config take effect in the stores. The catalog must not have any yet.
func replaceMoves(t *testing.T, r *Replica) {
	t.Helper()
	current := copyCatalog(t, r)
	r.moves = move.New(r.newMoveConfig())
	r.moves.Restore(current, r.appliedIndex)
}
