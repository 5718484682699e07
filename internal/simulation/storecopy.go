package simulation

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/partition"
	"github.com/porchester-graph/bulkmover/internal/repair"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	fetchRetryInterval   = 100 * time.Millisecond
	repairStallTimeout   = 30 * time.Second
	maxIngestDuration    = 10 * time.Millisecond
	unflushedFileTimeout = time.Second
)

var errFileDamaged = errors.New("a staged file is missing or corrupt")

type queuedCommand struct {
	index          uint64
	command        *clusterpb.Command
	retainsChanges bool
	// respond, if set, receives the summary after a write.
	respond responder
}

// storeCopy models storecopy.Copy.
type storeCopy struct {
	node  *node
	id    uint64
	store *store
	// queue holds every command of the store in (requiredIndex, lastIndex].
	queue                    []queuedCommand
	requiredIndex, lastIndex uint64

	// unflushed holds the applied transfers whose staged files a replay of the log would need.
	unflushed []*clusterpb.Transfer

	isUsable, isWaitingForFile, isRemoved bool
	// isBusy is true while a step, a fetch or a repair is scheduled or running.
	isBusy bool
	// repair is nil unless the copy is under repair.
	repair *machine
}

func (n *node) getOrStartCopy(id uint64) *storeCopy {
	if n.copies[id] == nil {
		if n.stores[id] == nil {
			n.stores[id] = n.newStore(n.group.references[id].model)
		}
		n.copies[id] = &storeCopy{node: n, id: id, store: n.stores[id]}
	}
	return n.copies[id]
}

func (n *node) removeStore(id uint64) {
	if removed := n.copies[id]; removed != nil {
		removed.isRemoved, removed.isUsable = true, false
		if removed.repair != nil {
			removed.repair.stop()
		}
	}
	delete(n.copies, id)
	delete(n.stores, id)
}

func (c *storeCopy) isLagging() bool { return c != nil && (c.repair != nil || c.isWaitingForFile) }

// isIdle reports whether no known command can need an old staged file.
func (c *storeCopy) isIdle() bool {
	return c.repair != nil || c.isUsable && len(c.queue) == 0 && len(c.unflushed) == 0
}

func (c *storeCopy) hasApplied(index uint64) bool {
	return c != nil && c.isUsable && c.store.state.AppliedIndex >= index
}

// getDurableIndex returns a log index through which a crash loses none of the copy's commands.
func (c *storeCopy) getDurableIndex() uint64 {
	switch {
	case !c.hasApplied(c.requiredIndex):
		return 0
	case c.store.firstUnflushedIndex != 0:
		return c.store.firstUnflushedIndex - 1
	case len(c.queue) > 0:
		return c.queue[0].index - 1
	default:
		return c.node.appliedIndex
	}
}

func (c *storeCopy) enqueueCommand(queued queuedCommand) {
	c.queue, c.lastIndex = append(c.queue, queued), queued.index
	c.scheduleStep()
}

// dropCommands removes the commands through index unapplied. If the store lacks one, it is repaired.
func (c *storeCopy) dropCommands(index uint64) {
	c.removeCommands(index)
	c.requiredIndex, c.lastIndex = max(c.requiredIndex, index), max(c.lastIndex, index)
	c.scheduleStep()
}

func (c *storeCopy) removeCommands(index uint64) {
	for len(c.queue) > 0 && c.queue[0].index <= index {
		c.requiredIndex, c.queue = max(c.requiredIndex, c.queue[0].index), c.queue[1:]
	}
}

func (c *storeCopy) scheduleStep() {
	if c.isBusy {
		return
	}
	maxDelay := c.node.applyDelay + minLatency
	if len(c.queue) > 0 && len(c.queue[0].command.GetIngest().GetTransfer().ListStagedFiles()) > 0 {
		maxDelay += maxIngestDuration
	}
	c.isBusy = true
	c.node.runAfter(c.node.drawDuration(0, maxDelay), c.step)
}

// step starts a repair, or applies the leading writes of the queue, or else its first command.
func (c *storeCopy) step() {
	if c.isRemoved {
		return
	}
	defer c.node.notifyWaiters()
	if state := c.store.state; state.Repair != nil || state.AppliedIndex < c.requiredIndex {
		c.startRepair()
		return
	}
	c.isUsable, c.repair = true, nil
	c.removeCommands(c.store.state.AppliedIndex)
	for isFirst := true; len(c.queue) > 0 && (isFirst || c.queue[0].command.GetWrite() != nil); isFirst = false {
		queued := c.queue[0]
		received := queued.command.GetIngest().GetTransfer()
		if missing := c.findMissingFile(received); missing != nil {
			c.isWaitingForFile = true
			c.fetchFile(queued.index, missing, c.node.listPeers())
			return
		}
		c.store.retainsChanges = queued.retainsChanges
		c.store.applyCommand(queued.index, queued.command)
		c.releaseWhenDurable(queued.command.GetIngest())
		c.removeCommands(queued.index)
		c.checkAppliedState()
		if queued.respond != nil {
			queued.respond(c.store.state.Summary, nil)
		}
	}
	c.isBusy, c.isWaitingForFile = false, false
	if len(c.queue) > 0 {
		c.scheduleStep()
	}
}

// releaseWhenDurable gives up the staged files of ingest, which may be nil, after a flush: at once for a
// Prepare, and otherwise within unflushedFileTimeout.
func (c *storeCopy) releaseWhenDurable(ingest *clusterpb.Ingest) {
	if len(ingest.GetTransfer().ListStagedFiles()) > 0 {
		if c.unflushed = append(c.unflushed, ingest.Transfer); len(c.unflushed) == 1 {
			c.node.runAfter(unflushedFileTimeout, c.flushAppliedFiles)
		}
	}
	if ingest.GetPrepareAttempt() != 0 || c.store.firstUnflushedIndex == 0 {
		c.flushAppliedFiles()
	}
}

func (c *storeCopy) flushAppliedFiles() {
	if c.isUsable && len(c.unflushed) > 0 {
		c.store.flush()
		for _, durable := range c.unflushed {
			c.node.markApplied(c.id, durable)
		}
		c.unflushed = nil
	}
}

// findMissingFile returns a file that applying received needs and staging lacks. It discards a corrupt one.
func (c *storeCopy) findMissingFile(received *clusterpb.Transfer) *clusterpb.File {
	if received == nil {
		return nil
	}
	accepted, _ := partition.PlanTransfer(c.store.state, received)
	for _, file := range accepted.ListStagedFiles() {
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

// fetchFile asks each of peers for file. If none has it and one has applied the command at index, it
// drops the command so that a repair follows.
func (c *storeCopy) fetchFile(index uint64, file *clusterpb.File, peers []*node) {
	n := c.node
	if len(peers) == 0 {
		for _, peer := range n.listPeers() {
			if n.canReach(peer) && peer.copies[c.id].hasApplied(index) {
				n.countEvent("command dropped for a repair", n)
				c.dropCommands(index)
				break
			}
		}
		n.runAfter(fetchRetryInterval, c.step)
		return
	}
	request := &clusterpb.StageFileRequest{StoreId: c.id, File: file, Holder: peers[0].getPeerAddress().Encode()}
	n.stageFile(request, func() bool { return c.isRemoved }, func(err error) {
		if err == nil {
			n.counts["missing file obtained"]++
			n.runAfter(0, c.step)
		} else if !c.isRemoved {
			c.fetchFile(index, file, peers[1:])
		}
	})
}

func (c *storeCopy) startRepair() {
	n := c.node
	n.tracef("%v repairs store %d from index %d to %d", n, c.id, c.store.state.AppliedIndex, c.requiredIndex)
	c.isUsable, c.isWaitingForFile, c.unflushed = false, false, nil
	for position := range c.queue {
		c.queue[position].respond = nil
	}
	peers := &clusterpb.GroupAddress{Id: n.group.id}
	for _, peer := range n.listPeers() {
		peers.Nodes = append(peers.Nodes, &bulkmoverpb.NodeAddress{Id: peer.id, Address: peer.address})
	}
	calls := transfer.NewCalls(n.getTime())
	running := repair.New(calls, repair.Config{Address: n.getPeerAddress(), StoreID: c.id})
	receivedBytes, progressAt := n.receivedBytes, n.now
	c.repair = n.startMachine("repair", calls, func() bool {
		if n.receivedBytes != receivedBytes {
			receivedBytes, progressAt = n.receivedBytes, n.now
		}
		isDone := running.Step(repair.Local{Peers: peers, State: c.store.state, RequiredIndex: c.requiredIndex})
		if isDone || n.now-progressAt > repairStallTimeout {
			n.runAfter(0, c.step)
			return true
		}
		return false
	})
	c.repair.applyLocally = c.applyRepair
}

func (c *storeCopy) applyRepair(request *clusterpb.ApplyRepairRequest) (proto.Message, error) {
	n := c.node
	switch kind := request.Kind.(type) {
	case *clusterpb.ApplyRepairRequest_RestartIndex:
		n.countEvent("repair from an empty store", n)
		c.store = n.newStore(c.store.model)
		n.stores[c.id] = c.store
		c.store.beginRepair(kind.RestartIndex)
	case *clusterpb.ApplyRepairRequest_Finish:
		n.countEvent("repair finished", n)
		c.store.finishRepair(kind.Finish)
		c.checkAppliedState()
		c.checkRecords()
	case *clusterpb.ApplyRepairRequest_Transfer:
		if c.store.state.Repair == nil {
			n.countEvent("incremental repair", n)
			c.store.beginRepair(c.store.state.AppliedIndex)
		}
		if c.findMissingFile(kind.Transfer) != nil {
			return nil, errFileDamaged
		}
		c.store.applyTransfer(kind.Transfer)
		n.markApplied(c.id, kind.Transfer)
		c.store.checkTransferInvariant(kind.Transfer, n.group.references[c.id], c.store.state.Repair)
	}
	return &bulkmoverpb.Empty{}, nil
}
