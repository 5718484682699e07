package replica

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

const (
	electionTicks  = 10
	heartbeatTicks = 2
	// inboxLength is a count. The bytes are bounded by the leader's maxInflightBytes and by the
	// proposal budget.
	inboxLength       = 1024
	maxMessageBytes   = 1 << 20
	maxInflightBytes  = 16 << 20
	maxInflightCount  = 4096
	maxCommittedBytes = 8 << 20
)

// loop is the state that only the Raft loop's goroutine uses.
type loop struct {
	*Replica
	raw       *raft.RawNode
	replicaID uint64
	appender  *appender
	backlog   *backlogReader

	lastLeaderAt time.Time
	// The messages of deposedNodeID are ignored until deposedUntil; see leaderRejection.
	deposedNodeID uint64
	deposedUntil  time.Time
	// pendingTickCount counts the ticks since raft's latest.
	pendingTickCount int
	silence          leaderSilence
	// tickFactor is the getTickFactor that the ticker has. isLeaderIdle is from the latest heartbeat, sent or received.
	tickFactor   int
	isLeaderIdle bool
	// electionCount counts the terms that this replica has entered since it last knew a leader, or since initialTerm.
	electionCount int
	initialTerm   uint64
	// replayedIndex is the commit index at the start. An earlier process can have applied the entries through it.
	replayedIndex uint64
	// lastID is the last ID given to a proposal or a read. It starts at a random value, so that the
	// results of other processes do not match.
	lastID uint64
	// unproposed holds the proposals that wait for their batch, and pending those in the log.
	unproposed        []*proposal
	hasUrgentProposal bool
	pending           map[uint64]*proposal
	// readBatches holds the reads that wait for their index or for the catalog to reach it.
	readBatches []*readBatch
	flow        flowControl
}

func newLoop(r *Replica) (*loop, error) {
	l := &loop{
		Replica: r, replicaID: r.peers.getReplicaID(), lastID: rand.Uint64(), pending: map[uint64]*proposal{},
		lastLeaderAt: time.Now(), tickFactor: 1,
	}
	l.appender, l.backlog, l.flow = newAppender(r), newBacklogReader(r), newFlowControl()
	l.initialTerm = l.appender.term
	l.replayedIndex, _ = r.log.GetCommitPosition()
	var err error
	l.raw, err = raft.NewRawNode(&raft.Config{
		ID: l.replicaID, ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		Storage: raftStorage{l.backlog, r}, Applied: r.appliedIndex, AsyncStorageWrites: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxCommittedBytes,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
		CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{
			Logger: slog.NewLogLogger(r.logger.With("component", "raft").Handler(), slog.LevelDebug),
		},
	})
	return l, err
}

func (l *loop) run(ctx context.Context) (err error) {
	defer recoverLogReadFailure(&err)
	defer l.backlog.reads.Wait()
	defer l.failPendingProposals(func(*proposal) bool { return true }, errStopped)
	tickInterval := l.config.ElectionTimeout / electionTicks
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		if factor := l.getTickFactor(); factor != l.tickFactor {
			l.tickFactor = factor
			ticker.Reset(time.Duration(factor) * tickInterval)
		}
		// A backlog of entries is read from the disk. Each phase therefore ends after tickInterval, so
		// that heartbeats are sent and answered meanwhile.
		for startedAt := time.Now(); l.raw.HasReady(); {
			if time.Since(startedAt) > tickInterval {
				notify.Wake(l.reads.wake)
				break
			}
			if err := l.handleReady(l.raw.Ready()); err != nil {
				return err
			}
			// The entries that have applied are no longer pending.
			if l.isProposalBatchDue() {
				l.submitProposals()
			}
			l.startReadBatch()
		}
		l.sendReadIndexResponses()
		isTickDue := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			isTickDue = true
		case message := <-l.heartbeats:
			err = l.receiveMessage(message)
		case message := <-l.messages:
			err = l.receiveMessage(message)
		case appended := <-l.appender.completed:
			err = l.completeAppends(appended)
		case chunk := <-l.backlog.completed:
			err = l.completeBacklogRead(chunk)
		case received := <-l.proposals:
			l.addProposal(received)
		case request := <-l.requests:
			request(l)
		case <-l.reads.wake:
		}
		// A select picks at random, so a busy loop could miss ticks, which send heartbeats, or count ticks
		// towards an election while the leader's heartbeat waits.
		for count := len(l.heartbeats); count > 0 && err == nil; count-- {
			err = l.receiveMessage(<-l.heartbeats)
		}
		select {
		case <-ticker.C:
			isTickDue = true
		default:
		}
		if isTickDue {
			l.tick()
		}
		// Whatever else has arrived shares this iteration's append and messages.
		for count, startedAt := len(l.messages), time.Now(); count > 0 && err == nil &&
			time.Since(startedAt) < tickInterval; count-- {
			err = l.receiveMessage(<-l.messages)
		}
		if err != nil {
			return err
		}
		for count := len(l.proposals); count > 0; count-- {
			l.addProposal(<-l.proposals)
		}
		if isTickDue || l.isProposalBatchDue() {
			l.submitProposals()
		}
		l.startReadBatch()
	}
}

// runInLoop calls request on the Raft loop's goroutine, and does not wait for it.
func (r *Replica) runInLoop(ctx context.Context, request func(*loop)) error {
	select {
	case r.requests <- request:
		return nil
	case <-r.stopped.GetChannel():
		return r.NewNotLeaderError()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *loop) tick() {
	now := time.Now()
	l.tickFlowControl(now)
	l.pendingTickCount += l.tickFactor
	if l.pendingTickCount >= max(l.getTimeoutFactor(), l.getBackoffFactor()) {
		l.pendingTickCount = 0
		l.tickRaft()
	}
	if l.GetLeadership().NodeID != 0 {
		l.lastLeaderAt = now
	}
	l.expireProposals(now)
	l.backlog.expireChunks(now)
	l.expireReadBatches(now)
	if status := l.raw.BasicStatus(); status.RaftState == raft.StateLeader {
		l.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			l.peers.recordAcknowledgedState(id,
				&clusterpb.AcknowledgedState{MatchIndex: min(progress.Match, status.GetCommit())})
		})
	}
}

// Deliver passes a message from a peer to the Raft loop. It drops it if the loop is not running.
func (r *Replica) Deliver(ctx context.Context, message *raftpb.Message) error {
	if !r.IsRunning() {
		return nil
	}
	inbox := r.messages
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgVote, raftpb.MsgVoteResp:
		inbox = r.heartbeats
	}
	select {
	case inbox <- message:
	case <-r.stopped.GetChannel():
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (l *loop) receiveMessage(message *raftpb.Message) error {
	if message.GetTo() != l.replicaID || l.isFromDeposedLeader(message) {
		return nil
	}
	switch message.GetType() {
	case raftpb.MsgUnreachable:
		l.raw.ReportUnreachable(message.GetFrom())
		return nil
	case raftpb.MsgSnapStatus:
		l.raw.ReportSnapshot(message.GetFrom(), raft.SnapshotFailure)
		return nil
	case raftpb.MsgApp, raftpb.MsgSnap:
		if isChecked, err := l.checkDivergence(message); err != nil || !isChecked {
			return err
		}
		if l.appender.isFull() {
			return nil
		}
		if l.lacksSpaceToAppend(message) {
			l.unappendedTerm.Store(message.GetTerm())
			return nil
		}
	case raftpb.MsgHeartbeat:
		// A leader sends only a commit index that this replica has acknowledged. raft panics if the log lacks it.
		if lastIndex, _ := l.log.LastIndex(); message.GetCommit() > lastIndex {
			return stopError{admission.ExcludeOldLog(
				fmt.Sprintf("it acknowledged index %d and its log ends at %d", message.GetCommit(), lastIndex))}
		}
	case raftpb.MsgAppResp, raftpb.MsgVoteResp:
		// A replica sends these only after its term and vote are durable.
		acknowledged := &clusterpb.AcknowledgedState{Term: message.GetTerm()}
		if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
			acknowledged.Vote = l.replicaID
		}
		l.peers.recordAcknowledgedState(message.GetFrom(), acknowledged)
	}
	if l.isVoteSafe(message) {
		l.observeLeaderSilence(message)
		l.observeActivity(message)
		l.stepOrDefer(message)
	}
	return nil
}

func (l *loop) handleReady(ready raft.Ready) error {
	if ready.SoftState != nil || !raft.IsEmptyHardState(ready.HardState) {
		l.updateLeadership()
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			l.appender.enqueue(message)
		case message.GetTo() == raft.LocalApplyThread:
			if err := l.applyEntries(message.GetEntries()); err != nil {
				return err
			}
			l.stepResponses(message)
		case !l.isVoteSafe(message):
		case message.GetType() == raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		default:
			l.announceIdleness(message)
			l.sendOrDefer(message)
		}
	}
	// raft emits vote requests before their term is durable, and the other voters alone are a quorum. A replica that
	// led and crashed before that sync could then lead the same term again, with different entries.
	if len(voteRequests) > 0 {
		l.appender.enqueue(&raftpb.Message{From: &l.replicaID, Responses: voteRequests})
	}
	l.completeReadBatches(ready.ReadStates)
	return nil
}

func (l *loop) updateLeadership() {
	status := l.raw.BasicStatus()
	current := Leadership{
		NodeID: getNodeID(status.Lead), Term: status.GetTerm(), IsLeader: status.RaftState == raft.StateLeader,
	}
	previous := l.GetLeadership()
	if current == previous {
		return
	}
	l.leadership.Store(&current)
	l.isLeaderIdle = false
	l.activity.MarkActive()
	if current.NodeID != 0 {
		l.electionCount = 0
	} else if current.Term > max(previous.Term, l.initialTerm) {
		l.electionCount++
	}
	l.failReadBatches(func(*readBatch) bool { return true })
	l.moves.NotifyChange()
	if current.NodeID != previous.NodeID {
		l.logger.Info("leader changed", "leader", current.NodeID, "term", current.Term)
	}
}

// completeAppends handles the storage messages that the append worker has made durable.
func (l *loop) completeAppends(appended []*raftpb.Message) error {
	for _, message := range appended {
		if snapshot := message.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
			l.failPendingProposals(func(*proposal) bool { return true }, errOutcomeUnknown)
			if err := l.installSnapshot(snapshot); err != nil {
				return err
			}
			l.logger.Info("restored a catalog snapshot", "index", l.appliedIndex)
		}
		l.stepResponses(message)
	}
	return nil
}

// stepResponses delivers the responses of a storage message that are addressed to this replica.
func (l *loop) stepResponses(message *raftpb.Message) {
	for _, response := range message.GetResponses() {
		if response.GetTo() == l.replicaID {
			_ = l.raw.Step(response)
		}
	}
}
