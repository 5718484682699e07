package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFenceRemovesOnlyStaleEpochs(t *testing.T) {
	restored, index := New(nil), uint64(0)
	applyCommand := func(command *clusterpb.Command) Effect {
		t.Helper()
		index++
		effect, err := restored.Apply(index, command)
		if err == nil {
			err = checkInvariants(restored.state)
		}
		if err != nil {
			t.Fatalf("command %v: %v", command, err)
		}
		return effect
	}
	for name, id := range map[string]uint64{"moved": 1, "moving": 2, "resident": 3, "returned": 4, "created later": 21} {
		create := &clusterpb.CreatePartition{Partition: name, Id: id}
		applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}})
	}
	for name, id := range map[string]uint64{"arriving": 5, "passed through": 6} {
		begin := &clusterpb.BeginIncoming{Partition: name, MoveId: id, Epoch: 2}
		applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}})
	}
	applyCommand(
		&clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: &clusterpb.MoveSpec{Id: 7, Partition: "moving"}}},
	)

	fence := &clusterpb.Command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{
		RestoreCount: 1, LastId: 20, Epochs: map[string]uint64{"resident": 1, "returned": 3}, IncomingMoveIds: []uint64{5},
	}}}
	var removedIDs []uint64
	for range 4 {
		if restored.GetRestoreCount() != 0 {
			t.Fatalf("the restore completed after the removal of only stores %v", removedIDs)
		}
		removedIDs = append(removedIDs, applyCommand(fence).RemovedStoreID)
	}
	if expected := []uint64{1, 2, 6, 0}; !slices.Equal(removedIDs, expected) || restored.GetRestoreCount() != 1 {
		t.Errorf(
			"the fence removed stores %v, and the restore count is %d; expected %v and 1",
			removedIDs,
			restored.GetRestoreCount(),
			expected,
		)
	}
	if epoch, decision := restored.GetPartition("returned").Epoch, restored.GetMove(7).Decision; epoch != 3 ||
		decision != Aborted {
		t.Errorf(
			"the returned partition has epoch %d, and the stale move is %v; expected 3 and %v",
			epoch,
			decision,
			Aborted,
		)
	}
	fence.GetApplyDirectoryOwnership().Epochs = nil
	if effect := applyCommand(fence); effect != (Effect{}) {
		t.Errorf("a delayed command of the completed restore has the effect %+v", effect)
	}
}

func TestRecoveryQuarantinesEveryCopyThatCanBeComplete(t *testing.T) {
	c := newTestCatalog(t)
	versioned, err := NewAtVersion(c.GetMembers(), clusterpb.ClusterVersion5)
	if err != nil {
		t.Fatal(err)
	}
	c.state = versioned.state
	recovery := &command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{
		RestoreCount: 1, LastId: 20, EndsOutgoingMoves: true, PreservesQuarantined: true,
	}}}
	for _, applied := range []*command{
		newCreate("owned", 1), newCreate("moving", 2), newPutMove(newSpec("moving", 3)),
		newBegin("prepared", 4, 0), newIngest("prepared", 4, 1), newBegin("revoked", 5, 0), newRevoke("revoked", 5),
		newBegin("partial", 6, 0), recovery, recovery, newDiscard("prepared", 4, ""),
	} {
		if _, err := c.applyChecked(applied); err != nil {
			t.Fatalf("command %v: %v", applied, err)
		}
	}
	inventory, expectedNames := c.GetInventory(), []string{"moving", "owned", "prepared", "revoked"}
	if !slices.Equal(inventory.QuarantinedPartitions, expectedNames) || inventory.StoreCount != 4 || c.GetRestoreCount() != 1 {
		t.Errorf("the inventory is {%v} at restore count %d; expected only the stores of %q, in quarantine, at 1",
			inventory, c.GetRestoreCount(), expectedNames)
	}
	for _, applied := range []*command{
		newCreate("served", 21), newBegin("arriving", 22, 0),
		newDiscardQuarantined("owned", 1), newDiscardQuarantined("moving", 3), newDiscardQuarantined("served", 21), newDiscardQuarantined("arriving", 22),
	} {
		if _, err := c.applyChecked(applied); err != nil {
			t.Fatalf("command %v: %v", applied, err)
		}
	}
	if ids, expectedIDs := slices.Sorted(maps.Keys(c.GetLastIndexes())), []uint64{2, 4, 5, 21, 22}; !slices.Equal(ids, expectedIDs) {
		t.Errorf("the stores after the discards are %v; expected %v", ids, expectedIDs)
	}
}

func newDiscardQuarantined(name string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_DiscardQuarantined{DiscardQuarantined: &clusterpb.DiscardQuarantined{Partition: name, OperationId: id}}}
}
