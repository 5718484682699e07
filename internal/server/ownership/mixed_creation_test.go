package ownership

import (
	"errors"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// recreateSplitPartition creates "p" twice, and moves its upper range to group 2 each time. It returns the disks of each group
// from before the drop.
func (s script) recreateSplitPartition() (backups [groupCount + 1]groupDisks) {
	const secondCreationID = 7
	upperName := messagepb.FormatRangeName("p", []byte("m"))
	for _, creationID := range []uint64{1, secondCreationID} {
		for _, g := range s.groups[1:] {
			backups[g.id] = g.clone()
			for _, name := range splittableRanges {
				s.applyCommand(g.id, &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
					DropPartition: &clusterpb.DropPartition{Partition: name, Id: creationID - 1},
				}})
			}
		}
		s.step++ // The step identifies the lineage.
		s.applyCommand(1, newCreateCommand("p", creationID))
		s.splitAndMove(creationID, upperName)
	}
	return backups
}

func TestOldRecordsJoinNoRangesOfDifferentCreations(t *testing.T) {
	t.Parallel()
	for restoredID, expected := range map[uint64]string{1: "[[] [] [2] [2]]", 2: "[[1] [1] [] []]"} {
		s := newScript(t)
		s.restoreGroup(restoredID, s.recreateSplitPartition()[restoredID])
		s.requireOwners(expected)
	}
}

// newRecreatingSimulation begins after the operator has created, split and moved "p", dropped it, and done the same again. Each
// group has a backup from before the drop. Few random runs reach that state.
func newRecreatingSimulation(seed uint64, reconcile reconcileFunction) *simulation {
	s := newRebuildingSimulation(3*seed, reconcile)
	completeOperation := func() {
		for range 12 {
			s.takeHealingPass(0)
		}
	}
	createRanges := func() {
		s.requestCreation("p", s.drawGroup().id)
		completeOperation()
		upperName := drawElement(s, splittableRanges[1:])
		s.requestSplit(upperName)
		completeOperation()
		moved := s.control.Entries[drawElement(s, []string{"p", upperName})]
		s.requestMove(moved, moved.Group%groupCount+1)
		completeOperation()
	}
	s.isHealed = true
	completeOperation()
	createRanges()
	for _, g := range s.groups[1:] {
		g.backups = append(g.backups, g.clone())
	}
	s.requestDrop("p")
	completeOperation()
	createRanges()
	s.isHealed, s.faultStepCount, s.faults = false, s.step+faultStepCount/2, append(s.faults, eventRestore, eventRestore, eventRestore)
	return s
}

func TestRandomFaultsAfterARecreation(t *testing.T) {
	t.Parallel()
	runSeeds(t, newRecreatingSimulation, *seedCount/10, []event{eventRestore, eventRebuiltRecords, eventQuarantine, eventMissingRange})
}

// In the first three seeds an unfinished split applies to a restored range of the dropped partition. In the others a rebuild
// misses the later creation, and a cutover hides it. They show that only while the simulation's draws stay the same.
func TestSeedsAfterARecreationThatHaveFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{118, 2382, 4863, 4360, 4738} {
		if violation := newRecreatingSimulation(seed, Reconcile).runSteps(); violation != "" {
			t.Errorf("seed %d at %s", seed, violation)
		}
	}
}

func TestSimulationCatchesAMixedPartition(t *testing.T) {
	t.Parallel()
	forgetCreations := func(records *Records, round *Round) (Actions, Findings) {
		for _, survey := range round.surveys {
			for _, inventory := range survey {
				for index := range inventory.Claims {
					inventory.Claims[index].IsCreationKnown = false
				}
			}
		}
		return Reconcile(records, round)
	}
	const maxSeedCount = 300
	for seed := range uint64(maxSeedCount) {
		if violation := newRecreatingSimulation(seed, forgetCreations).runSteps(); strings.Contains(violation, "mixed partition") {
			t.Logf("seed %d at %s", seed, violation)
			return
		}
	}
	t.Errorf("none of %d seeds has a mixed partition", maxSeedCount)
}

// See journal/bug-mixed-creations.md.
func TestKnownIssueOldRecordsJoinCreationsAfterMovesAtClusterVersion5(t *testing.T) {
	t.Parallel()
	s := script{newSimulation(1, Reconcile), t}
	s.isHealed, s.clusterVersion, s.control.clusterVersion = true, clusterpb.ClusterVersion5, clusterpb.ClusterVersion5
	for _, g := range s.groups[1:] {
		g.groupDisks = s.newEmptyDisks()
	}
	s.runControl()
	s.restoreGroup(1, s.recreateSplitPartition()[1])
	if ids := s.listServingGroups(messagepb.FormatRangeName("p", []byte("m"))); len(ids) != 1 || s.groups[1].isRecovering() {
		t.Fatalf("groups %v serve the moved range, and isRecovering is %t; expected one group and false", ids, s.groups[1].isRecovering())
	}
	var violation error
	if len(s.listServingGroups("p")) > 0 {
		violation = errors.New("group 1 serves the lowest range of the dropped partition")
	}
	knownissue.ExpectFailure(t, violation)
}
