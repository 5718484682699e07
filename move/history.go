package move

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A group that was restored from old disks has two histories, which use the same indexes. A replica uses only data
// from the history that its catalog has applied:
//   - checkHistory verifies each store once, before the copy serves, reports, exports or changes it.
//   - CallPeer verifies what the group's other members report and export.
//   - recordTerm precedes each mutation, so that the store's state names its history at the next start.

// historyPollInterval is how often an answer that is ahead of the catalog is compared with it again. Writes announce
// no change.
const historyPollInterval = 2 * time.Millisecond

// classifyState compares the history of a store in state with that of current, whose last entry is at catalogIndex.
func classifyState(current *catalog.Catalog, catalogIndex uint64, state *clusterpb.StoreState) catalog.PositionClass {
	history := state.GetHistory()
	return current.ClassifyPosition(max(history.GetIndex(), storemachine.GetDataIndex(state)), history.GetTerm(), catalogIndex)
}

// checkHistory sets isHistoryChecked unless store is ahead of the catalog, as it is while the log is replayed. It
// then waits for a change. A store from another history is replaced like a damaged one.
func (c *StoreReplica) checkHistory(store Store) {
	state, wasCatalogCurrent := store.GetState(), c.replica.wasCatalogCurrent.Load()
	var class catalog.PositionClass
	c.replica.InspectCatalog(func(current *catalog.Catalog, catalogIndex uint64) {
		class = classifyState(current, catalogIndex, state)
		isPending := class == catalog.PositionPending
		// A store only gets data that its catalog has applied, and only from its own commands.
		if isPending && wasCatalogCurrent || !isPending && storemachine.GetDataIndex(state) > current.GetStore(c.id).GetLastIndex() {
			class = catalog.PositionForeign
		}
	})
	if class == catalog.PositionPending || c.ctx.Err() != nil {
		c.withMachine(func(machine *storemachine.Machine) { machine.RemoveAppliedCommands(state.AppliedIndex) })
		c.waitForWake()
		return
	}
	if class == catalog.PositionForeign {
		c.logger.Error("the store is from another history than the log, and will be copied again",
			"applied_index", state.AppliedIndex, "term", state.History.GetTerm())
		c.isDamaged.Store(true)
	}
	c.isHistoryChecked.Store(true)
}

// compareUnknownHistory begins a repair of a store that has no term, as from an earlier release, and has lost the log
// that it followed. That repair ends only at a peer's digest.
func (c *StoreReplica) compareUnknownHistory(store Store) error {
	if !c.hasNewLog.Load() {
		return nil
	}
	if state := store.GetState(); state.AppliedIndex > 0 && state.History.GetTerm() == 0 {
		if err := errors.Join(beginRepair(store, state.AppliedIndex), store.Flush()); err != nil {
			return err
		}
	}
	c.hasNewLog.Store(false)
	return nil
}

// announceTerm gives every copy the catalog's last term. The caller holds catalogMutex.
func (r *Replica) announceTerm() {
	start := r.catalog.GetLastTermStart()
	for _, existing := range r.ListCopies() {
		existing.termStart.Store(start)
		// After a forced recovery, the log can lack the entry that removes a discarded store.
		existing.isDiscarded.Store(false)
		notify.Wake(existing.wake)
	}
}

// recordTerm extends the history of store to the catalog's last term, and so to all that the catalog has applied.
func (c *StoreReplica) recordTerm(store Store) error {
	start := c.termStart.Load()
	if start.GetTerm() <= store.GetState().History.GetTerm() {
		return nil
	}
	return store.UpdateState(func(state *clusterpb.StoreState) error {
		state.History = start
		return nil
	})
}

// CallPeer is Config.CallPeer, except that it fails if a member of this group reports or exports a store from
// another history. An answer that is ahead of the catalog waits for it, until ctx ends.
func (r *Replica) CallPeer(ctx context.Context, call transfer.Call) (proto.Message, error) {
	response, err := r.config.CallPeer(ctx, call)
	if err != nil || call.Address.GetGroup() != r.config.Address.GetGroup() {
		return response, err
	}
	switch answer := response.(type) {
	case *clusterpb.ExportResponse:
		err = r.waitForHistory(ctx, answer.GetState())
	case *clusterpb.StoreReport:
		if outdated := answer.GetOutdatedState(); outdated != nil && !r.hasAppliedHistory(outdated) {
			answer.OutdatedState = nil
		}
		// Reports detect failures, so one from the leader's own term does not wait. The catalog will apply its entry.
		var leadership Leadership
		if r.isRunning.Load() { // A repair can begin in Restore, before the host has started its log.
			leadership = r.config.Group.GetLeadership()
		}
		if leadership.NodeID == 0 || answer.GetState().GetHistory().GetTerm() != leadership.Term {
			err = r.waitForHistory(ctx, answer.GetState())
		}
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (r *Replica) classifyPeerState(state *clusterpb.StoreState) (class catalog.PositionClass) {
	r.InspectCatalog(func(current *catalog.Catalog, index uint64) { class = classifyState(current, index, state) })
	return class
}

// hasAppliedHistory is waitForHistory without the wait.
func (r *Replica) hasAppliedHistory(state *clusterpb.StoreState) bool {
	class := r.classifyPeerState(state)
	return class != catalog.PositionForeign && class != catalog.PositionPending
}

// waitForHistory returns nil once the catalog has applied the history of a peer's store in state, which may be nil.
func (r *Replica) waitForHistory(ctx context.Context, state *clusterpb.StoreState) error {
	for {
		class := r.classifyPeerState(state)
		if class == catalog.PositionForeign {
			return messagepb.NewUnavailable("the peer's store, at index %d and term %d, is from another history",
				state.GetAppliedIndex(), state.GetHistory().GetTerm())
		}
		if class != catalog.PositionPending {
			return nil
		}
		if err := notify.Sleep(ctx, historyPollInterval); err != nil {
			return err
		}
	}
}
