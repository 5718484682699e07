package simulation

import (
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/division"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// Each durable step of a split ends its event, so that a crash can follow any of them.

const (
	clonePollInterval = 20 * time.Millisecond
	// laggingParentTimeout is that of package move.
	laggingParentTimeout = 5 * time.Second
	// dividerID is the key of the divider among a node's resolvers.
	dividerID = 0
)

var errInterrupted = errors.New("the step has ended at a sync")

// recordSplitSync follows each durable step of a split.
func (n *node) recordSplitSync(event string) {
	if n.countEvent(event, n); n.onSplitSync != nil {
		n.onSplitSync(n)
	}
}

// cloneForSplitOffStores leaves a clone for the next store that a split through splitIndex has taken from this one. It
// returns false if all of them have had one.
func (c *storeCopy) cloneForSplitOffStores(splitIndex uint64) bool {
	n := c.node
	for _, id := range n.catalog.ListSplitOffStores(c.id, c.store.state.SplitIndex, splitIndex) {
		if len(c.store.state.Coverage) == 0 || c.clonedStates[id] == c.store.state {
			continue
		}
		n.clones[id], c.clonedStates[id] = c.store.cloneFor(n.group.references[id].model), c.store.state
		n.recordSplitSync("store cloned")
		if heir := n.copies[id]; heir != nil {
			heir.scheduleStep(false)
		}
		return true
	}
	return false
}

// stepClone installs, removes or awaits the copy's clone, and then schedules the next step. It returns false if there is none.
func (c *storeCopy) stepClone() bool {
	n := c.node
	clone, ancestors := n.clones[c.id], n.catalog.GetStore(c.id).GetSplits().GetAncestors()
	own := c.store.state
	if c.isDamaged {
		own = nil
	}
	switch delete(n.clones, c.id); {
	case clone != nil && storemachine.NeedsClone(own, ancestors[0]):
		n.stores[c.id], c.store, c.isUsable, c.isDamaged = clone, clone, false, false
		n.recordSplitSync("clone installed")
	case clone != nil:
		n.recordSplitSync("clone discarded")
	case !c.isCloneExpected(ancestors):
		c.isAwaitingLaggingParent = false
		return false
	}
	n.runAfter(n.drawDuration(0, clonePollInterval), c.step)
	return true
}

func (c *storeCopy) isCloneExpected(ancestors []*clusterpb.SplitHistory_Ancestor) bool {
	if c.store.state.AppliedIndex > 0 || c.store.state.Repair != nil {
		return false
	}
	for _, ancestor := range ancestors {
		switch parent := c.node.copies[ancestor.StoreId]; {
		case parent == nil:
		case parent.store.state.SplitIndex >= ancestor.SplitIndex:
			return false
		case !parent.isLagging():
			return true
		default:
			if !c.isAwaitingLaggingParent && c.parentLaggingSince == 0 {
				c.isAwaitingLaggingParent, c.parentLaggingSince = true, c.node.now
			}
			return c.node.now-c.parentLaggingSince < laggingParentTimeout
		}
	}
	return false
}

// narrowForRepair returns errInterrupted after each durable step, and nil once the store has the split of peer.
func (c *storeCopy) narrowForRepair(peer *clusterpb.StoreState) error {
	if peer.GetSplitIndex() <= c.store.state.SplitIndex {
		return nil
	}
	if c.cloneForSplitOffStores(peer.SplitIndex) {
		return errInterrupted
	}
	hadRecords := len(c.store.state.Coverage) > 0
	c.store.requireAccepted(storemachine.NarrowForRepair(c.store.editState(), peer))
	if c.store.removeOutsideBounds(); hadRecords {
		c.node.recordSplitSync("store narrowed by a repair")
	}
	return nil
}

// scanDigestCorrection starts the scan of a usable copy, unless it has one for its provisional summary.
func (c *storeCopy) scanDigestCorrection() {
	n, summary := c.node, c.store.state.Summary
	if !summary.IsProvisional() || c.scannedIndex == summary.ProvisionalIndex {
		return
	}
	c.scannedIndex = summary.ProvisionalIndex
	n.runAfter(getDuration(c.store.scanRecords().LogicalBytes, n.getRate(1))+n.digestScanDelay, func() {
		if !c.isUsable || c.store.state.Summary.ProvisionalIndex != summary.ProvisionalIndex {
			c.scannedIndex = 0
			return
		}
		n.countEvent("digest scanned", n)
		c.digestCorrection = storemachine.NewDigestCorrection(c.store.state, c.store.scanRecords())
	})
}

// rescanStore ends the pending rescans of a usable copy with an exact summary, which must be that of its records.
func (c *storeCopy) rescanStore() {
	if state := c.store.state; c.isUsable && state.PendingRescanCount > 0 && !state.Summary.IsProvisional() {
		if !c.store.scanRecords().HasSameRecords(state.Summary) {
			c.node.failf("the records of store %d on %v differ from its summary {%v}", c.id, c.node, state.Summary)
		}
		c.store.editState().PendingRescanCount = 0
	}
}

// fillSplitReport handles the fields of a WatchStore call that concern splits. local may be nil.
func (n *node) fillSplitReport(local *storeCopy, request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	if report.State != nil {
		report.IsLagging = report.IsLagging || local.isAwaitingMergeSource
		if request.RequestsDigestScan {
			local.scanDigestCorrection()
		}
		if local.digestCorrection.GetProvisionalIndex() == report.State.Summary.ProvisionalIndex {
			report.DigestCorrection = local.digestCorrection
		}
	}
	for id, activatedIndex := range n.catalog.ListDerivedStores(request.OriginMoveId) {
		if report.DerivedStoreCount++; n.copies[id].getReadBackIndex() >= activatedIndex {
			report.ReadBackDerivedStoreCount++
		}
	}
}

// getReadBackIndex is the applied index, because a simulated disk damages no table.
func (c *storeCopy) getReadBackIndex() uint64 {
	if state := c.getState(); state != nil && !state.Summary.IsProvisional() && !c.node.unreadStoreIDs[c.id] {
		return state.AppliedIndex
	}
	return 0
}

// superviseDivider makes a leader run a divider while its catalog needs one.
func (n *node) superviseDivider() {
	if running := n.resolvers[dividerID]; running != nil && !running.isStopped || !n.catalog.NeedsDivider() {
		return
	}
	calls := transfer.NewCalls(n.getTime())
	divider := division.New(calls, n.getPeerAddress())
	n.resolvers[dividerID] = n.startMachine("divider", calls, func() bool {
		return divider.Step(n.catalog, n.group.address, func(id uint64) *clusterpb.StoreState { return n.copies[id].getState() })
	})
}
