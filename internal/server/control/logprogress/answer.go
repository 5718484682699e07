package logprogress

import (
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Answer is what a group's leader has said of its own log in answer to a poll. The next poll repeats it, so that a leader
// which was reverted with its memory notices that. The record cannot serve for that, because other replicas raise it too.
type Answer struct {
	// The answer holds only in its history, because an accepted restore can reuse terms.
	incarnation, restoreCount uint64
	replicaID                 uint64
	state                     *clusterpb.AcknowledgedState
}

// NewAnswer returns nil unless the leader has checked its disk.
func NewAnswer(status *bulkmoverpb.GroupStatus) *Answer {
	for _, node := range status.Nodes {
		if node.Id == status.LeaderNodeId && node.SyncedTerm > 0 {
			state := &clusterpb.AcknowledgedState{Term: node.SyncedTerm, MatchIndex: node.SyncedIndex}
			return &Answer{incarnation: status.Incarnation, restoreCount: status.RestoreCount, replicaID: node.ReplicaId, state: state}
		}
	}
	return nil
}

// AddTo returns the record for the next poll, and does not modify progress. a may be nil.
func (a *Answer) AddTo(progress *clusterpb.GroupProgress) *clusterpb.GroupProgress {
	if a == nil || a.incarnation != progress.Incarnation || a.restoreCount != progress.RestoreCount {
		return progress
	}
	progress = proto.CloneOf(progress)
	progress.AnsweringReplicaId, progress.AnsweredState = a.replicaID, a.state
	return progress
}
