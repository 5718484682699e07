package replica

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// logSummary is what a fenced replica tells the control group about its log. See GetGroupProgressRequest.
type logSummary struct {
	end     *clusterpb.LogPosition
	nodeIDs []uint64
	members []*clusterpb.Member
	// inventory has the registry without its data groups.
	inventory        *bulkmoverpb.GroupInventory
	registry         *bulkmoverpb.GroupRegistry
	witnessedIndexes map[uint64]uint64
}

// summarizeLog returns previous if the log has not changed since, and a zero summary if it is empty or unreadable.
func (r *Replica) summarizeLog(previous logSummary) logSummary {
	lastIndex, lastTerm := r.log.GetLastPosition()
	if r.logDamage != nil || lastIndex == previous.end.GetIndex() && lastTerm == previous.end.GetTerm() {
		return previous
	}
	replay, err := r.replayThroughCommitIndex()
	if err != nil || replay == nil {
		return logSummary{}
	}
	replayed, committedMembers := replay.Catalog, replay.Catalog.GetMembers()
	if replay.ApplyThrough(lastIndex, nil) != nil {
		return logSummary{}
	}
	var nodeIDs []uint64
	for _, member := range append(committedMembers, replayed.GetMembers()...) {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	slices.Sort(nodeIDs)
	return logSummary{
		end: &clusterpb.LogPosition{Index: lastIndex, Term: lastTerm}, nodeIDs: slices.Compact(nodeIDs),
		members: replayed.GetMembers(), inventory: replayed.GetInventory(),
		registry: replayed.GetRegistry(), witnessedIndexes: replayed.GetWitnessedIndexes(),
	}
}

// replayThroughCommitIndex returns nil if the log has no snapshot.
func (r *Replica) replayThroughCommitIndex() (*LogReplay, error) {
	replay, err := NewLogReplay(r.log)
	if err != nil || replay == nil {
		return nil, err
	}
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return nil, err
	}
	return replay, replay.ApplyThrough(hardState.GetCommit(), nil)
}
