package catalog

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

var twoBytePrefix = &messagepb.AtomicPrefix{Length: 2}

func newSetPrefix(name string, id uint64, prefix *messagepb.AtomicPrefix) *command {
	return &command{Kind: &clusterpb.Command_SetAtomicPrefix{
		SetAtomicPrefix: &clusterpb.SetAtomicPrefix{Partition: name, Id: id, AtomicPrefix: prefix},
	}}
}

// newSplit names the upper partition after key.
func newSplit(name string, id uint64, key string) *command {
	return &command{Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
		Partition: name, Id: id, Key: []byte(key), UpperPartition: key, AtomicPrefix: twoBytePrefix,
	}}}
}

func newReplayedSplit(name string, id uint64, key string) *command {
	split := newSplit(name, id, key)
	split.GetSplitPartition().IsReplay = true
	return split
}

func newKeyedWrite(name string, keys ...string) *command {
	write := newWrite(name)
	for _, key := range keys {
		write.GetWrite().Mutations = append(write.GetWrite().Mutations, &messagepb.Mutation{Key: []byte(key)})
	}
	return write
}

func (c *testCatalog) newAdjustment(id uint64) *command {
	correction := &clusterpb.DigestCorrection{ProvisionalIndex: c.GetStore(id).GetSplits().GetProvisionalIndex()}
	return &command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: c.NewAdjustDigest(id, correction)}}
}

func newVersion5Catalog(t *testing.T) *testCatalog {
	c := newTestCatalog(t)
	if err := c.setClusterVersion(clusterpb.ClusterVersion5); err != nil {
		t.Fatal(err)
	}
	return c
}

// newSplittableCatalog has partition "p" in store 1.
func newSplittableCatalog(t *testing.T) *testCatalog {
	c := newVersion5Catalog(t)
	c.requireAccepted(newCreate("p", 1), newSetPrefix("p", 2, twoBytePrefix))
	return c
}

func TestSplitDividesKeysEpochsAndFences(t *testing.T) {
	c := newSplittableCatalog(t)
	fencedWrite := newKeyedWrite("p", "aa")
	fencedWrite.GetWrite().Fence, _ = c.GetFence("p", 0)
	c.requireAccepted(fencedWrite)
	before, _ := c.ResolveRead("p")
	c.requireEffect(newSplit("p", 5, "m"), Effect{StoreID: 1, IsStoreCommand: true, SecondStoreID: 5, SecondStoreBaseIndex: c.index})
	c.requireEffect(newSplit("p", 5, "m"), Effect{StoreID: 5})
	c.requireAccepted(newKeyedWrite("p", "lz1", "lz2"), newKeyedWrite("m", "m"), newKeyedWrite("m", "zz"))
	c.requireRefused(invalid, fencedWrite, newKeyedWrite("p", "m"), newKeyedWrite("m", "lz"), newKeyedWrite("p", "aa", "ab"))
	owned := c.GetOwnedPartitions()
	if owned["p"].Epoch != 2 || owned["m"].Epoch != 2 || owned["p"].OperationId != 1 || owned["m"].OperationId != 5 ||
		string(owned["p"].Bounds.EndKey) != "m" || string(owned["m"].Bounds.StartKey) != "m" {
		t.Fatalf("the inventory is %v, expected two ranges at epoch 2 that meet at \"m\"", owned)
	}
	if c.ConfirmRead("p", before) == nil {
		t.Fatal("a read that overlapped the split is confirmed")
	}
	imported := newKeyedWrite("p", "aa", "ab")
	imported.GetWrite().AllowsAnyPrefixes = true
	c.requireAccepted(imported)
	imported.GetWrite().Mutations[1].Key = []byte("n")
	c.requireRefused(invalid, imported)
}

func TestSplitRefusals(t *testing.T) {
	c := newVersion5Catalog(t)
	c.requireAccepted(newCreate("p", 1))
	c.requireRefused(invalid, newSplit("p", 3, "m"), newSplit("q", 3, "m"))
	c.requireAccepted(newSetPrefix("p", 3, twoBytePrefix), newSetPrefix("p", 2, &messagepb.AtomicPrefix{}), newDiscard("f", 4, ""))
	limited := newSplit("p", 5, "m")
	limited.GetSplitPartition().MaxStoreCount = 1
	c.requireRefused(invalid, newSplit("p", 5, "mmm"), newSplit("p", 5, ""), newSplit("p", 4, "f"), newSplit("p", 1, "m"), limited)
	c.requireAccepted(newSplit("p", 5, "mm"))
	// A repeat with another key must not split the partition again.
	c.requireRefused(invalid, newSplit("p", 5, "g"), newSplit("p", 6, "n"), newSetPrefix("p", 6, &messagepb.AtomicPrefix{Length: 1}))
	c.requireAccepted(newPutMove(newSpec("p", 7)))
	c.requireRefused(invalid, newSplit("p", 8, "g"), newSetPrefix("p", 8, &messagepb.AtomicPrefix{}))
}

func TestCutoverWaitsForTheExactDigest(t *testing.T) {
	c := newSplittableCatalog(t)
	c.requireAccepted(newSplit("p", 5, "m"))
	outdated := c.newAdjustment(1)
	c.requireAccepted(newSplit("m", 6, "t"), newPutMove(newSpec("t", 7)))
	c.requireRefused(invalid, newFreeze(7), outdated)
	first := c.newAdjustment(1)
	c.requireAccepted(first)
	c.requireRefused(invalid, newFreeze(7), first)
	c.requireAccepted(c.newAdjustment(5), newFreeze(7))
	if stores := c.GetProvisionalStores(); len(stores) > 0 {
		t.Fatalf("stores %v are provisional after two of three were scanned", stores)
	}
}

func TestDropEndsTheDigestGroup(t *testing.T) {
	c := newSplittableCatalog(t)
	c.requireAccepted(newSplit("p", 5, "m"), newSplit("m", 6, "t"), newDrop("p", 7))
	c.requireEffect(c.newAdjustment(5), Effect{StoreID: 5, IsStoreCommand: true})
	if stores := c.GetProvisionalStores(); !maps.Equal(stores, map[uint64]uint64{6: 0}) {
		t.Fatalf("the provisional stores are %v, expected store 6 alone", stores)
	}
}

func TestKeptCopyIsNotReusedAfterASplit(t *testing.T) {
	source, destination := newSplittableCatalog(t), newVersion5Catalog(t)
	source.completeMove("p", 5)
	begin, activate, split := newBegin("p", 5, 0), newActivate("p", 5), newSplit("p", 6, "m")
	begin.GetBeginIncoming().Range, activate.GetActivate().RetainChangesUntilUnixMs = source.GetMove(5).Range, 1000
	destination.requireAccepted(begin, newIngest("p", 5, 1), activate)
	split.GetSplitPartition().UnixMs = 999
	destination.requireRefused(invalid, split)
	split.GetSplitPartition().UnixMs = 1000
	destination.requireAccepted(split, newSplit("m", 7, "t"), newPutMove(newSpec("p", 8)))
	if derived := slices.Sorted(maps.Keys(destination.ListDerivedStores(5))); !slices.Equal(derived, []uint64{6, 7}) {
		t.Fatalf("the stores derived from move 5 are %v, expected 6 and 7", derived)
	}
	reverse := newBegin("p", 8, 5)
	reverse.GetBeginIncoming().Range = destination.GetMove(8).Range
	source.requireRefused(invalid, reverse)
	reverse.GetBeginIncoming().ReversesMoveId = 0
	source.requireAccepted(reverse)
	if source.GetStore(1) == nil || !proto.Equal(source.GetStore(8).Range, destination.GetStore(5).Range) {
		t.Fatalf("the source has {%v}, expected the kept copy beside a store with the new bounds", source.state)
	}
}

func TestSplitOffStoresSkipRemovedAncestors(t *testing.T) {
	c := newSplittableCatalog(t)
	c.requireAccepted(newSplit("p", 5, "m"))
	firstIndex := c.index
	c.requireAccepted(newSplit("m", 6, "t"), newSplit("p", 7, "f"))
	if ids := c.ListSplitOffStores(1, 0, firstIndex); !slices.Equal(ids, []uint64{5}) {
		t.Fatalf("the first split gave keys to stores %v, expected 5", ids)
	}
	c.requireAccepted(newDrop("m", 8))
	if ids := c.ListSplitOffStores(1, 0, c.index); !slices.Equal(ids, []uint64{6, 7}) {
		t.Fatalf("store 1 gave keys to stores %v, expected 6 and 7", ids)
	}
}

func newRangeOwnership(epochs map[string]uint64) *command {
	return &command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{
		RestoreCount: 1, LastId: 20, Epochs: epochs, EndsOutgoingMoves: true, PreservesQuarantined: true,
		Bounds: map[string]*messagepb.RangeBounds{"p": {EndKey: []byte("m")}},
	}}}
}

func TestForcedRecoveryKeepsBothParts(t *testing.T) {
	c := newVersion5Catalog(t)
	c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 2)), newFreeze(2))
	ownership := newRangeOwnership(map[string]uint64{"p": 2})
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, ownership)
	c.requireAccepted(newReplayedSplit("p", 5, "m"))
	c.requireEffect(ownership, Effect{})
	c.requireAccepted(newKeyedWrite("p", "a"))
	if quarantined := c.GetInventory().QuarantinedPartitions; !slices.Equal(quarantined, []string{"m"}) || c.GetStore(c.GetPartition("m").StoreId) == nil {
		t.Fatalf("the quarantined partitions are %q, expected the upper part", quarantined)
	}
}

func TestForcedRecoveryQuarantinesAWiderPreparedCopy(t *testing.T) {
	c := newVersion5Catalog(t)
	c.requireAccepted(newBegin("p", 3, 0), newIngest("p", 3, 1))
	c.requireEffect(newRangeOwnership(map[string]uint64{"p": 3}), Effect{})
	c.requireRefused(invalid, newActivate("p", 3))
}

func TestDelayedAtomicPrefixDoesNotApplyToALaterCreation(t *testing.T) {
	c := newVersion5Catalog(t)
	c.requireAccepted(newCreate("p", 1), newDrop("p", 3), newCreate("p", 4), newSetPrefix("p", 2, twoBytePrefix))
	c.requireAccepted(newKeyedWrite("p", "aa", "zz"))
}

func TestReverseMoveAfterASplitStartsItsChangesAtTheSplit(t *testing.T) {
	c := newVersion5Catalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1), newActivate("p", 5), newSetPrefix("p", 6, twoBytePrefix), newSplit("p", 7, "m"))
	splitIndex, reverse := c.index, newSpec("p", 8)
	reverse.ReversesMoveId = 5
	c.requireAccepted(newPutMove(reverse))
	if startIndex := c.GetMove(8).StartIndex; startIndex != splitIndex {
		t.Fatalf("the move starts at index %d, expected %d: the change index does not list the keys that the split removed", startIndex, splitIndex)
	}
}
