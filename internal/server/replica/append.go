package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// A follower drops the leader's entries and snapshots while maxQueuedAppendBytes wait for its disk.
	// maxInflightBytes does not bound that queue, because the leader resets its window after each snapshot.
	maxQueuedAppendBytes = 4 * maxInflightBytes
	// queuedItemOverheadBytes approximates the memory of an entry or a response without its data.
	queuedItemOverheadBytes = 256
)

// appender writes raft's storage messages to the log, with one sync for all that are waiting.
type appender struct {
	replica *Replica
	wake    chan struct{}
	// completed carries each group of messages back to the Raft loop once it is durable.
	completed chan []*raftpb.Message

	mutex sync.Mutex
	// queue is bounded by maxQueuedAppendBytes on a follower, and by the proposal budget on a leader.
	queue       []*raftpb.Message
	queuedBytes int
	// isSyncRequested makes the next write store the metadata and sync.
	isSyncRequested bool

	// term and vote are the last ones written.
	term, vote uint64
	// synced has the last term and vote that are durable.
	synced atomic.Pointer[raftpb.HardState]
}

func newAppender(r *Replica) *appender {
	a := &appender{replica: r, wake: make(chan struct{}, 1), completed: make(chan []*raftpb.Message, 16)}
	hardState, _, _ := r.log.InitialState() // It cannot fail, and admission has synced it.
	a.term, a.vote = hardState.GetTerm(), hardState.GetVote()
	a.synced.Store(hardState)
	return a
}

func (a *appender) isVoteDurable(term, vote uint64) bool {
	synced := a.synced.Load()
	return synced.GetTerm() == term && synced.GetVote() == vote
}

func (a *appender) enqueue(message *raftpb.Message) {
	sizeBytes := len(message.GetSnapshot().GetData()) + len(message.GetResponses())*queuedItemOverheadBytes
	for _, entry := range message.GetEntries() {
		sizeBytes += len(entry.GetData()) + queuedItemOverheadBytes
	}
	a.mutex.Lock()
	a.queue, a.queuedBytes = append(a.queue, message), a.queuedBytes+sizeBytes
	a.mutex.Unlock()
	notify.Wake(a.wake)
}

func (a *appender) isFull() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queuedBytes >= maxQueuedAppendBytes
}

func (a *appender) takeQueue() (messages []*raftpb.Message, isSyncRequested bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	messages, isSyncRequested = a.queue, a.isSyncRequested
	a.queue, a.queuedBytes, a.isSyncRequested = nil, 0, false
	return messages, isSyncRequested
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
		messages, isSyncRequested := a.takeQueue()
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
	hasEntries := slices.ContainsFunc(messages,
		func(message *raftpb.Message) bool { return len(message.GetEntries()) > 0 })
	if hasEntries && a.replica.syncTimer.Start(0) {
		defer a.replica.syncTimer.Stop()
	}
	log, needsSync := a.replica.log, hasEntries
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
	}
	// A new commit index alone needs no sync: the next leader commits those entries again.
	var err error
	if isSyncRequested {
		err = a.replica.saveMetadata()
	} else if needsSync {
		startedAt := time.Now()
		err = log.Sync()
		a.replica.config.Budget.RecordLogSync(time.Since(startedAt))
	}
	if err == nil && !a.isVoteDurable(a.term, a.vote) {
		a.synced.Store(&raftpb.HardState{Term: new(a.term), Vote: new(a.vote)})
	}
	return err
}
