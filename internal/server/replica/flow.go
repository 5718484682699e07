package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/grpc"
)

// snapshotTimeoutFactor, in election timeouts, is how long a leader waits for the answer to a snapshot.
const snapshotTimeoutFactor = 2

// flowControl limits the messages that raft would repeat to a follower. Its maps are keyed by the
// follower's replica ID. See journal/upstream-assumptions.md.
type flowControl struct {
	// emptyAppends holds the latest unsent append without entries. raft emits one for each commit and
	// for most heartbeat responses, which doubles a busy group's messages. The next append supersedes
	// it; otherwise it goes at the next tick or catalog command.
	emptyAppends map[uint64]*raftpb.Message
	// heartbeatResponses holds, until the next tick, the latest one of a follower that has not answered
	// a probe. raft repeats a probe of up to maxMessageBytes for each, and each read round causes one.
	heartbeatResponses map[uint64]*raftpb.Message
	// snapshotSentAt holds the time of the latest snapshot, until its timeout. Once a snapshot is
	// reported as finished, raft answers each acknowledgement of an older append with another.
	snapshotSentAt map[uint64]time.Time
	readHeartbeats readHeartbeats
	// readIndexResponses holds those of answerReadIndex until raft has emitted the appends with their commit index.
	readIndexResponses []*raftpb.Message
}

func newFlowControl() flowControl {
	return flowControl{
		emptyAppends:       map[uint64]*raftpb.Message{},
		heartbeatResponses: map[uint64]*raftpb.Message{},
		snapshotSentAt:     map[uint64]time.Time{},
		readHeartbeats:     readHeartbeats{followers: map[uint64]*followerHeartbeats{}},
	}
}

// sendOrDefer sends a message that raft has addressed to a peer.
func (l *loop) sendOrDefer(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(message.GetEntries()) == 0 {
			l.flow.emptyAppends[message.GetTo()] = message
			return
		}
		delete(l.flow.emptyAppends, message.GetTo())
	case raftpb.MsgHeartbeat:
		// Only a heartbeat that confirms reads has a context.
		if len(message.GetContext()) > 0 {
			l.flow.readHeartbeats.holdMessage(message)
			return
		}
	case raftpb.MsgReadIndexResp:
		// The follower's reads wait for the commit index.
		if deferred := l.flow.emptyAppends[message.GetTo()]; deferred != nil {
			delete(l.flow.emptyAppends, message.GetTo())
			l.sendMessage(deferred)
		}
	case raftpb.MsgSnap:
		l.flow.snapshotSentAt[message.GetTo()] = time.Now()
	}
	l.sendMessage(message)
}

func (l *loop) sendEmptyAppends() {
	for _, message := range l.flow.emptyAppends {
		l.sendMessage(message)
	}
	clear(l.flow.emptyAppends)
}

func (l *loop) sendReadIndexResponses() {
	for _, response := range l.flow.readIndexResponses {
		l.sendOrDefer(response)
	}
	l.flow.readIndexResponses = nil
}

// stepOrDefer passes a peer's message to raft.
func (l *loop) stepOrDefer(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp && l.hasUnansweredProbe(message.GetFrom()) {
		l.flow.heartbeatResponses[message.GetFrom()] = message
		return
	}
	if message.GetType() == raftpb.MsgReadIndex {
		if response := l.answerReadIndex(message); response != nil {
			l.flow.readIndexResponses = append(l.flow.readIndexResponses, response)
			return
		}
	}
	// Step fails only for a message that is out of date, such as one from a removed replica.
	_ = l.raw.Step(message)
}

func (l *loop) hasUnansweredProbe(replicaID uint64) (isUnanswered bool) {
	l.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isUnanswered = isUnanswered ||
			id == replicaID && progress.State == tracker.StateProbe && progress.MsgAppFlowPaused
	})
	return isUnanswered
}

// tickFlowControl releases the deferred messages, and makes raft probe after a snapshot's timeout.
func (l *loop) tickFlowControl(now time.Time) {
	l.sendEmptyAppends()
	for id, sentAt := range l.flow.snapshotSentAt {
		if now.Sub(sentAt) > snapshotTimeoutFactor*l.config.ElectionTimeout {
			// raft ignores this if the follower has answered. A rejected probe causes a new snapshot.
			l.raw.ReportSnapshot(id, raft.SnapshotFinish)
			delete(l.flow.snapshotSentAt, id)
		}
	}
	for _, response := range l.flow.heartbeatResponses {
		_ = l.raw.Step(response)
	}
	clear(l.flow.heartbeatResponses)
}

// RegisterRaftReceiver makes server pass the messages of peers to Deliver.
func (r *Replica) RegisterRaftReceiver(server *grpc.Server) { r.sender.RegisterReceiver(server) }

func (r *Replica) sendMessage(message *raftpb.Message) {
	if address := r.peers.getAddress(getNodeID(message.GetTo())); address.GetHostPort() != "" {
		r.sender.Send(address, message)
	}
}

// reportSendFailure makes raft probe a follower, instead of streaming entries to it or waiting for its
// answer to a snapshot.
func (r *Replica) reportSendFailure(message *raftpb.Message) {
	report := &raftpb.Message{From: message.To, To: message.From}
	switch message.GetType() {
	case raftpb.MsgApp:
		report.Type = raftpb.MsgUnreachable.Enum()
	case raftpb.MsgSnap:
		report.Type = raftpb.MsgSnapStatus.Enum()
	default:
		return
	}
	select {
	case r.messages <- report:
	default:
	}
}
