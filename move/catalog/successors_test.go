package catalog

import (
	"cmp"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (c *testCatalog) requireSuccessors(t *testing.T, id uint64, expected ...Successor) {
	t.Helper()
	actual := slices.SortedFunc(c.IterateSuccessors(id), func(a, b Successor) int { return cmp.Compare(a.StoreID, b.StoreID) })
	if !slices.Equal(actual, expected) {
		t.Errorf("store %d has the successors %+v; expected %+v", id, actual, expected)
	}
}

func TestSuccessorsFollowSplitsAndMerges(t *testing.T) {
	c := newMergeableCatalog(t)
	splitIndex := c.GetStore(6).Splits.Ancestors[0].SplitIndex
	c.requireSuccessors(t, 5, Successor{6, splitIndex, true})
	c.requireSuccessors(t, 6)

	c.requireAccepted(newMerge("m", "t", 7), newReleaseMergeSource(6), newMerge("p", "m", 8))
	mergeIndex := c.index
	c.requireAccepted(newReleaseMergeSource(5), newSplit("p", 9, "f"))
	for _, id := range []uint64{5, 6} {
		c.requireSuccessors(t, id, Successor{1, mergeIndex, true}, Successor{9, mergeIndex, true})
	}
	c.requireSuccessors(t, 1, Successor{9, c.index, true})
	c.requireSuccessors(t, 4)
	if !c.HasSuccessorAfter(6, mergeIndex-1) || c.HasSuccessorAfter(6, mergeIndex) {
		t.Errorf("HasSuccessorAfter does not end at the merge's index %d", mergeIndex)
	}
}

func TestStoreThatHasForgottenAMergeIsASuccessorOfEveryStore(t *testing.T) {
	c := newSplittableVersion6Catalog(t)
	const firstID = 10
	for id := uint64(firstID); id < firstID+4*maxMergedStoreCount; id += 2 {
		c.requireAccepted(newSplit("p", id, "m"))
		c.requireAccepted(c.newAdjustment(1))
		c.requireAccepted(newMerge("p", "m", id+1), newReleaseMergeSource(id))
	}
	c.requireSuccessors(t, firstID, Successor{1, c.index - 1, false})
	if idCount := len(c.GetStore(1).Merges.StoreIds); idCount != maxMergedStoreCount {
		t.Errorf("the store's record has %d IDs; expected %d", idCount, maxMergedStoreCount)
	}
}

func TestReplayedSplitNeverReusesAStoreID(t *testing.T) {
	c := newMergeableCatalog(t)
	usedIDs := []uint64{1, 5, 6}
	for mergeID := uint64(7); mergeID < 10; mergeID++ {
		sourceID := c.GetPartition("m").StoreId
		c.requireAccepted(newMerge("p", "m", mergeID), newReleaseMergeSource(sourceID))
		replay := newReplayedSplit("p", 5, "m")
		replay.GetSplitPartition().ParentOperationId = mergeID
		c.requireAccepted(replay)
		id := c.GetPartition("m").StoreId
		if slices.Contains(usedIDs, id) {
			t.Fatalf("the split has reused store ID %d", id)
		}
		usedIDs = append(usedIDs, id)
		c.requireEffect(replay, Effect{StoreID: id})
		if operationID := c.GetOwnedPartitions()["m"].OperationId; operationID != 5 {
			t.Errorf("the upper range is owned through operation %d; expected 5", operationID)
		}
		c.requireAccepted(c.newAdjustment(1))
	}
}

func TestReplayedSplitKeepsItsStoreIDAtClusterVersion5(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5), newCreate("p", 1), newReplayedSplit("p", 5, "m"))
	if record := c.GetPartition("m"); record.StoreId != 5 || record.ReplayedSplitId != 0 {
		t.Errorf("the upper range has the record {%v}; expected only store 5", record)
	}
}

func TestReplayedSplitMayHaveTheIDOfTheMergeThatItReverts(t *testing.T) {
	c := newMergeableCatalog(t)
	c.requireAccepted(newMerge("p", "m", 7), newReleaseMergeSource(5))
	replay := newReplayedSplit("p", 7, "m")
	replay.GetSplitPartition().ParentOperationId = 7
	c.requireAccepted(replay, newKeyedWrite("m", "mm"))
	c.requireAccepted(c.newAdjustment(1), newMerge("p", "m", 8))
	c.requireRefused(invalid, replay)
}
