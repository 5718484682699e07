package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// steppedLoop runs the Raft loop and the append worker on the test's goroutine.
type steppedLoop struct {
	*loop
	t *testing.T
	// emitted holds the messages of every Ready, including those that the loop did not send.
	emitted []*raftpb.Message
}

func newSteppedLoop(t *testing.T, r *Replica) *steppedLoop {
	raftLoop, err := newLoop(r)
	requireNoError(t, err)
	return &steppedLoop{loop: raftLoop, t: t}
}

// runWithoutDisk handles raft's output, and leaves its storage messages queued.
func (s *steppedLoop) runWithoutDisk() {
	for s.raw.HasReady() {
		ready := s.raw.Ready()
		s.emitted = append(s.emitted, ready.Messages...)
		requireNoError(s.t, s.handleReady(ready))
	}
}

// writeQueuedMessages runs one iteration of the append worker, and reports whether it had any work.
func (s *steppedLoop) writeQueuedMessages() bool {
	s.runWithoutDisk()
	messages, isSyncRequested := s.appender.takeQueue()
	requireNoError(s.t, s.appender.write(messages, isSyncRequested))
	requireNoError(s.t, s.completeAppends(messages))
	s.runWithoutDisk()
	return len(messages) > 0
}

func (s *steppedLoop) runUntilIdle() {
	for isBusy := true; isBusy; {
		isBusy = s.writeQueuedMessages()
	}
}

// receiveFrom delivers a message of term 2.
func (s *steppedLoop) receiveFrom(nodeID uint64, kind raftpb.MessageType, message *raftpb.Message) {
	message.Type, message.From, message.To, message.Term =
		kind.Enum(), new(getTestReplicaID(nodeID)), &s.replicaID, new(uint64(2))
	requireNoError(s.t, s.receiveMessage(message))
	s.runWithoutDisk()
}

// takeEmitted returns the messages of a kind to a node, and forgets all messages.
func (s *steppedLoop) takeEmitted(nodeID uint64, kind raftpb.MessageType) (messages []*raftpb.Message) {
	for _, message := range s.emitted {
		if message.GetTo() == getTestReplicaID(nodeID) && message.GetType() == kind {
			messages = append(messages, message)
		}
	}
	s.emitted = nil
	return messages
}

// proposeWrites proposes writes in term 2. The catalog refuses them, so they need no store.
func (s *steppedLoop) proposeWrites(writeCount, valueBytes int) {
	write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Value: make([]byte, valueBytes)}}}
	for range writeCount {
		data, err := encodeEntry(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}})
		requireNoError(s.t, err)
		s.unproposed = append(s.unproposed,
			&proposal{data: data, term: 2, release: func(bool) {}, done: make(chan struct{})})
	}
	s.submitProposals()
	s.runUntilIdle()
}

// newLeaderOfLaggingFollower returns the leader of term 2. Node 2 has acknowledged its 20 writes, and node 3 nothing.
func newLeaderOfLaggingFollower(t *testing.T) *steppedLoop {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	requireNoError(t, s.raw.Campaign())
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		s.runUntilIdle()
		s.receiveFrom(2, kind, &raftpb.Message{})
	}
	s.proposeWrites(20, 100)
	s.receiveFrom(2, raftpb.MsgAppResp, &raftpb.Message{Index: new(uint64(22))})
	if s.runUntilIdle(); s.appliedIndex != 22 {
		t.Fatalf("the leader has applied index %d; expected 22", s.appliedIndex)
	}
	s.emitted = nil
	return s
}

func TestDelayedAcknowledgementsCauseOneSnapshot(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	captured, err := s.captureTruncationPoint()
	requireNoError(t, err)
	requireNoError(t, s.log.Truncate(captured.snapshot))
	for index := uint64(2); index < 12; index++ {
		s.receiveFrom(3, raftpb.MsgAppResp, &raftpb.Message{Index: &index})
	}
	if count := len(s.takeEmitted(3, raftpb.MsgSnap)); count != 1 {
		t.Fatalf("10 delayed acknowledgements caused %d snapshots; expected 1", count)
	}

	// The snapshot is lost. After the timeout, the follower rejects a probe at its index.
	s.config.ElectionTimeout = -time.Second
	s.tick()
	s.receiveFrom(3, raftpb.MsgAppResp,
		&raftpb.Message{Index: &captured.index, Reject: new(true), RejectHint: new(uint64(11))})
	if count := len(s.takeEmitted(3, raftpb.MsgSnap)); count != 1 {
		t.Errorf("a lost snapshot was repeated %d times; expected 1", count)
	}
}

func TestReadRoundsRepeatProbeOncePerTick(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	done := make(chan struct{})
	s.reads.join(done)
	s.startReadBatch()
	s.runWithoutDisk()
	heartbeat := s.takeEmitted(3, raftpb.MsgHeartbeat)[0]
	for range 100 {
		s.receiveFrom(3, raftpb.MsgHeartbeatResp, &raftpb.Message{Context: heartbeat.Context})
	}
	s.tick()
	s.runWithoutDisk()
	if count := len(s.takeEmitted(3, raftpb.MsgApp)); count != 1 {
		t.Errorf("100 heartbeat responses in one tick caused %d probes; expected 1", count)
	}
	if !isClosed(done) {
		t.Error("the responses of the probed follower did not confirm the read")
	}
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Entry 2 was acknowledged to its client, and a crash lost the commit index, which is not synced.
func TestRestartedSingleVoterReadsItsWholeLog(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(1))
	requireNoError(t, r.log.Append(nil, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1))}}))
	s := newSteppedLoop(t, r)
	requireNoError(t, s.raw.Campaign())
	for !s.GetLeadership().IsLeader {
		s.writeQueuedMessages()
	}
	done := make(chan struct{})
	batch := s.reads.join(done)
	s.startReadBatch()
	if s.runWithoutDisk(); isClosed(done) {
		t.Fatalf("the read ended at applied index %d with error %v; expected it to wait for index 2",
			s.appliedIndex, batch.err)
	}
	if s.runUntilIdle(); !isClosed(done) || batch.err != nil {
		t.Errorf("the read has not succeeded at applied index %d; its error is %v", s.appliedIndex, batch.err)
	}
}

func TestForwardedProposalsFitInMessages(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	s.receiveFrom(2, raftpb.MsgHeartbeat, &raftpb.Message{})
	const writeCount = 30
	s.proposeWrites(writeCount, maxMessageBytes/4)
	entryCount := 0
	for _, message := range s.takeEmitted(2, raftpb.MsgProp) {
		if entryCount += len(message.Entries); proto.Size(message) > maxMessageBytes {
			t.Errorf("a message has %d bytes; the limit is %d", proto.Size(message), maxMessageBytes)
		}
	}
	if entryCount != writeCount {
		t.Errorf("%d proposals were forwarded; expected %d", entryCount, writeCount)
	}
}

// Each snapshot resets the leader's window, so the window does not bound what a follower has queued.
func TestStalledFollowerBoundsItsAppendQueue(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s, data := newSteppedLoop(t, r), make([]byte, maxMessageBytes)
	receiveSnapshotAndProbe := func(index uint64) {
		snapshot, err := newSnapshot(copyCatalog(t, s.Replica), index, 2)
		requireNoError(t, err)
		s.receiveFrom(2, raftpb.MsgSnap, &raftpb.Message{Snapshot: snapshot})
		entries := []*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(2)), Data: data}}
		s.receiveFrom(2, raftpb.MsgApp, &raftpb.Message{Index: &index, LogTerm: new(uint64(2)), Entries: entries})
	}
	takeQueuedBytes := func() (sizeBytes int) {
		messages, _ := s.appender.takeQueue()
		for _, message := range messages {
			sizeBytes += len(message.Entries) * len(data)
		}
		return sizeBytes
	}
	for index := uint64(10); index <= 2000; index += 10 {
		receiveSnapshotAndProbe(index)
	}
	if sizeBytes := takeQueuedBytes(); sizeBytes > maxQueuedAppendBytes {
		t.Errorf("the append queue has %d bytes; the limit is %d", sizeBytes, maxQueuedAppendBytes)
	}
	if receiveSnapshotAndProbe(3000); takeQueuedBytes() == 0 {
		t.Error("the follower accepts no entry after its queue has emptied")
	}
}
