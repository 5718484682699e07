package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/notify"
)

// appender writes raft's storage messages to the log, with one sync for all that are waiting.
type appender struct {
	replica *Replica
	wake    chan struct{}
	// completed carries each group of messages back to the Raft loop once it is durable.
	completed chan []*raftpb.Message

	mutex sync.Mutex
	// queue is bounded by the leader's maxInflightBytes and by the proposal budget.
	queue []*raftpb.Message
	// isSyncRequested makes the next write store the metadata and sync.
	isSyncRequested bool

	// term and vote are the last ones written.
	term, vote uint64
}

func newAppender(r *Replica) *appender {
	return &appender{replica: r, wake: make(chan struct{}, 1), completed: make(chan []*raftpb.Message, 16)}
}

func (a *appender) enqueue(message *raftpb.Message) {
	a.mutex.Lock()
	a.queue = append(a.queue, message)
	a.mutex.Unlock()
	notify.Wake(a.wake)
}

// requestSync makes the membership durable, and the commit index in the messages enqueued so far.
func (a *appender) requestSync() {
	a.mutex.Lock()
	a.isSyncRequested = true
	a.mutex.Unlock()
	notify.Wake(a.wake)
}

// run returns at the first failure. After a failed sync the log's content is unknown, so the
// replica must acknowledge nothing more.
func (a *appender) run(ctx context.Context) error {
	for {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		a.mutex.Lock()
		messages, isSyncRequested := a.queue, a.isSyncRequested
		a.queue, a.isSyncRequested = nil, false
		a.mutex.Unlock()
		if err := a.write(messages, isSyncRequested); err != nil {
			return fmt.Errorf("write the Raft log: %w", err)
		}
		hasLocalResponse := false
		for _, message := range messages {
			for _, response := range message.GetResponses() {
				if response.GetTo() == message.GetFrom() {
					hasLocalResponse = true
				} else {
					a.replica.sendMessage(response)
				}
			}
		}
		if hasLocalResponse {
			select {
			case a.completed <- messages:
			case <-ctx.Done():
			}
		}
	}
}

func (a *appender) write(messages []*raftpb.Message, isSyncRequested bool) error {
	a.replica.appendStartedAt.Store(new(time.Now()))
	defer a.replica.appendStartedAt.Store(nil)
	log, needsSync := a.replica.log, false
	for _, message := range messages {
		hardState := &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
		if !raft.IsEmptyHardState(hardState) && (message.GetTerm() != a.term || message.GetVote() != a.vote) {
			a.term, a.vote, needsSync = message.GetTerm(), message.GetVote(), true
		}
		if !raft.IsEmptySnap(message.GetSnapshot()) {
			if err := log.Reset(message.GetSnapshot(), hardState); err != nil {
				return err
			}
		}
		if err := log.Append(hardState, message.GetEntries()); err != nil {
			return err
		}
		needsSync = needsSync || len(message.GetEntries()) > 0
	}
	if isSyncRequested {
		return a.replica.saveMetadata()
	}
	// A new commit index alone needs no sync: the leader repeats it.
	if !needsSync {
		return nil
	}
	return log.Sync()
}
