package ownership

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// The simulation runs Reconcile against real catalogs, one request in each step, between random faults. It then heals
// every fault, and requires convergence. A seed determines a run.

var (
	seedCount  = flag.Uint64("seeds", 3000, "the number of seeds of TestRandomFaults")
	tracedSeed = flag.Int64("seed", -1, "the only seed of TestRandomFaults, whose steps are then printed")
)

const (
	groupCount     = 3
	faultStepCount = 600
	// maxHealingPassCount bounds the passes in which every actor takes one step.
	maxHealingPassCount = 300
)

var groupIDs, partitionNames = []uint64{1, 2, 3}, []string{"p", "q"}

// event is a fault or a reaction that the seeds must reach.
type event string

const (
	eventLostMessage    event = "lost message"
	eventLateMessage    event = "late message"
	eventStaleRead      event = "stale read"
	eventLeaderChange   event = "control leader change"
	eventOutage         event = "outage"
	eventReboot         event = "accepted reboot"
	eventRestore        event = "data restore"
	eventRebuild        event = "rebuild"
	eventControlRestore event = "control restore"
	eventRollback       event = "unnoticed rollback"
	eventDeclaredLost   event = "group declared lost"
	eventDrop           event = "drop"
	eventReverseMove    event = "reverse move"
	eventOldRecords     event = "old records"
	eventTwoOwners      event = "two owners after an unnoticed fault"
	eventCompletion     event = "completed move"
	eventRevocation     event = "revocation"
	eventSuspension     event = "suspension"
	eventQuarantine     event = "quarantine"
	eventSplit          event = "split"
	eventReplayedSplit  event = "replayed split"
	eventRelease        event = "release of a forgotten copy"
)

var allEvents = []event{
	eventLostMessage, eventLateMessage, eventStaleRead, eventLeaderChange, eventOutage, eventReboot, eventRestore, eventRebuild,
	eventControlRestore, eventRollback, eventDeclaredLost, eventDrop, eventReverseMove, eventOldRecords, eventTwoOwners,
	eventCompletion, eventRevocation, eventSuspension, eventQuarantine, eventRelease,
}

type reconcileFunction func(*Records, *Round) (Actions, Findings)

type simulation struct {
	random    *rand.Rand
	reconcile reconcileFunction
	// faults has the kinds that this seed injects, beside those of the network.
	faults         []event
	clusterVersion uint32
	// keyNames has the keys that the run follows.
	keyNames       []string
	faultStepCount int
	step           int
	isHealed       bool
	// rebuildsControl means that the operator rebuilds old records, which need not converge otherwise.
	rebuildsControl bool
	// hasMerges means that the operator also merges ranges.
	hasMerges bool
	// groups is by ID.
	groups       [groupCount + 1]*simulatedGroup
	control      simulatedControl
	lateMessages []message
	// lineages has the step of each creation's request, by its entry.
	lineages map[*clusterpb.DirectoryEntry]int
	oracle
	events map[event]int
	trace  *strings.Builder
}

func newSimulation(seed uint64, reconcile reconcileFunction) *simulation {
	return newSimulationAtVersion(seed, reconcile, []uint32{clusterpb.MinClusterVersion, clusterpb.MaxClusterVersion}[seed%2])
}

func newSimulationAtVersion(seed uint64, reconcile reconcileFunction, clusterVersion uint32) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), reconcile: reconcile, clusterVersion: clusterVersion,
		lineages: map[*clusterpb.DirectoryEntry]int{}, oracle: newOracle(), events: map[event]int{},
		keyNames: partitionNames, faultStepCount: faultStepCount,
		faults: []event{eventLeaderChange, eventOutage, eventReboot},
	}
	for index, fault := range []event{eventRestore, eventRebuild, eventControlRestore, eventRollback, eventDeclaredLost} {
		if s.random.Float64() < []float64{0.7, 0.3, 0.35, 0.1, 0.1}[index] {
			s.faults = append(s.faults, fault, fault)
		}
	}
	s.control.Records = newEmptyRecords(0)
	for _, id := range groupIDs {
		s.groups[id] = &simulatedGroup{id: id, groupDisks: s.newEmptyDisks(), servedStores: map[string]uint64{}, servedBounds: map[string]*messagepb.RangeBounds{}}
		s.control.groups[id] = Group{Record: &clusterpb.GroupRecord{Id: id, HasCheckedEntries: true}, History: History{Incarnation: 1}}
	}
	s.control.clusterVersion = s.clusterVersion
	s.control.changeLeader()
	return s
}

func (s *simulation) newEmptyDisks() groupDisks {
	empty, err := catalog.NewAtVersion(nil, s.clusterVersion)
	if err != nil {
		panic(err)
	}
	return groupDisks{catalog: empty, incarnation: uint64(s.step) + 1, stores: map[uint64]storeContent{}}
}

func (s *simulation) logStep(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%d: %s\n", s.step, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) drawEvent(drawn event, probability float64) bool {
	isDrawn := s.random.Float64() < probability
	if isDrawn {
		s.events[drawn]++
	}
	return isDrawn
}

func drawElement[Element any](s *simulation, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulation) drawGroup() *simulatedGroup { return s.groups[drawElement(s, groupIDs)] }

func (s *simulation) countActions(actions Actions) {
	for _, record := range actions.Moves {
		if previous := s.control.Moves[record.Move.Id]; IsCompleted(record) && !IsCompleted(previous) {
			s.events[eventCompletion]++
		} else if record.IsSuspended && !previous.IsSuspended {
			s.events[eventSuspension]++
		}
	}
	for _, proposal := range actions.Proposals {
		s.events[map[string]event{"quarantine": eventQuarantine, "revoke": eventRevocation, "release": eventRelease}[proposal.key.purpose]]++
	}
}

// runSteps returns the first violation, or "".
func (s *simulation) runSteps() string {
	for s.step++; s.step <= s.faultStepCount && s.violation == ""; s.step++ {
		s.takeRandomStep()
		s.checkOwners()
	}
	s.isHealed = true
	problem := "no pass"
	for pass := 0; pass < maxHealingPassCount && problem != "" && s.violation == ""; pass++ {
		s.takeHealingPass(pass)
		problem = s.findUnconvergedState()
	}
	if problem != "" {
		s.reportViolation("no convergence: %s", problem)
	}
	return s.violation
}

func (s *simulation) takeRandomStep() {
	g, name := s.drawGroup(), drawElement(s, s.keyNames)
	switch draw := s.random.IntN(100); {
	case s.control.IsRebuilding && draw < 44: // The movers would otherwise end nearly every move before the rebuild does.
		if s.stepComparison(); draw%2 == 0 {
			s.stepPoll(g)
		}
	case s.hasMerges && draw < 12:
		if s.stepIntent(name); draw%3 == 0 {
			s.requestOperation(name)
		}
	case draw < 24:
		if ids := s.control.listTrackedMoves(); len(ids) > 0 {
			s.stepTracker(drawElement(s, ids))
		}
	case draw < 48:
		if ids := g.catalog.ListUnfinishedMoves(); len(ids) > 0 {
			s.stepMover(g, drawElement(s, ids))
		}
	case draw < 64:
		s.stepPoll(g)
	case draw < 70:
		s.stepComparison()
	case draw < 74:
		s.stepIntent(name)
	case draw < 79:
		s.requestOperation(name)
	case draw < 87:
		s.writeRecord(g, name)
	case draw < 88:
		s.deliverLateMessage()
	case draw < 95:
		s.startGroup(g)
	case draw < 97:
		g.backups = append(g.backups, g.clone())
	case draw < 98:
		s.control.backups = append(s.control.backups, s.control.clone())
	default:
		s.injectFault(drawElement(s, s.faults), g)
	}
}

func (s *simulation) injectFault(fault event, g *simulatedGroup) {
	c := &s.control
	switch {
	case fault == eventLeaderChange:
		c.changeLeader()
	case fault == eventOutage:
		g.isDown = true
	case fault == eventReboot:
		g.needsAcceptance = true
	case fault == eventRebuild:
		s.replaceDisks(g, s.newEmptyDisks())
		g.needsAcceptance, g.acceptedCount = false, 0
	case fault == eventRestore && len(g.backups) > 0:
		s.replaceDisks(g, drawElement(s, g.backups[max(0, len(g.backups)-4):]).clone())
		g.needsAcceptance = true
	case fault == eventRollback && len(g.backups) > 0:
		backup := g.backups[len(g.backups)-1]
		if backup.incarnation != g.incarnation || backup.catalog.GetRestoreCount() != g.catalog.GetRestoreCount() {
			return // The admission notices that.
		}
		s.replaceDisks(g, backup.clone())
		s.hasUnnoticedFault = true
	case fault == eventControlRestore && len(c.backups) > 0:
		s.restoreControl(max(0, len(c.backups)-1-s.random.IntN(2)))
	case fault == eventControlLoss:
		s.loseControlDisks()
	case fault == eventRebuildOfOldRecords && c.IsOld && !c.IsRebuilding && !c.isReplaced:
		s.beginRebuild()
	case fault == eventDeclaredLost && !g.hasLeader():
		c.editGroup(g.id, func(record *clusterpb.GroupRecord) { record.IsDeclaredLost = true })
		s.hasUnnoticedFault = true
	default:
		return
	}
	s.events[fault]++
	s.logStep("FAULT: %s, with group %d", fault, g.id)
}

// restoreControl starts the control group from the backup with index, which abandons each later one.
func (s *simulation) restoreControl(index int) {
	c := &s.control
	if c.backups[index].isAbandoned && s.clusterVersion == clusterpb.ClusterVersion4 {
		s.hasReusedID, s.hasUnnoticedFault = true, true
	}
	c.controlDisks, c.startID = c.backups[index].clone(), uint64(s.step)
	c.changeLeader()
	for laterIndex := index + 1; laterIndex < len(c.backups); laterIndex++ {
		c.backups[laterIndex].isAbandoned = true
	}
}

func (s *simulation) replaceDisks(g *simulatedGroup, disks groupDisks) {
	for _, content := range g.stores {
		s.lostAt[content.lineage] = s.step
	}
	g.groupDisks = disks
	g.updateServedStores()
}

// startGroup ends an outage of g, and accepts its disks if it waits for that.
func (s *simulation) startGroup(g *simulatedGroup) {
	known := &s.control.groups[g.id]
	if g.isDown = false; g.needsAcceptance || g.isRecovering() && (!known.IsRecovering || known.History.RestoreCount != g.acceptedCount) {
		g.needsAcceptance, g.acceptedCount = false, uint64(s.step)
		known.History, known.IsRecovering = History{g.incarnation, g.acceptedCount}, true
		s.logStep("the operator accepts group %d", g.id)
	}
}

// takeHealingPass lets every actor take one step. The operator cancels a move that has not ended by itself.
func (s *simulation) takeHealingPass(pass int) {
	runStep := func(step func()) {
		step()
		s.checkOwners()
		s.step++
	}
	runStep(s.deliverLateMessage)
	if s.rebuildsControl {
		runStep(s.rebuildIfNeeded)
	}
	runStep(s.stepComparison)
	for _, g := range s.groups[1:] {
		runStep(func() { s.startGroup(g) })
		runStep(func() { s.stepPoll(g) })
		for _, id := range g.catalog.ListUnfinishedMoves() {
			runStep(func() { s.stepMover(g, id) })
		}
	}
	for _, id := range s.control.listTrackedMoves() {
		if runStep(func() { s.stepTracker(id) }); pass > maxHealingPassCount/3 && s.needsCancellation(id) {
			s.cancelMove(id)
		}
	}
	for _, name := range s.keyNames {
		runStep(func() { s.stepIntent(name) })
	}
}

// needsCancellation reports whether a fault has destroyed a copy of the partition of move id. Its commit can then wait
// for a destination that was rebuilt.
func (s *simulation) needsCancellation(id uint64) bool {
	return s.hasLostCopy(messagepb.GetPartitionName(s.control.Moves[id].Move.Partition))
}

func (s *simulation) hasLostCopy(partition string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.lostAt)), func(lineage int) bool { return s.names[lineage] == partition })
}

// In the first two seeds a restored destination receives a late Activate. In the last two, an obsolete copy is the only one.
// They show that only while the simulation's draws stay the same.
func TestSeedsThatHaveFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{101382, 268858, 35192, 40716} {
		if violation := newSimulation(seed, Reconcile).runSteps(); violation != "" {
			t.Errorf("seed %d at %s", seed, violation)
		}
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, newSimulation, *seedCount, allEvents)
}

// runSeeds requires no violation in seedCount runs, and that they reach expectedEvents.
func runSeeds(t *testing.T, newSimulation func(uint64, reconcileFunction) *simulation, seedCount uint64, expectedEvents []event) {
	if *tracedSeed >= 0 {
		s := newSimulation(uint64(*tracedSeed), Reconcile)
		s.trace = &strings.Builder{}
		if violation := s.runSteps(); violation != "" {
			t.Error(violation)
		}
		fmt.Print(s.trace)
		return
	}
	const workerCount = 8
	var workers sync.WaitGroup
	var mutex sync.Mutex
	seedCounts := map[event]uint64{}
	for firstSeed := range uint64(workerCount) {
		workers.Go(func() {
			for seed := firstSeed; seed < seedCount; seed += workerCount {
				s := newSimulation(seed, Reconcile)
				if violation := s.runSteps(); violation != "" {
					t.Errorf("seed %d at %s; faults %q", seed, violation, slices.Compact(s.faults[3:]))
				}
				mutex.Lock()
				for reached := range s.events {
					seedCounts[reached]++
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, expected := range expectedEvents {
		if t.Logf("%6d seeds: %s", seedCounts[expected], expected); seedCounts[expected] < seedCount/1000 {
			t.Errorf("%d of %d seeds have reached the event %q; expected at least 0.1%%", seedCounts[expected], seedCount, expected)
		}
	}
}
