package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func newMerge(name, upperName string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_MergePartitions{
		MergePartitions: &clusterpb.MergePartitions{Partition: name, UpperPartition: upperName, Id: id},
	}}
}

func newReleaseMergeSource(id uint64) *command {
	return &command{Kind: &clusterpb.Command_ReleaseMergeSource{ReleaseMergeSource: &clusterpb.ReleaseMergeSource{StoreId: id}}}
}

func newSplittableVersion6Catalog(t *testing.T) *testCatalog {
	c := newSplittableCatalog(t)
	if err := c.setClusterVersion(clusterpb.ClusterVersion6); err != nil {
		t.Fatal(err)
	}
	return c
}

// newMergeableCatalog has the ranges "p", "m" and "t" in the stores 1, 5 and 6.
func newMergeableCatalog(t *testing.T) *testCatalog {
	c := newSplittableVersion6Catalog(t)
	c.requireAccepted(newSplit("p", 5, "m"), newSplit("m", 6, "t"))
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, newMerge("p", "m", 7))
	c.requireAccepted(c.newAdjustment(1))
	c.requireAccepted(c.newAdjustment(5))
	return c
}

func TestMergeJoinsKeysAndRaisesEpochsAndFences(t *testing.T) {
	c := newMergeableCatalog(t)
	fencedWrite := newKeyedWrite("p", "aa")
	fencedWrite.GetWrite().Fence, _ = c.GetFence("p", c.GetPartition("p").FenceIndex)
	c.requireAccepted(fencedWrite)
	before, _ := c.ResolveRead("p")
	upperEpoch := c.GetPartition("m").Epoch

	c.requireEffect(newMerge("p", "m", 7), Effect{StoreID: 1, IsStoreCommand: true})
	mergeIndex := c.index
	c.requireEffect(newMerge("p", "m", 7), Effect{StoreID: 1})
	c.requireAccepted(newKeyedWrite("p", "mm"))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newKeyedWrite("p", "tt"))
	if _, err := c.applyChecked(fencedWrite); len(messagepb.GetRefusal(err).GetCurrentFence()) == 0 {
		t.Errorf("a batch with the earlier fence ended with %v", err)
	}
	if _, err := c.ResolveRead("m"); !messagepb.GetRefusal(err).GetIsMerged() || c.ConfirmRead("p", before) == nil {
		t.Errorf("a read of the upper range ended with %v, or one of the lower range is still valid", err)
	}
	if owned := c.GetOwnedPartitions()["p"]; owned.Epoch != upperEpoch+1 || owned.OperationId != 7 {
		t.Errorf("the merged range is {%v}; expected epoch %d and operation 7", owned, upperEpoch+1)
	}

	c.requireEffect(newReleaseMergeSource(1), Effect{})
	if id := c.FindMergeSource(mergeIndex); id != 5 || !c.NeedsDivider() {
		t.Errorf("the source of the merge is store %d; expected 5", id)
	}
	c.requireEffect(newReleaseMergeSource(5), Effect{RemovedStoreID: 5})
	c.requireAccepted(newMerge("p", "t", 8))
	if owned, _ := c.ResolveRead("p"); owned.Bounds != nil || owned.AtomicPrefix == nil {
		t.Errorf("the whole partition is %+v; expected no bounds, and its prefix", owned)
	}
}

func TestMergeNeedsIdleNeighborsAndANewID(t *testing.T) {
	c := newMergeableCatalog(t)
	c.requireAccepted(newDiscard("m", 8, ""), newPutMove(newSpec("t", 9)))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newMerge("m", "p", 10), newMerge("p", "p", 10), newMerge("p", "q", 10),
		newMerge("p", "m", 8), newMerge("m", "t", 10))
	c.requireAccepted(newAbort("t", 9))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newMerge("p", "t", 10))
	c.requireAccepted(newMerge("m", "t", 10))
}

func TestMergedNameCanBeSplitOffAgain(t *testing.T) {
	c := newMergeableCatalog(t)
	c.requireAccepted(newMerge("p", "m", 7), newReleaseMergeSource(5))
	c.requireRefused(messagepb.Refusal_REASON_INVALID, newSplit("p", 5, "m"), newReplayedSplit("p", 5, "m"))
	c.requireAccepted(newSplit("p", 8, "f"))
	// A client would otherwise alternate between this refusal and that of range "p".
	if _, err := c.ResolveRead("m"); messagepb.GetRefusal(err).GetIsMerged() {
		t.Errorf("the refusal {%v} names a range that no longer has the key", err)
	}
	c.requireAccepted(newSplit("f", 9, "m"), newKeyedWrite("m", "mm"))
	c.requireAccepted(newMerge("p", "m", 7))
	c.requireAccepted(newKeyedWrite("m", "mm"))
}

func TestReplayedSplitRevertsAMergeThatTheDirectoryLacks(t *testing.T) {
	c := newMergeableCatalog(t)
	c.requireAccepted(newMerge("p", "m", 7))
	replay := newReplayedSplit("p", 5, "m")
	replay.GetSplitPartition().ParentOperationId = 7
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, replay)
	c.requireAccepted(newReleaseMergeSource(5), replay, newKeyedWrite("m", "mm"))
	if highestID := c.GetPartition("m").HighestId; highestID != 7 {
		t.Errorf("the highest ID of the upper range is %d; expected 7", highestID)
	}
}
