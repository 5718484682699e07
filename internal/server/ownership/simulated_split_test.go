package ownership

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// The simulation follows one key in each range that splits can make. It names such a key as the range that would start
// there, so in a run without splits the keys are the partitions.

var (
	splitKeys        = [...]string{"", "f", "m", "t"}
	splitPrefix      = &messagepb.AtomicPrefix{}
	splitKeyIndexes  = map[string]int{}
	splittableRanges = func() (names []string) {
		for index, key := range splitKeys {
			names = append(names, messagepb.FormatRangeName("p", []byte(key)))
			splitKeyIndexes[names[index]] = index
		}
		return names
	}()
)

// keyWrites has the latest write of each of splitKeys.
type keyWrites [len(splitKeys)]int

func getSplitKey(name string) []byte { return []byte(splitKeys[splitKeyIndexes[name]]) }

// newSplittingSimulation has one partition, at the latest cluster version, which the operator also splits.
func newSplittingSimulation(seed uint64, reconcile reconcileFunction) *simulation {
	return newSplittingSimulationAtVersion(seed, reconcile, clusterpb.MaxClusterVersion)
}

func newSplittingSimulationAtVersion(seed uint64, reconcile reconcileFunction, clusterVersion uint32) *simulation {
	s := newSimulationAtVersion(2*seed+1, reconcile, clusterVersion)
	s.keyNames, s.faultStepCount = splittableRanges, 2*faultStepCount
	return s
}

// listServingRanges returns the names under which g serves the key with keyName.
func (g *simulatedGroup) listServingRanges(keyName string) (names []string) {
	for name := range g.servedStores {
		if storeID := g.getServedStore(name); storeID != 0 && messagepb.GetPartitionName(name) == messagepb.GetPartitionName(keyName) &&
			g.servedBounds[name].ContainsKey(getSplitKey(keyName)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// applySplit gives the stores of a split that g has just applied the keys within their bounds.
func (s *simulation) applySplit(g *simulatedGroup, lowerID, upperID uint64, split *clusterpb.SplitPartition) {
	content := g.stores[lowerID]
	for _, id := range []uint64{lowerID, upperID} {
		content.bounds = g.catalog.GetStore(id).Range.Bounds
		g.stores[id] = content
	}
	if split.IsReplay {
		s.events[eventReplayedSplit]++
	}
}

// divideDigests stands for the scans that make the digests of g exact.
func (s *simulation) divideDigests(g *simulatedGroup) {
	for _, id := range slices.Sorted(maps.Keys(g.catalog.GetProvisionalStores())) {
		correction := &clusterpb.DigestCorrection{ProvisionalIndex: g.catalog.GetStore(id).Splits.ProvisionalIndex}
		g.index++
		// The correction of an earlier store can have made this one exact.
		_, _ = g.catalog.Apply(g.index, &clusterpb.Command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: g.catalog.NewAdjustDigest(id, correction)}})
	}
}

// requestSplit makes a range start at the key with keyName, if package control would accept that.
func (s *simulation) requestSplit(keyName string) {
	c := &s.control
	parent := c.FindRange("p", getSplitKey(keyName))
	if parent == nil || parent.State != clusterpb.DirectoryEntry_STATE_ACTIVE || s.isBusy(parent) {
		return
	}
	if arrival := c.Moves[parent.CompletedMoveId]; IsSourceRetained(arrival) && arrival.Move.Options.KeepSourceMs > 0 {
		c.storeChanges(editMove(arrival, func(edited *clusterpb.MoveRecord) {
			edited.Move.Options.KeepSourceMs, edited.Revision = 0, arrival.Revision+1
		}))
	}
	upper := NewSplitEntry(parent, getSplitKey(keyName))
	upper.State, upper.OperationId, upper.AtomicPrefix = clusterpb.DirectoryEntry_STATE_CREATING, c.allocateID(parent.Group), splitPrefix
	c.setEntry(keyName, upper)
	s.logStep("the operator splits off {%v}", upper)
}

// checkQuarantine requires that a recovery keeps serving each key that the directory assigns to g. quarantine may be nil.
func (s *simulation) checkQuarantine(g *simulatedGroup, quarantine *clusterpb.QuarantinePartition) {
	c := &s.control
	if quarantine == nil || c.IsOld || s.hasUnnoticedFault || s.hasRejectedReplay {
		return
	}
	held := g.catalog.GetPartition(quarantine.Partition)
	if !catalog.IsOwned(held) || cmp.Or(held.Incoming.GetId(), held.ReplayedSplitId, held.StoreId) != quarantine.OperationId {
		return
	}
	for _, entry := range c.ListOverlappingRanges(messagepb.GetPartitionName(quarantine.Partition), g.stores[held.StoreId].bounds) {
		// A rebuild can lack the ID of a range's split, and can have missed a split that later disks bring back during a move.
		if s.rebuildsControl && (quarantine.OperationId < entry.OperationId || c.Entries[quarantine.Partition] == nil && c.OpenMoveIDs[entry.Name] != 0) {
			continue
		}
		if s.rebuildsControl && g.catalog.GetStore(held.StoreId).CreationId > GetCreationID(entry) {
			continue // The rebuild has adopted an earlier creation, and checkLineages forbids serving both.
		}
		if entry.Bounds != nil && entry.Group == g.id && entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE &&
			g.stores[held.StoreId].lineage == s.givenUpAt["p"] && quarantine.OperationId >= GetCreationID(entry) {
			s.reportViolation("lost part: group %d quarantines %q, which has its range {%v}", g.id, quarantine.Partition, entry)
		}
	}
}

func TestRandomFaultsWithSplits(t *testing.T) {
	t.Parallel()
	runSeeds(t, newSplittingSimulation, *seedCount/3, append([]event{eventSplit, eventReplayedSplit}, allEvents...))
}

// In the first two seeds a group has a split that another history has rejected. In the others, an unfinished split applies to a restored
// parent, and a restored source unfreezes or confirms a commit. In the last two, an obsolete copy
// is the only one, and a recovery under other records has brought a dropped partition back.
// They show that only while the simulation's draws stay the same.
func TestSeedsWithSplitsThatHaveFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{18959, 63062, 35681, 67757, 86613, 48926, 86166} {
		if violation := newSplittingSimulation(seed, Reconcile).runSteps(); violation != "" {
			t.Errorf("seed %d at %s", seed, violation)
		}
	}
}

func TestSimulationCatchesMutationsOfSplits(t *testing.T) {
	t.Parallel()
	rejectReplays := func(records *Records, round *Round) (Actions, Findings) {
		for {
			actions, findings := Reconcile(records, round)
			if len(actions.Proposals) == 0 || !actions.Proposals[0].Command.GetSplitPartition().GetIsReplay() {
				return actions, findings
			}
			round.RecordOutcome(actions.Proposals[0], messagepb.NewInvalid("mutation"))
		}
	}
	compareOnlyNames := func(records *Records, round *Round) (Actions, Findings) {
		for _, survey := range round.surveys {
			for _, inventory := range survey {
				for index := range inventory.Claims {
					inventory.Claims[index].Partition = inventory.Claims[index].Name
				}
			}
		}
		return Reconcile(records, round)
	}
	for expectedViolation, reconcile := range map[string]reconcileFunction{"lost part": rejectReplays, "two owners": compareOnlyNames} {
		const maxSeedCount = 5000
		seed := uint64(0)
		for seed < maxSeedCount && !strings.Contains(newSplittingSimulation(seed, reconcile).runSteps(), expectedViolation) {
			seed++
		}
		if seed == maxSeedCount {
			t.Errorf("none of %d seeds shows the violation %q", maxSeedCount, expectedViolation)
		}
	}
}
