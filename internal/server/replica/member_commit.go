package replica

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// raft uses a membership once it has applied it, and learns the commit index only from a leader. If the leader fails
// just after a removal, the other voters can therefore still need the vote of the removed one, which has stopped. They
// take the commit index from the membership in its status instead.

// memberCommitDelayFactor, in election timeouts, is how long a running replica waits for a leader before it does so.
const memberCommitDelayFactor = 6

// findUnappliedMemberChange returns an index past the log's commit index that is known to be committed, if the group's
// voters differ from the catalog's. Otherwise it returns 0.
func (r *Replica) findUnappliedMemberChange() uint64 {
	newest, position := r.peers.getNewestMembers()
	isSameVoter := func(a, b *clusterpb.Member) bool { return a.ReplicaId == b.ReplicaId && a.Voter == b.Voter }
	hardState, _, err := r.log.InitialState()
	if err != nil || slices.EqualFunc(newest, r.GetMembers(), isSameVoter) {
		return 0
	}
	// An entry that precedes a committed one of the same term comes from the same leader, and so is committed too.
	lastIndex, _ := r.log.GetLastPosition()
	index := min(lastIndex, position.GetIndex())
	if term, err := r.log.Term(index); err != nil || term != position.GetTerm() || index <= hardState.GetCommit() {
		return 0
	}
	return index
}

// raiseCommitIndex must precede the start of the Raft loop.
func (r *Replica) raiseCommitIndex(index uint64) error {
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return err
	}
	hardState.Commit = &index
	return r.log.Append(hardState, nil)
}
