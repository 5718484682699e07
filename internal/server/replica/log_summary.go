package replica

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// logSummary is what a fenced replica tells the control group about its log. See GetGroupProgressRequest.
type logSummary struct {
	end     *clusterpb.LogPosition
	nodeIDs []uint64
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
	replayed, index, err := r.replayCommittedEntries()
	if err != nil || index == 0 {
		return logSummary{}
	}
	committedMembers := replayed.GetMembers()
	if _, err := r.replayEntries(replayed, index, lastIndex); err != nil {
		return logSummary{}
	}
	var nodeIDs []uint64
	for _, member := range append(committedMembers, replayed.GetMembers()...) {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	slices.Sort(nodeIDs)
	return logSummary{
		end: &clusterpb.LogPosition{Index: lastIndex, Term: lastTerm}, nodeIDs: slices.Compact(nodeIDs),
		inventory: replayed.GetInventory(),
		registry:  replayed.GetRegistry(), witnessedIndexes: replayed.GetWitnessedIndexes(),
	}
}

// replayCommittedEntries returns the catalog at the log's commit index. index is 0 if the log has no snapshot.
func (r *Replica) replayCommittedEntries() (replayed *catalog.Catalog, index uint64, err error) {
	snapshot, err := r.log.Snapshot()
	if index = snapshot.GetMetadata().GetIndex(); err != nil || index == 0 {
		return nil, 0, err
	}
	if replayed, err = catalog.Decode(snapshot.GetData()); err != nil {
		return nil, 0, err
	}
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return nil, 0, err
	}
	index, err = r.replayEntries(replayed, index, hardState.GetCommit())
	return replayed, index, err
}

// replayEntries applies the entries in (index, lastIndex] to replayed, and returns its new index.
func (r *Replica) replayEntries(replayed *catalog.Catalog, index, lastIndex uint64) (uint64, error) {
	for index < lastIndex {
		entries, err := r.log.Entries(index+1, lastIndex+1, maxCommittedBytes)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			header, command, _, err := decodeRaftEntry(entry)
			if err != nil {
				return 0, err
			}
			if index++; header.term == entry.GetTerm() {
				_, _ = replayed.Apply(index, command) // A refused command changes nothing.
			}
		}
	}
	return index, nil
}
