package ownership

import (
	"errors"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// splitAndMove splits "p" in group 1 at "f" and "m", and moves the range with movedName to group 2. The partition has
// creationID, and the operations have the next IDs. The control group has no record of any.
func (s script) splitAndMove(creationID uint64, movedName string) {
	s.t.Helper()
	s.applyCommand(1, NewAtomicPrefixCommand("p", creationID+1, splitPrefix))
	for index, key := range []string{"m", "f"} {
		upper := NewSplitEntry(&clusterpb.DirectoryEntry{Name: "p", AtomicPrefix: splitPrefix}, []byte(key))
		upper.OperationId = creationID + 2 + uint64(index)
		s.applyCommand(1, NewSplitCommand("p", upper))
	}
	moveID := creationID + 4
	spec := &clusterpb.MoveSpec{Id: moveID, Partition: movedName, Destination: &clusterpb.GroupAddress{Id: 2}}
	if s.clusterVersion >= clusterpb.ClusterVersion6 {
		spec.CreationId = creationID
	}
	s.applyCommand(1, NewPutMoveCommand(spec))
	for range 10 {
		s.stepMover(s.groups[1], moveID)
	}
}

// requireOwners takes the serving groups of each of splitKeys.
func (s script) requireOwners(expected string) {
	s.t.Helper()
	var owners [][]uint64
	for _, name := range splittableRanges {
		owners = append(owners, s.listServingGroups(name))
	}
	if actual := fmt.Sprint(owners); actual != expected {
		s.t.Errorf("the keys %q are served by the groups %s; expected %s", splitKeys, actual, expected)
	}
}

func TestRestoreUnderOldRecordsKeepsTheRangesThatNeverMoved(t *testing.T) {
	t.Parallel()
	for movedKey, expected := range map[string]string{"": "[[2] [1] [1] [1]]", "f": "[[1] [2] [1] [1]]", "m": "[[1] [1] [2] [2]]"} {
		s := newScript(t)
		s.applyCommand(1, newCreateCommand("p", 1))
		backup := s.groups[1].clone()
		s.splitAndMove(1, messagepb.FormatRangeName("p", []byte(movedKey)))
		s.restoreGroup(1, backup)
		s.requireOwners(expected)
	}
}

func TestRestoredCopyOfADroppedPartitionFillsNoRangeOfItsSuccessor(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	backup := s.groups[1].clone()
	s.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "p", Id: 2}}})
	s.applyCommand(1, newCreateCommand("p", 3))
	s.splitAndMove(3, messagepb.FormatRangeName("p", []byte("m")))
	s.restoreGroup(1, backup)
	s.requireOwners("[[] [] [2] [2]]")
}

// See journal/bug-quarantined-unmoved-range.md.
func TestKnownIssueRestoreAtClusterVersion5QuarantinesARangeThatNeverMoved(t *testing.T) {
	t.Parallel()
	s := script{newSimulation(1, Reconcile), t}
	s.isHealed, s.clusterVersion, s.control.clusterVersion = true, clusterpb.ClusterVersion5, clusterpb.ClusterVersion5
	for _, g := range s.groups[1:] {
		g.groupDisks = s.newEmptyDisks()
	}
	s.runControl()
	s.applyCommand(1, newCreateCommand("p", 1))
	backup, upperName := s.groups[1].clone(), messagepb.FormatRangeName("p", []byte("m"))
	s.splitAndMove(1, upperName)
	s.restoreGroup(1, backup)
	if ids := s.listServingGroups(upperName); len(ids) != 1 || s.groups[1].isRecovering() {
		t.Fatalf("groups %v serve the moved range, and isRecovering is %t; expected one group and false", ids, s.groups[1].isRecovering())
	}
	var violation error
	if len(s.listServingGroups("p")) == 0 {
		violation = errors.New("no group serves the lowest range")
	}
	knownissue.ExpectFailure(t, violation)
}
