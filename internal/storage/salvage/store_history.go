package salvage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// errForeignStore marks a store that has writes which the group has discarded, and to which the log does not apply.
var errForeignStore = errors.New("it is from another history than the log, as after a restore of the group from old disks")

// storeHistory is what the log holds for one store. It outlives the store's record, which a merge's source loses.
type storeHistory struct {
	storeID uint64
	// requiredIndex is the last command that the log no longer holds, and commands has those that it holds. For a store that the
	// log splits off, both begin with those of its parent.
	requiredIndex uint64
	commands      []storeCommand
	ancestors     []*clusterpb.SplitHistory_Ancestor
	// reusedAfterIndex is the entry that removed an earlier store with this ID, or 0. The disk can still have that store.
	reusedAfterIndex uint64
}

// storeCommand is the log entry at index, for the store with storeID. mergeSource is set for a merge.
type storeCommand struct {
	index, storeID uint64
	mergeSource    *storeHistory
}

// storeHistories has the history of each store, by ID.
type storeHistories map[uint64]*storeHistory

// readStoreHistories applies the entries through lastIndex to replay, which must be at its snapshot.
func readStoreHistories(replay *replica.LogReplay, lastIndex uint64) (storeHistories, error) {
	histories, current := storeHistories{}, replay.Catalog
	for id, index := range current.GetLastIndexes() {
		histories[id] = &storeHistory{storeID: id, requiredIndex: index, ancestors: current.GetStore(id).GetSplits().GetAncestors()}
	}
	return histories, replay.ApplyThrough(lastIndex, func(command *clusterpb.Command, effect catalog.Effect) {
		if effect.IsStoreCommand {
			histories.recordCommand(current, replay.Index, command, effect)
		}
		if id := effect.RemovedStoreID; id != 0 {
			histories[id] = &storeHistory{storeID: id, reusedAfterIndex: replay.Index}
		}
	})
}

func (h storeHistories) getHistory(id uint64) *storeHistory {
	if h[id] == nil {
		h[id] = &storeHistory{storeID: id}
	}
	return h[id]
}

func (h storeHistories) recordCommand(current *catalog.Catalog, index uint64, command *clusterpb.Command, effect catalog.Effect) {
	first, logged := h.getHistory(effect.StoreID), storeCommand{index: index, storeID: effect.StoreID}
	if command.GetMergePartitions() != nil {
		logged.mergeSource = h.getHistory(current.FindMergeSource(index))
	}
	if id := effect.SecondStoreID; id != 0 {
		second := h.getHistory(id)
		if command.GetSplitPartition() != nil {
			second.requiredIndex, second.commands = first.requiredIndex, slices.Clone(first.commands)
			second.ancestors = current.GetStore(id).GetSplits().GetAncestors()
		}
		second.commands = append(second.commands, storeCommand{index: index, storeID: id})
	}
	first.commands = append(first.commands, logged)
}

// checkState returns an error unless the commands of h bring a store in state up to date. current is the catalog at lastIndex.
func (h *storeHistory) checkState(state *clusterpb.StoreState, current *catalog.Catalog, lastIndex uint64) error {
	if state.Repair != nil || state.AppliedIndex < h.requiredIndex {
		return fmt.Errorf("it is under repair or needs one; it has applied index %d and the log continues from %d",
			state.AppliedIndex, h.requiredIndex)
	}
	lastCommandIndex := h.requiredIndex
	if len(h.commands) > 0 {
		lastCommandIndex = h.commands[len(h.commands)-1].index
	}
	dataIndex := storemachine.GetDataIndex(state)
	// A store can be ahead of a log that is damaged, or whose end was not synced.
	switch class := current.ClassifyPosition(max(state.History.GetIndex(), dataIndex), state.History.GetTerm(), lastIndex); {
	case class == catalog.PositionForeign, class != catalog.PositionPending && dataIndex > lastCommandIndex:
		return errForeignStore
	}
	return nil
}
