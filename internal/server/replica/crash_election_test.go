package replica

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// Node 2 has one more entry and answers, but cannot open connections, so it never becomes a candidate.
func TestLongestLogThatCannotStandBlocksNoVoteAfterCrash(t *testing.T) {
	dataDirectory := t.TempDir()
	marker, err := syncmarker.Open(dataDirectory, "cluster", 1)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(marker.Close(), syncmarker.Remove(dataDirectory))) })
	r, fs := newTestReplica(t, newVoters(3))
	r.config.SyncMarker = marker
	requireNoError(t, r.markLogProven())

	r, _ = reopenAfterCrash(t, r, fs)
	index, term := r.log.GetLastPosition()
	setPeerAnswers(r, &clusterpb.ReplicaStatus{LastLogTerm: term, LastLogIndex: index + 1},
		&clusterpb.ReplicaStatus{LastLogTerm: term, LastLogIndex: index})
	requireWaitReason(t, r, "")
	requireNoError(t, advanceWithoutLeader(r))
	if reason := r.GetStatus().Node.FenceReason; reason != "" {
		t.Errorf("the replica waits because %q; expected no wait", reason)
	}
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		if !r.isVoteSafe(&raftpb.Message{Type: kind.Enum(), LogTerm: &term, Index: &index}) {
			t.Errorf("the replica drops a %s at its own index %d and term %d", kind, index, term)
		}
	}
}
