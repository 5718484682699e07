package simulation

import (
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/repair"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	maxIngestDuration = 10 * time.Millisecond
	// evictionProbability is the share of commands that a queue does not keep in memory.
	evictionProbability = 0.02
)

var errFileDamaged = errors.New("a staged file is missing or corrupt")

// storeCopy is the simulator's host of a storemachine.Machine, as move.StoreReplica is the node's.
type storeCopy struct {
	node    *node
	id      uint64
	store   *store
	machine *storemachine.Machine

	isUsable, isWaitingForFile, isAwaitingMergeSource, isRemoved bool
	blockedTimer                                                 mover.BlockedTimer
	// isDamaged is true if the store is no basis for a repair.
	isDamaged bool
	// isBusy is true while a step, a fetch or a repair is scheduled or running.
	isBusy bool
	// repair is nil unless the copy is under repair.
	repair *machine

	// clonedStates has the store's state at its latest clone, by the ID of the store that the clone is for.
	clonedStates            map[uint64]*clusterpb.StoreState
	isAwaitingLaggingParent bool
	parentLaggingSince      time.Duration
	// scannedIndex is the provisional index of the latest digest scan, and digestCorrection the latest result.
	scannedIndex     uint64
	digestCorrection *clusterpb.DigestCorrection
}

func (n *node) getOrStartCopy(id, lastIndex uint64) *storeCopy {
	if n.copies[id] == nil {
		if n.stores[id] == nil {
			n.stores[id] = n.newStore(n.group.references[id].model)
		}
		n.copies[id] = &storeCopy{
			node: n, id: id, store: n.stores[id], machine: storemachine.New(lastIndex), clonedStates: map[uint64]*clusterpb.StoreState{},
		}
	}
	return n.copies[id]
}

func (n *node) removeStore(id uint64) {
	if removed := n.copies[id]; removed != nil {
		for !removed.isDamaged && removed.cloneForSplitOffStores(math.MaxUint64) {
			n.counts["removed store cloned"]++
		}
		removed.isRemoved, removed.isUsable = true, false
		if removed.repair != nil {
			removed.repair.stop()
		}
	}
	delete(n.copies, id)
	delete(n.stores, id)
	delete(n.clones, id)
}

func (c *storeCopy) isRepairing() bool { return c.repair != nil || c.isAwaitingLaggingParent }

func (c *storeCopy) isLagging() bool {
	return c != nil && (c.isRepairing() || c.isWaitingForFile || c.isAwaitingMergeSource || c.machine.IsDisputed())
}

// isOutdated reports whether the copy, which may be nil, exports to repairs although it is not usable.
func (c *storeCopy) isOutdated() bool {
	return c != nil && c.repair != nil && !c.isDamaged && c.machine.IsOutdatedCopy(c.store.state)
}

// isIdle reports whether no known command can need an old staged file.
func (c *storeCopy) isIdle() bool { return c.repair != nil || c.isUsable && c.machine.IsIdle() }

func (c *storeCopy) hasApplied(index uint64) bool {
	return c != nil && c.isUsable && c.store.state.AppliedIndex >= index
}

// getDurableIndex returns a log index through which a crash loses none of the copy's commands.
func (c *storeCopy) getDurableIndex() uint64 {
	if !c.isUsable {
		return 0
	}
	_, durableIndex := c.machine.GetProgress(c.store.state.AppliedIndex, c.store.getDurableIndex(), c.node.appliedIndex)
	return durableIndex
}

func (c *storeCopy) enqueueEntry(entry storemachine.Entry) {
	var durableIndex uint64
	if c.isUsable {
		durableIndex = c.store.getDurableIndex()
	}
	hasFiles := len(entry.Command.GetIngest().GetTransfer().ListStagedFiles()) > 0
	if c.node.drawChance(evictionProbability) {
		entry.Command = nil
	}
	c.machine.Enqueue(entry, durableIndex)
	c.scheduleStep(hasFiles)
}

func (c *storeCopy) dropCommands(index uint64) {
	c.machine.DropCommands(index)
	c.scheduleStep(false)
}

// scheduleStep runs step after the time that applying takes, which is longer with files.
func (c *storeCopy) scheduleStep(hasFiles bool) {
	if c.isBusy {
		return
	}
	maxDelay := c.node.applyDelay + minLatency
	if hasFiles {
		maxDelay += maxIngestDuration
	}
	c.isBusy = true
	c.node.runAfter(c.node.drawDuration(0, maxDelay), c.step)
}

// step performs the machine's next step, and schedules the following one.
func (c *storeCopy) step() {
	if c.isRemoved {
		return
	}
	defer c.node.notifyWaiters()
	if c.stepClone() {
		return
	}
	next := c.getNextStep()
	c.isAwaitingMergeSource = false
	switch next.Action {
	case storemachine.MarkDivergent, storemachine.Repair:
		if next.Action == storemachine.MarkDivergent {
			c.beginRepair()
			c.store.flush()
		}
		c.startRepair()
		return
	case storemachine.ApplyWrites, storemachine.ApplyCommand:
		first := next.Entries[0]
		if missing := c.findMissingFile(first.Command.GetIngest().GetTransfer()); missing != nil {
			c.isUsable, c.repair, c.isWaitingForFile = true, nil, true
			c.fetchFile(first, missing)
			return
		}
		if first.Command.GetMergePartitions() != nil {
			c.stepMerge(first.Index)
			return
		}
		if first.Command.GetSplitPartition() != nil && c.cloneForSplitOffStores(first.Index) {
			c.isUsable, c.repair, c.isBusy, c.isWaitingForFile = true, nil, false, false
			c.scheduleStep(true)
			return
		}
	}
	c.isUsable, c.repair, c.isBusy, c.isWaitingForFile = true, nil, false, false
	if next.Action != storemachine.Wait {
		c.applyEntries(next)
		next = c.getNextStep()
	}
	if next.Action != storemachine.Wait {
		c.scheduleStep(next.Action == storemachine.ApplyCommand &&
			len(next.Entries[0].Command.GetIngest().GetTransfer().ListStagedFiles()) > 0)
	}
}

// getNextStep performs the steps that take no time, and returns the first other one.
func (c *storeCopy) getNextStep() storemachine.Step {
	for {
		switch next := c.machine.GetNextStep(c.store.state); next.Action {
		case storemachine.RejectActivation:
			c.reportMismatch("activation rejected")
		case storemachine.LoadCommands:
			if index := next.Entries[0].Index; index > c.node.snapshot.index {
				c.node.counts["command read from the log"]++
				c.machine.SetCommand(index, c.node.getEntry(index).command)
			} else {
				c.machine.DropCommands(index)
			}
		default:
			return next
		}
	}
}

func (c *storeCopy) applyEntries(step storemachine.Step) {
	var results []storemachine.WriteResult
	for _, entry := range step.Entries {
		c.store.retainsChanges = entry.RetainChanges
		results = append(results, c.store.applyCommand(c.id, entry.Index, entry.Command))
		c.checkAppliedState()
	}
	if first := step.Entries[0]; step.Action == storemachine.ApplyWrites {
		c.machine.CompleteWrites(step.Entries, results)
	} else if first.Command.GetSplitPartition() != nil {
		c.node.recordSplitSync("store narrowed")
	} else if ingest := first.Command.GetIngest(); ingest != nil {
		timeout := storemachine.UnflushedFileTimeout
		if c.machine.RecordIngest(first.Index, ingest, c.node.getTime()) {
			timeout = 0
		}
		c.flushAppliedFiles(timeout)
	}
}

// flushAppliedFiles flushes the store if a staged file has waited timeout for that, and releases the durable ones.
func (c *storeCopy) flushAppliedFiles(timeout time.Duration) {
	c.node.markApplied(c.id, c.machine.ReleaseDurableFiles(c.store.getDurableIndex()))
	if c.machine.IsFlushDue(c.node.getTime(), timeout) {
		c.store.flush()
		c.node.markApplied(c.id, c.machine.ReleaseDurableFiles(c.store.getDurableIndex()))
	}
}

// findMissingFile returns a file that applying received needs and staging lacks. It discards a corrupt one.
func (c *storeCopy) findMissingFile(received *clusterpb.Transfer) *clusterpb.File {
	if received == nil {
		return nil
	}
	for _, file := range storemachine.ListNeededFiles(c.store.state, received) {
		id := stagedFileID{c.id, getFileID(file)}
		if held := c.node.staging[id]; held == nil || held.isCorrupt {
			delete(c.node.staging, id)
			return file
		}
	}
	return nil
}

func (n *node) listPeers() (peers []*node) {
	for _, peer := range n.group.nodes {
		if peer != n {
			peers = append(peers, peer)
		}
	}
	return peers
}

// getState returns nil unless the copy, which may be nil, is usable.
func (c *storeCopy) getState() *clusterpb.StoreState {
	if c == nil || !c.isUsable {
		return nil
	}
	return c.store.state
}

func (n *node) getPeers() *clusterpb.GroupAddress {
	peers := &clusterpb.GroupAddress{Id: n.group.id}
	for _, peer := range n.listPeers() {
		peers.Nodes = append(peers.Nodes, &bulkmoverpb.NodeAddress{Id: peer.id, Address: peer.address})
	}
	return peers
}

// fetchFile runs a repair.Fetch for a file of the Ingest in entry, and then continues with the next step.
func (c *storeCopy) fetchFile(entry storemachine.Entry, file *clusterpb.File) {
	n := c.node
	fetch := &repair.Fetch{
		Calls: transfer.NewCalls(n.getTime()), Config: repair.Config{Address: n.getPeerAddress(), StoreID: c.id},
		Peers: n.getPeers().ListAddresses(), Index: entry.Index, Ingest: entry.Command.GetIngest(), File: file,
	}
	n.startMachine("fetch", fetch.Calls, func() bool {
		if !c.isRemoved && !fetch.Step() {
			return false
		}
		var delay time.Duration
		switch {
		case fetch.IsStaged:
			n.counts["missing file obtained"]++
		case fetch.NeedsRepair:
			n.countEvent("command dropped for a repair", n)
			c.dropCommands(entry.Index)
		default:
			delay = repair.FetchRetryInterval
		}
		n.runAfter(delay, c.step)
		return true
	})
}

func (c *storeCopy) startRepair() {
	n := c.node
	n.tracef("%v repairs store %d from index %d to %d",
		n, c.id, c.store.state.AppliedIndex, c.machine.GetRequiredIndex())
	c.isUsable, c.isWaitingForFile = false, false
	c.machine.StartRepair()
	c.scannedIndex, c.digestCorrection = 0, nil
	calls, peers := transfer.NewCalls(n.getTime()), n.getPeers()
	running := repair.New(calls, repair.Config{Address: n.getPeerAddress(), StoreID: c.id})
	c.repair = n.startMachine("repair", calls, func() bool {
		local := repair.Local{
			Peers: peers, RequiredIndex: c.machine.GetRequiredIndex(), ReplayIndex: c.machine.GetReplayIndex(),
			IsDigestRefuted: c.machine.IsDigestRefuted(),
		}
		if !c.isDamaged {
			local.State = c.store.state
		}
		if n.clones[c.id] != nil || running.Step(local) {
			n.runAfter(0, c.step)
			return true
		}
		return false
	})
	c.repair.applyLocally = c.applyRepair
}

// beginRepair puts the store under an incremental repair, unless it is under repair already.
func (c *storeCopy) beginRepair() {
	if c.store.state.Repair == nil {
		c.node.countEvent("incremental repair", c.node)
		storemachine.BeginRepair(c.store.editState(), c.store.state.AppliedIndex)
	}
}

func (c *storeCopy) applyRepair(request *clusterpb.ApplyRepairRequest) (proto.Message, error) {
	n := c.node
	switch kind := request.Kind.(type) {
	case *clusterpb.ApplyRepairRequest_RestartIndex:
		n.countEvent("repair from an empty store", n)
		c.store = n.newStore(c.store.model)
		n.stores[c.id], c.isDamaged = c.store, false
		storemachine.BeginRepair(c.store.editState(), kind.RestartIndex)
	case *clusterpb.ApplyRepairRequest_Finish:
		if err := c.store.finishRepair(kind.Finish); err != nil {
			c.reportMismatch("repair found another digest")
			c.isDamaged = true
			return nil, err
		}
		n.countEvent("repair finished", n)
		c.checkAppliedState()
		c.checkRecords()
	case *clusterpb.ApplyRepairRequest_Transfer:
		c.beginRepair()
		if err := c.narrowForRepair(request.SplitState); err != nil {
			return nil, err
		}
		if c.findMissingFile(kind.Transfer) != nil {
			return nil, errFileDamaged
		}
		c.store.applyTransfer(kind.Transfer)
		n.markApplied(c.id, kind.Transfer.ListStagedFiles())
		c.store.checkTransferInvariant(kind.Transfer, n.group.references[c.id], c.store.state.Repair)
	}
	return &bulkmoverpb.Empty{}, nil
}
