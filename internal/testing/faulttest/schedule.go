package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// faultScope is what a fault claims.
type faultScope int

const (
	// scopeNode is one node, which keeps its data.
	scopeNode faultScope = iota
	// scopeNodeData is one node, which lacks data, or the proof that it has all, until it has caught up.
	scopeNodeData
	// The other scopes are whole groups, which have no other fault meanwhile.
	scopeGroup
	// scopeControlGroup also keeps the data groups free of faults: only they can tell an empty control group from a new one.
	scopeControlGroup
	scopeDataGroup
	scopeDataAndControlGroups
	scopeCluster
)

// faultKind is one kind of fault.
type faultKind struct {
	name string
	// weight is the relative frequency.
	weight int
	scope  faultScope
	// inject returns once the fault is healed. hasFired requires evidence that it took effect.
	inject func(*fault) (hasFired bool, err error)
}

var faultKinds = []faultKind{
	{"kill", 6, scopeNode, (*fault).killNode},
	{"kill of a whole group", 3, scopeNode, (*fault).killGroup},
	{"terminate", 2, scopeNode, (*fault).terminateNode},
	{"pause", 4, scopeNode, (*fault).pauseNode},
	{"one-way network partition", 3, scopeNode, func(f *fault) (bool, error) { return f.blockNetwork(true) }},
	{"two-way network partition", 3, scopeNode, func(f *fault) (bool, error) { return f.blockNetwork(false) }},
	{"slow disk", 2, scopeNode, (*fault).slowDisk},
	{"stalled disk", 1, scopeNode, (*fault).stallDisk},
	{"low disk space", 1, scopeNode, (*fault).lowerDiskSpace},
	{"full disk", 2, scopeNode, (*fault).fillDisk},
	{"failed log sync", 1, scopeNode, (*fault).failLogSync},
	{"failed staging sync", 1, scopeNode, func(f *fault) (bool, error) { return f.failSync("staging") }},
	{"leader transfer", 3, scopeNode, (*fault).transferLeader},
	{"wiped disk", 2, scopeNodeData, (*fault).wipeDisk},
	{"old disk", 3, scopeNodeData, (*fault).restoreOldDisk},
	{"node replacement", 1, scopeNodeData, (*fault).replaceNode},
	{"replacement by a spare", 1, scopeCluster, (*fault).replaceNodeBySpare},
	{"corrupt staged files", 1, scopeNodeData, func(f *fault) (bool, error) { return f.damageData("staging", corruptFile) }},
	{"deleted staged files", 1, scopeNodeData, func(f *fault) (bool, error) { return f.damageData("staging", deleteFile) }},
	{"corrupt store files", 2, scopeNodeData, func(f *fault) (bool, error) { return f.damageData("stores", corruptFile) }},
	{"deleted store files", 1, scopeNodeData, func(f *fault) (bool, error) { return f.damageData("stores", deleteFile) }},
	{"corrupt log files", 1, scopeNodeData, func(f *fault) (bool, error) { return f.damageLog(corruptFile) }},
	{"deleted log files", 1, scopeNodeData, func(f *fault) (bool, error) { return f.damageLog(deleteFile) }},
	{"reboot", 3, scopeNodeData, (*fault).rebootNode},
	{"reboot of a whole group", 2, scopeGroup, (*fault).rebootMembers},
	{"reboot of every node", 1, scopeCluster, (*fault).rebootMembers},
	{"old disk across a reboot", 2, scopeNodeData, (*fault).restoreOldDiskAcrossReboot},
	{"old disks of a whole group", 1, scopeDataGroup, func(f *fault) (bool, error) { return f.restoreGroupCopies(false) }},
	{
		"old disks of a whole group across a reboot", 1, scopeDataGroup,
		func(f *fault) (bool, error) { return f.restoreGroupCopies(true) },
	},
	{
		"old disks of a group and the control group across a reboot", 1, scopeDataAndControlGroups,
		func(f *fault) (bool, error) { return f.restoreGroupCopies(true) },
	},
	{"missing volume", 2, scopeNodeData, (*fault).unmountNodeVolume},
	{"missing volumes of a whole group", 1, scopeDataGroup, (*fault).unmountGroupVolumes},
	{"missing volumes of the control group", 1, scopeControlGroup, (*fault).unmountGroupVolumes},
	{"rebuild of the control group", 1, scopeControlGroup, (*fault).rebuildControlGroup},
}

// A fault begins at a random time, or in a phase of a move on one of that move's groups.
const (
	triggerRandom  = "random time"
	triggerControl = "random time, control group"
	triggerCopy    = "copy"
	triggerCutover = "cutover"
)

const (
	controlGroup uint64 = 0

	maxFaultInterval = 500 * time.Millisecond
	triggerTimeout   = 3 * time.Second
	// maxCopyDelay spreads faults over the first windows of chunks.
	maxCopyDelay = 500 * time.Millisecond
)

// triggers passes a move that enters a phase to a fault worker that waits for that phase.
type triggers map[string]chan *bulkmoverpb.Move

func newTriggers() triggers {
	return triggers{triggerCopy: make(chan *bulkmoverpb.Move), triggerCutover: make(chan *bulkmoverpb.Move)}
}

func (t triggers) fire(name string, move *bulkmoverpb.Move) {
	select {
	case t[name] <- move:
	default:
	}
}

// fault is one fault in progress on a claimed node.
type fault struct {
	*run
	random *rand.Rand
	node   localcluster.Node
	// members are the nodes of the claimed groups, if the scope has whole groups. node is then one in the first.
	members []localcluster.Node
}

// claimScope returns a fault on group. release is nil if another fault excludes it, or the scope excludes group.
func (r *run) claimScope(random *rand.Rand, scope faultScope, group uint64) (f *fault, release func()) {
	f = &fault{run: r, random: random}
	groups := []uint64{group}
	switch {
	case scope == scopeNode || scope == scopeNodeData:
		f.node, release = r.nodes.claim(random, group, scope == scopeNodeData)
		return f, release
	case scope == scopeCluster || scope == scopeControlGroup:
		groups = nil
		for other := range uint64(1 + dataGroupCount) {
			groups = append(groups, other)
		}
	case scope != scopeGroup && group == controlGroup:
		return f, nil
	case scope == scopeDataAndControlGroups:
		groups = append(groups, controlGroup)
	}
	if f.members, release = r.claimGroups(groups); release != nil {
		firstGroup := r.nodes.listMembers(func(node localcluster.Node) bool { return node.Group == groups[0] })
		if f.node = firstGroup[0]; scope == scopeControlGroup {
			f.members = firstGroup
		}
	}
	return f, release
}

// runFaults injects one fault after another until ctx ends, and heals each.
func (r *run) runFaults(ctx context.Context, random *rand.Rand) {
	for notify.Sleep(ctx, drawDuration(random, maxFaultInterval)) == nil {
		kind := r.drawFaultKind(random)
		trigger, group := r.waitForTrigger(random)
		if r.suspendCount.Load() > 0 || ctx.Err() != nil {
			continue
		}
		f, release := r.claimScope(random, kind.scope, group)
		if release == nil {
			continue
		}
		node := f.node
		r.events.Printf("%s: node %d of group %d; trigger: %s", kind.name, node.ID, node.Group, trigger)
		hasFired, err := kind.inject(f)
		if err != nil {
			r.fail(fmt.Errorf("%s on node %d: %w", kind.name, node.ID, err))
		}
		release()
		r.events.Printf("healed %s: node %d; fired: %t", kind.name, node.ID, hasFired)
		if hasFired {
			r.addCount(sectionFaults, kind.name, 1)
			r.addCount(sectionTriggers, trigger, 1)
		}
	}
}

// drawFaultKind prefers the kinds that have not fired, which keeps a short run short.
func (r *run) drawFaultKind(random *rand.Rand) faultKind {
	var missing, weighted []faultKind
	for _, kind := range r.listFaultKinds() {
		weighted = append(weighted, slices.Repeat([]faultKind{kind}, kind.weight)...)
		if r.getCount(sectionFaults, kind.name) == 0 {
			missing = append(missing, kind)
		}
	}
	if len(missing) > 0 && random.IntN(5) > 0 {
		return drawElement(random, missing)
	}
	return drawElement(random, weighted)
}

func (r *run) waitForTrigger(random *rand.Rand) (trigger string, group uint64) {
	trigger = drawElement(random,
		[]string{triggerRandom, triggerControl, triggerCopy, triggerCopy, triggerCutover, triggerCutover})
	if trigger == triggerControl {
		return trigger, controlGroup
	}
	if trigger != triggerRandom {
		select {
		case move := <-r.triggers[trigger]:
			if trigger == triggerCopy {
				r.sleep(drawDuration(random, maxCopyDelay))
			}
			return trigger, drawElement(random, []uint64{move.GetSourceGroup(), move.GetDestinationGroup()})
		case <-time.After(triggerTimeout):
		}
	}
	return triggerRandom, 1 + random.Uint64N(dataGroupCount)
}

// listMissing returns the names that have no count in section.
func (r *run) listMissing(section string, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r.getCount(section, name) > 0 })
}

// waitForCoverage returns once the moves have completed and every fault, trigger and action has fired.
func (r *run) waitForCoverage() error {
	var faultNames []string
	for _, kind := range faultKinds {
		faultNames = append(faultNames, kind.name)
	}
	// The deadline restarts with each move that the run needs, and each fault that fires for the first time.
	var deadline time.Time
	for fewestRemaining := -1; r.ctx.Err() == nil; r.sleep(pollInterval) {
		missing := slices.Concat(r.listMissing(sectionFaults, faultNames),
			r.listMissing(sectionActions, operatorActions), r.listMissing(sectionMoves, []string{countSplits, countMerges, countRangeMoves, countBalancerMoves}),
			r.listMissing(sectionActions, []string{countBackups, countRestores, countLoads}),
			r.listMissing(sectionTriggers, []string{triggerControl, triggerCopy, triggerCutover}))
		moveCount := max(0, r.config.MoveCount-r.getCount(sectionMoves, countCompleted))
		switch remaining := moveCount + len(missing); {
		case remaining == 0:
			return nil
		case remaining != fewestRemaining:
			fewestRemaining, deadline = remaining, time.Now().Add(2*progressTimeout)
		case time.Now().After(deadline):
			return fmt.Errorf("for %v, %d moves have not completed and these have not fired: %q",
				2*progressTimeout, moveCount, missing)
		}
	}
	return nil
}
