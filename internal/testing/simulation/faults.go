package simulation

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// nodeFault starts a fault at a node, and returns the function that ends it; nil if it does not last.
type nodeFault func(*node) (undo func())

var nodeFaults = []nodeFault{
	func(n *node) func() {
		n.crashProcess(n.drawChance(0.3))
		return n.startProcess
	},
	func(n *node) func() {
		n.pauseProcess()
		return n.resumeProcess
	},
	func(n *node) func() {
		n.countEvent("isolation", n)
		return n.cutLinks([]*node{n}, n.nodes, true)
	},
	func(n *node) func() {
		n.countEvent("one-way partition", n)
		ends := [][]*node{{n}, drawElement(n.random, n.groups...).nodes[n.random.IntN(groupSize):]}
		first := n.random.IntN(2)
		return n.cutLinks(ends[first], ends[1-first], false)
	},
	func(n *node) func() {
		n.countEvent("partition between groups", n)
		return n.cutLinks(n.group.nodes, n.drawOtherGroup(n.group).nodes, true)
	},
	func(n *node) func() {
		n.countEvent("group power loss", n)
		for _, member := range n.group.nodes {
			member.crashProcess(true)
			n.schedule(n.drawDuration(0, 2*time.Second), member.startProcess)
		}
		return nil
	},
	func(n *node) func() {
		if leader := n.group.getLeader(); leader != nil && leader.isRunning() {
			n.countEvent("leadership transfer", leader)
			leader.transferLeadership()
		}
		return nil
	},
	func(n *node) func() {
		n.countEvent("slow apply", n)
		n.applyDelay = drawElement(n.random, 20*time.Millisecond, 500*time.Millisecond)
		return func() { n.applyDelay = 0 }
	},
	func(n *node) func() {
		n.countEvent("slow transfer", n)
		n.rateDivisor = drawElement[float64](n.random, 5, 200)
		return func() { n.rateDivisor = 1 }
	},
	func(n *node) func() {
		n.countEvent("low disk", n)
		n.isDiskLow = true
		return func() { n.isDiskLow = false }
	},
	(*node).damageStagedFiles,
	(*node).wipeDisk,
}

// cutLinks drops the messages from each of sources to each other node of targets, and the reverse too
// if isSymmetric.
func (s *simulation) cutLinks(sources, targets []*node, isSymmetric bool) (undo func()) {
	if s.network.cutCounts == nil {
		s.network.cutCounts = map[link]int{}
	}
	addCount := func(count int) {
		for _, from := range sources {
			for _, to := range targets {
				if from != to {
					s.network.cutCounts[link{from, to}] += count
					if isSymmetric {
						s.network.cutCounts[link{to, from}] += count
					}
				}
			}
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

func (n *node) damageStagedFiles() func() {
	for _, id := range n.listStagedFiles() {
		switch {
		case n.drawChance(0.3):
			n.countEvent("staged file lost", n)
			delete(n.staging, id)
		case n.drawChance(0.3):
			n.countEvent("staged file corrupted", n)
			n.staging[id].isCorrupt = true
		}
	}
	return nil
}

// wipeDisk loses at most a minority: it does nothing while the group recovers from an earlier wipe.
func (n *node) wipeDisk() func() {
	if slices.ContainsFunc(n.group.reference.GetMembers(), func(member *clusterpb.Member) bool {
		replica := n.group.findReplica(member)
		return !member.Voter || replica == nil || replica.commitIndex < n.group.membershipIndex
	}) {
		return nil
	}
	n.crashProcess(false)
	n.countEvent("wipe", n)
	n.formatDisk()
	n.wipedAt = n.now
	return n.startProcess
}

// injectFaults runs for duration under a random subset of the faults, and then ends them all. Some
// faults are timed to hit the steps of the protocol.
func (s *simulation) injectFaults(duration time.Duration) {
	faults := slices.DeleteFunc(slices.Clone(nodeFaults), func(nodeFault) bool { return s.drawChance(0.4) })
	faults = append(faults, drawElement(s.random, nodeFaults...))
	drawProbability := func() float64 { return drawElement(s.random, 0, 0, 0.002, 0.03) }
	s.network = network{
		lossProbability: drawProbability(), duplicationProbability: 3 * drawProbability(), delayProbability: drawProbability(),
		silenceProbability: drawElement(s.random, 0, 0, 0, 0.1),
	}
	for _, n := range s.nodes {
		n.staleDuration = drawElement(s.random, 0, time.Second, 15*time.Second)
	}
	deadline, meanGap := s.now+duration, drawElement(s.random, 300*time.Millisecond, time.Second, 3*time.Second)
	startFault := func(n *node) {
		if s.now >= deadline {
			return
		}
		if undo := drawElement(s.random, faults...)(n); undo != nil {
			maxDuration := drawElement(s.random, meanGap, 3*meanGap, 20*meanGap)
			s.schedule(min(s.drawDuration(0, maxDuration), deadline-s.now), undo)
		}
	}
	stepProbability := drawElement(s.random, 0, 0.03, 0.15)
	s.onAppend = func(g *group, command *clusterpb.Command) {
		isRoutine := command.GetWrite() != nil || command.GetIngest() != nil && command.GetIngest().PrepareAttempt == 0
		if leader := g.getLeader(); !isRoutine && leader != nil && s.drawChance(stepProbability) {
			s.counts["fault at a protocol step"]++
			target := drawElement(s.random, leader, leader, drawElement(s.random, s.nodes...))
			s.schedule(s.drawDuration(0, 3*maxLatency), func() { startFault(target) })
		}
	}
	s.onCommit = s.onAppend
	s.delayCommandsPastSuccessor(drawElement(s.random, 0, 0, 0.5))
	for s.now < deadline {
		s.runFor(min(s.drawDuration(0, 2*meanGap), deadline-s.now))
		startFault(drawElement(s.random, s.nodes...))
	}
	s.runFor(0)
	s.onAppend, s.onCommit, s.interceptCall, s.network = nil, nil, nil, network{}
	s.tracef("the faults have ended")
}
