package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// stalledStorage reads no entry until resumed is closed.
type stalledStorage struct {
	raft.Storage
	resumed chan struct{}
}

func (s stalledStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	<-s.resumed
	return s.Storage.Entries(low, high, maxBytes)
}

func TestFollowerBacklogIsReadOutsideTheRaftLoop(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	s.log.SetCacheLimit(0)
	requireNoError(t, s.log.Append(nil, nil))
	stalled := stalledStorage{s.log, make(chan struct{})}
	s.backlog.Storage = stalled
	countSentEntries := func() (entryCount int) {
		s.runWithoutDisk()
		for _, message := range s.takeEmitted(3, raftpb.MsgApp) {
			entryCount += len(message.Entries)
		}
		return entryCount
	}
	s.receiveFrom(3, raftpb.MsgAppResp, &raftpb.Message{Index: new(uint64(2))})
	if entryCount := countSentEntries(); entryCount != 0 {
		t.Fatalf("the loop read %d entries from the disk itself", entryCount)
	}
	close(stalled.resumed)
	requireNoError(t, s.completeBacklogRead(<-s.backlog.completed))
	if entryCount := countSentEntries(); entryCount != 20 || len(s.backlog.chunks) != 0 {
		t.Errorf("the leader sent %d entries and keeps %d chunks; expected 20 and 0", entryCount, len(s.backlog.chunks))
	}
}
