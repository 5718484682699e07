package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	tickInterval        = 50 * time.Millisecond
	maintenanceInterval = 200 * time.Millisecond
)

// node is one machine. Its disk survives a crash, and its process does not.
type node struct {
	*simulation
	id      uint64
	address string
	group   *group
	disk
	// process is nil while the node is down.
	*process

	// hasLostPower makes calls to the stopped node fail late, as no connection is reset.
	hasLostPower, isDiskLow bool
	usedDiskBytes           uint64
	// applyDelay is added to each apply step, and rateDivisor slows exports and downloads.
	applyDelay  time.Duration
	rateDivisor float64
	// sendBytesPerSecond, unless it is 0, limits the exported files that the node sends. It is busy until nextSendAt.
	sendBytesPerSecond float64
	nextSendAt         time.Duration
	// nextExportAt is when the disk has read the exports so far, in the model of links.go.
	nextExportAt time.Duration
	// staleDuration is how long the movers of this node outlive its leadership.
	staleDuration time.Duration
	wipedAt       time.Duration

	// sendCredit and receiveCredit are the bytes left in a tick of the links, which also count sentBytes.
	sendCredit, receiveCredit, sentBytes uint64

	receivedBytes  uint64
	lastCallNumber uint64
	// everStaged and highestAppliedIndexes (by store) hold all that the node can ever have reported.
	everStaged            map[stagedFileID]bool
	highestAppliedIndexes map[uint64]uint64
}

type disk struct {
	replicaID, term uint64
	snapshot        snapshot
	// log holds the entries after snapshot.index. Messages share it, so it is never overwritten.
	log []*entry
	// commitIndex is not synced, and can fall back in a crash as far as a membership change.
	commitIndex uint64
	// clones holds the clones that splits have left, by the ID of the store that each is for.
	stores, clones map[uint64]*store
	staging        map[stagedFileID]*stagedFile
}

type process struct {
	raftState
	truncationState
	isPaused bool
	// deferred holds the events that became due during a pause.
	deferred  []func()
	openCalls map[uint64]*call
	waiters   []*waiter

	catalog                   *catalog.Catalog
	appliedIndex, appliedTerm uint64
	isApplyScheduled          bool
	// members is the catalog's. catalogVersion rises with each command that is not a write.
	members        []*clusterpb.Member
	catalogVersion uint64

	copies            map[uint64]*storeCopy
	movers, resolvers map[uint64]*machine
	exports           map[fileID]*exportedFile
	// exportCount and downloadCount count the operations that share the node's rates.
	exportCount, downloadCount int
	exportsChunksUntil         time.Duration
	downloads                  map[stagedFileID]*download
	progressReporters          map[stagedFileID]func(completedBytes uint64)
	// downloadLimits is keyed by store ID.
	downloadLimits map[uint64]downloadLimit
}

// waiter runs once isReady holds. Its fields are nil afterwards.
type waiter struct {
	isReady func() bool
	run     func()
}

func (n *node) String() string { return n.address }

func (n *node) isRunning() bool { return n.process != nil && !n.isPaused }

func (n *node) formatDisk() {
	n.disk = disk{
		replicaID: n.allocateID(), stores: map[uint64]*store{}, clones: map[uint64]*store{},
		staging: map[stagedFileID]*stagedFile{},
	}
}

// runInProcess runs run now, after the pause in force, or never if owner has ended.
func (n *node) runInProcess(owner *process, run func()) {
	switch {
	case n.process != owner:
	case n.isPaused:
		n.deferred = append(n.deferred, run)
	default:
		run()
	}
}

// runAfter schedules run in the node's current process.
func (n *node) runAfter(delay time.Duration, run func()) {
	owner := n.process
	n.schedule(delay, func() { n.runInProcess(owner, run) })
}

func (n *node) runPeriodically(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		n.runAfter(interval, repeat)
		run()
	}
	n.runAfter(n.drawDuration(0, interval), repeat)
}

// runWhen runs run once isReady holds, or after timeout.
func (n *node) runWhen(timeout time.Duration, isReady func() bool, run func()) {
	if timeout == 0 || isReady() {
		run()
		return
	}
	added := &waiter{isReady, run}
	n.waiters = append(n.waiters, added)
	n.runAfter(timeout, added.runOnce)
}

func (w *waiter) runOnce() {
	if run := w.run; run != nil {
		w.isReady, w.run = nil, nil
		run()
	}
}

// notifyWaiters follows each change to the catalog, the leader or a copy.
func (n *node) notifyWaiters() {
	n.waiters = slices.DeleteFunc(n.waiters, func(w *waiter) bool {
		if w.run != nil && w.isReady() {
			n.runAfter(0, w.runOnce)
			return true
		}
		return w.run == nil
	})
}

func (n *node) startProcess() {
	if n.process != nil {
		return
	}
	n.process = &process{
		catalog: catalog.New(nil), openCalls: map[uint64]*call{}, copies: map[uint64]*storeCopy{},
		movers: map[uint64]*machine{}, resolvers: map[uint64]*machine{},
		exports: map[fileID]*exportedFile{}, downloads: map[stagedFileID]*download{},
		progressReporters: map[stagedFileID]func(uint64){}, downloadLimits: map[uint64]downloadLimit{},
	}
	n.proposals, n.latestCheckpointAt = map[*entry]responder{}, n.now
	for _, file := range n.staging {
		file.isApplied, file.retainedSince = false, n.now
	}
	n.resetElectionTimer()
	n.scheduleApply()
	n.runPeriodically(tickInterval, n.tickRaft)
	n.startDigestComparison()
	n.runPeriodically(maintenanceInterval, func() {
		n.truncateLog()
		n.collectFiles()
		n.runLeaderTasks()
	})
}

// crashProcess stops the node. Stores have no write-ahead log, so they lose what is not flushed.
func (n *node) crashProcess(losesPower bool) {
	crashed := n.process
	if crashed == nil {
		return
	}
	n.countEvent("crash", n)
	n.process, n.hasLostPower = nil, losesPower
	for _, number := range listKeys(crashed.openCalls) {
		n.breakCall(crashed.openCalls[number])
	}
	for _, id := range listKeys(n.stores) {
		if n.stores[id].discardUnflushed() {
			n.counts["unflushed state lost"]++
		}
	}
	for range n.random.IntN(10) {
		if n.commitIndex > n.snapshot.index && n.getEntry(n.commitIndex).command.GetChangeMember() == nil {
			n.commitIndex--
		}
	}
}

func (n *node) pauseProcess() {
	if n.isRunning() {
		n.countEvent("pause", n)
		n.isPaused = true
	}
}

func (n *node) resumeProcess() {
	if n.process == nil || !n.isPaused {
		return
	}
	n.tracef("resume: %v", n)
	deferred := n.deferred
	n.isPaused, n.deferred = false, nil
	// Raft counts ticks, not time, so a paused leader resumes as a leader.
	n.resetElectionTimer()
	for _, run := range deferred {
		n.runAfter(n.drawDuration(0, maxLatency), run)
	}
}

func (s *simulation) addGroup() {
	g := &group{simulation: s, id: uint64(len(s.groups) + 1), references: map[uint64]*referenceStore{}}
	var members []*clusterpb.Member
	for offset := range uint64(groupSize) {
		n := &node{
			simulation: s, id: groupSize*g.id + offset + 1, group: g, rateDivisor: 1,
			everStaged: map[stagedFileID]bool{}, highestAppliedIndexes: map[uint64]uint64{},
		}
		n.address = fmt.Sprintf("node%d", n.id)
		n.formatDisk()
		members = append(members, &clusterpb.Member{NodeId: n.id, Address: n.address, ReplicaId: n.replicaID, Voter: true})
		g.nodes, s.nodes, s.nodesByAddress[n.address] = append(g.nodes, n), append(s.nodes, n), n
	}
	g.address, g.reference, g.committed = clusterpb.NewGroupAddress(g.id, members), catalog.New(members), []*entry{{}}
	if !s.isAtVersion4 {
		g.reference, _ = catalog.NewAtVersion(members, clusterpb.MaxClusterVersion)
	}
	s.groups = append(s.groups, g)
	for _, n := range g.nodes {
		n.snapshot, n.commitIndex = s.newSnapshot(g.reference, 1, 0), 1
		n.startProcess()
	}
}
