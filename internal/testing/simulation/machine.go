package simulation

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const freezeTimeout = 500 * time.Millisecond

// machine drives one real state machine as transfer.Run does.
type machine struct {
	node  *node
	name  string
	calls *transfer.Calls
	step  func() (isDone bool)
	// applyLocally performs a repair's ApplyRepair calls, and getProgress is set for a mover.
	applyLocally func(*clusterpb.ApplyRepairRequest) (proto.Message, error)
	getProgress  func() fmt.Stringer

	openCalls map[uint64]*call
	isStopped bool
	// isStale is true for a mover that has outlived its leadership. It sees no catalog change, and its
	// commands reach the new leader, as if they had been delayed.
	isStale bool
	audit   callAudit
}

func (n *node) startMachine(name string, calls *transfer.Calls, step func() bool) *machine {
	m := &machine{node: n, name: name, calls: calls, step: step, openCalls: map[uint64]*call{}, audit: newCallAudit()}
	var tick func()
	tick = func() {
		if !m.isStopped {
			n.runAfter(calls.GetStepInterval(), tick)
			m.runStep()
		}
	}
	n.runAfter(0, tick)
	return m
}

func (m *machine) stop() {
	m.isStopped = true
	for _, id := range listKeys(m.openCalls) {
		m.node.cancelCall(m.openCalls[id])
	}
	clear(m.openCalls)
}

func (m *machine) runStep() {
	if m.calls.Now = m.node.getTime(); m.step() {
		m.stop()
		return
	}
	started, cancelled := m.calls.Drain()
	for _, requested := range started {
		m.startCall(requested)
	}
	for _, id := range cancelled {
		if open := m.openCalls[id]; open != nil {
			delete(m.openCalls, id)
			m.node.cancelCall(open)
		}
	}
	if len(started) > 0 {
		m.checkOpenExports()
	}
}

func (n *node) getPeerAddress() clusterpb.PeerAddress {
	return clusterpb.NewPeerAddress(n.group.id, n.id, n.address)
}

func (m *machine) startCall(requested transfer.Call) {
	n, to := m.node, m.node.nodesByAddress[requested.Address.GetHostPort()]
	if n.trace != nil {
		n.tracef("%v %s calls %v: %T %v", n, m.name, to, requested.Request, requested.Request)
	}
	recordResult := m.auditRequest(requested.Request)
	deliver := func(response proto.Message, err error) {
		if m.isStopped || !m.calls.IsOutstanding(requested.ID) {
			return
		}
		if n.trace != nil && err != nil {
			n.tracef("%v %s: %T to %v failed: %v", n, m.name, requested.Request, to, err)
		}
		if err == nil && recordResult != nil {
			recordResult(response)
		}
		delete(m.openCalls, requested.ID)
		m.calls.Now = n.getTime()
		m.calls.Deliver(requested.ID, response, err)
		m.runStep()
	}
	if request, isLocal := requested.Request.(*clusterpb.ApplyRepairRequest); isLocal {
		n.runAfter(n.drawDuration(0, maxIngestDuration+n.applyDelay), func() {
			if !m.isStopped {
				response, err := m.applyLocally(request)
				n.runAfter(n.drawDuration(0, maxLatency), func() { deliver(response, err) })
			}
		})
		return
	}
	if _, isCommand := requested.Request.(*clusterpb.Command); isCommand && m.isStale {
		n.counts["command of a stale mover"]++
		if leader := n.group.getLeader(); to == n && leader != nil {
			to = leader
		}
	}
	m.openCalls[requested.ID] = n.startCall(n, to, requested.Request, requested.Timeout, deliver)
	m.openCalls[requested.ID].reportProgress = func(completedBytes uint64) {
		if to.canReach(n) {
			m.calls.DeliverProgress(requested.ID, completedBytes)
		}
	}
}

// superviseMachines makes a leader run a mover for each unfinished move, and a
// resolver for each incoming one.
func (n *node) superviseMachines() {
	if !n.isLeader() {
		for _, running := range []map[uint64]*machine{n.movers, n.resolvers} {
			for _, id := range listKeys(running) {
				running[id].isStale = true
				n.runAfter(n.staleDuration, running[id].stop)
			}
			clear(running)
		}
		return
	}
	n.superviseDivider()
	for _, id := range n.catalog.ListUnfinishedMoves() {
		if n.movers[id] == nil {
			n.startMover(id)
		}
	}
	for _, name := range n.catalog.ListPartitions(catalog.Incoming) {
		if incoming := n.catalog.GetPartition(name).Incoming; n.resolvers[incoming.Id] == nil {
			calls := transfer.NewCalls(n.getTime())
			resolver := mover.NewResolver(calls, n.getPeerAddress(), name, incoming.Id)
			n.resolvers[incoming.Id] = n.startMachine("resolver", calls, func() bool {
				record := n.catalog.GetPartition(name)
				return resolver.Step(record, n.catalog.GetStore(record.GetStoreId()), n.copies[record.GetStoreId()].getState())
			})
		}
	}
}

func (n *node) startMover(id uint64) {
	calls, move, version := transfer.NewCalls(n.getTime()), n.catalog.GetMove(id), n.catalogVersion
	running := mover.New(calls, mover.Config{Address: n.getPeerAddress(), FreezeTimeout: freezeTimeout}, move)
	var m *machine
	var progressAt time.Duration
	m = n.startMachine(fmt.Sprintf("mover %d", id), calls, func() bool {
		if version != n.catalogVersion && !m.isStale {
			move, version = n.catalog.GetMove(id), n.catalogVersion
		}
		isDone := running.Step(move, n.group.address)
		// The node reports the progress at any time, which must not panic.
		if !isDone && n.now >= progressAt {
			progressAt = n.now + n.drawDuration(0, time.Second)
			m.getProgress()
		}
		return isDone
	})
	m.getProgress = func() fmt.Stringer { return mover.DescribeMove(move, running.GetProgress()) }
	n.movers[id] = m
}
