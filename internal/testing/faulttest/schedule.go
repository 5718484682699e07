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

// faultKind is one kind of fault.
type faultKind struct {
	name string
	// weight is the relative frequency.
	weight int
	// losesData is true if the node lacks data until it has caught up.
	losesData bool
	// inject returns once the fault is healed. hasFired requires evidence that it took effect.
	inject func(*fault) (hasFired bool, err error)
}

var faultKinds = []faultKind{
	{"kill", 6, false, (*fault).killNode},
	{"kill of a whole group", 3, false, (*fault).killGroup},
	{"terminate", 2, false, (*fault).terminateNode},
	{"pause", 4, false, (*fault).pauseNode},
	{"one-way network partition", 3, false, func(f *fault) (bool, error) { return f.blockNetwork(true) }},
	{"two-way network partition", 3, false, func(f *fault) (bool, error) { return f.blockNetwork(false) }},
	{"slow disk", 2, false, (*fault).slowDisk},
	{"stalled disk", 1, false, (*fault).stallDisk},
	{"low disk space", 1, false, (*fault).lowerDiskSpace},
	{"full disk", 2, false, (*fault).fillDisk},
	{"failed log sync", 1, false, (*fault).failLogSync},
	{"failed staging sync", 1, false, func(f *fault) (bool, error) { return f.failSync("staging") }},
	{"leader transfer", 3, false, (*fault).transferLeader},
	{"wiped disk", 2, true, (*fault).wipeDisk},
	{"old disk", 3, true, (*fault).restoreOldDisk},
	{"node replacement", 1, true, (*fault).replaceNode},
	{"corrupt staged files", 1, true, func(f *fault) (bool, error) { return f.damageData("staging", corruptFile) }},
	{"deleted staged files", 1, true, func(f *fault) (bool, error) { return f.damageData("staging", deleteFile) }},
	{"corrupt store files", 2, true, func(f *fault) (bool, error) { return f.damageData("stores", corruptFile) }},
	{"deleted store files", 1, true, func(f *fault) (bool, error) { return f.damageData("stores", deleteFile) }},
	{"corrupt log files", 1, true, func(f *fault) (bool, error) { return f.damageLog(corruptFile) }},
	{"deleted log files", 1, true, func(f *fault) (bool, error) { return f.damageLog(deleteFile) }},
}

// A fault begins at a random time, or in a phase of a move on one of that move's groups.
const (
	triggerRandom  = "random time"
	triggerControl = "random time, control group"
	triggerCopy    = "copy"
	triggerCutover = "cutover"
)

const (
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
}

// runFaults injects one fault after another until ctx ends, and heals each.
func (r *run) runFaults(ctx context.Context, random *rand.Rand) {
	for notify.Sleep(ctx, drawDuration(random, maxFaultInterval)) == nil {
		kind := r.drawFaultKind(random)
		trigger, group := r.waitForTrigger(random)
		if r.suspendCount.Load() > 0 || ctx.Err() != nil {
			continue
		}
		node, release := r.nodes.claim(random, group, kind.losesData)
		if release == nil {
			continue
		}
		r.events.Printf("%s: node %d of group %d; trigger: %s", kind.name, node.ID, group, trigger)
		hasFired, err := kind.inject(&fault{run: r, random: random, node: node})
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
	for _, kind := range faultKinds {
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
		return trigger, 0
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
			r.listMissing(sectionActions, operatorActions),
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
