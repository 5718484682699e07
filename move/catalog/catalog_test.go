package catalog

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const (
	invalid = messagepb.Refusal_REASON_INVALID
	moved   = messagepb.Refusal_REASON_MOVED
	cutover = messagepb.Refusal_REASON_CUTOVER
)

func TestCreateAndDrop(t *testing.T) {
	c := newTestCatalog(t)
	c.requireRefused(moved, newWrite("p"))
	c.requireEffect(newCreate("p", 1), Effect{StoreID: 1, IsStoreCommand: true})
	c.requireEffect(newCreate("p", 1), Effect{StoreID: 1})
	c.requireRefused(invalid, newCreate("p", 2), newCreate("q", 1), newCreate("q", 0), &command{})
	c.requireEffect(newWrite("p"), Effect{StoreID: 1, IsStoreCommand: true})
	if owned, err := c.ResolveRead("p"); err != nil || owned != (Ownership{StoreID: 1, Epoch: 1, LastIndex: c.index}) {
		t.Fatalf("ResolveRead gave %+v, %v at index %d", owned, err, c.index)
	}
	c.requireEffect(newDrop("p", 3), Effect{RemovedStoreID: 1})
	c.requireRefused(invalid, newCreate("p", 1))
	c.requireAccepted(newCreate("p", 4))
	c.requireEffect(newDrop("p", 3), Effect{})
	c.requireAccepted(newWrite("p"))
}

func TestOutgoingMove(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1), newWrite("p"), newPutMove(newSpec("p", 5)))
	if move := c.GetMove(5); move.StartIndex != 2 || move.Epoch != 2 || !slices.Equal(c.ListUnfinishedMoves(), []uint64{5}) {
		t.Fatalf("the move is {%v}, expected start index 2 and epoch 2", move)
	}
	c.requireEffect(newWrite("p"), Effect{StoreID: 1, IsStoreCommand: true, RetainChangesUntilUnixMs: math.MaxInt64})
	c.requireRefused(invalid, newPutMove(newSpec("p", 6)), newDrop("p", 6), newCommit(5, 0), newMarkDelivered(5), newRelease(5))
	c.requireAccepted(newFreeze(5))
	attempt := c.index
	c.requireRefused(cutover, newWrite("p"))
	if _, err := c.ResolveRead("p"); err != nil {
		t.Fatalf("a frozen partition refuses reads: %v", err)
	}
	c.requireAccepted(newCommit(5, attempt))
	c.requireRefused(invalid, newAbort("p", 5), newUnfreeze(5, attempt), newFreeze(5), newRelease(5))
	_, err := c.ResolveRead("p")
	if refusal := messagepb.GetRefusal(err); refusal.GetReason() != moved || refusal.Route.GetGroup() != 2 || refusal.Route.GetEpoch() != 2 {
		t.Fatalf("a read after the commit gave {%v}, expected a redirect to group 2 at epoch 2", refusal)
	}
	c.requireAccepted(newMarkDelivered(5))
	c.requireEffect(newRelease(5), Effect{RemovedStoreID: 1})
	if len(c.ListUnfinishedMoves())+len(c.GetLastIndexes()) > 0 {
		t.Fatalf("the release left {%v}", c.state)
	}
}

func TestAttemptIsTheIndexOfItsFreeze(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 5)), newFreeze(5))
	first := c.index
	c.requireRefused(invalid, newFreeze(5))
	c.requireAccepted(newUnfreeze(5, first), newWrite("p"))
	c.requireRefused(invalid, newCommit(5, first))
	c.requireAccepted(newFreeze(5))
	second := c.index
	c.requireRefused(invalid, newCommit(5, first), newUnfreeze(5, first), newUnfreeze(5, 0))
	c.requireAccepted(newCommit(5, second))
}

func TestAbortUnfreezesAndExcludesTheCommit(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 5)), newFreeze(5))
	attempt := c.index
	c.requireAccepted(newAbort("p", 5), newAbort("p", 5), newWrite("p"))
	c.requireRefused(invalid, newCommit(5, attempt), newFreeze(5))
	c.requireAccepted(newMarkDelivered(5))
	c.requireRefused(invalid, newRelease(5))
}

func TestOnlyAHigherRevisionUpdatesAMove(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 5)))
	for revision, options := range []*messagepb.MoveOptions{{Paused: true}, {HoldCutover: true}} {
		spec := newSpec("p", 5)
		spec.Revision, spec.Options = uint64(revision+2), options
		c.requireAccepted(newPutMove(spec), newPutMove(newSpec("p", 5)))
		c.requireRefused(invalid, newFreeze(5))
	}
	otherPartition, otherDestination := newSpec("q", 5), newSpec("p", 5)
	otherPartition.Revision, otherDestination.Revision, otherDestination.Destination.Id = 9, 9, 3
	c.requireRefused(invalid, newPutMove(otherPartition), newPutMove(otherDestination))
}

func TestStartAtOrBelowTheHighestIDIsRefused(t *testing.T) {
	source := newTestCatalog(t)
	source.requireAccepted(newCreate("p", 1), newAbort("p", 5), newAbort("p", 7))
	source.requireRefused(invalid, newPutMove(newSpec("p", 5)), newPutMove(newSpec("p", 6)))
	source.requireAccepted(newPutMove(newSpec("p", 7)))
	source.requireRefused(invalid, newFreeze(7))

	destination := newTestCatalog(t)
	destination.requireAccepted(newDiscard("p", 5, ""))
	destination.requireRefused(invalid, newBegin("p", 5, 0), newBegin("p", 4, 0))
	destination.requireAccepted(newBegin("p", 6, 0), newDiscard("p", 6, ""))
	destination.requireRefused(invalid, newBegin("p", 6, 0), newIngest("p", 6, 0))
}

func TestIncomingMove(t *testing.T) {
	c := newTestCatalog(t)
	c.requireEffect(newBegin("p", 5, 0), Effect{StoreID: 5, IsStoreCommand: true, RetainChangesUntilUnixMs: math.MaxInt64})
	c.requireEffect(newBegin("p", 5, 0), Effect{StoreID: 5})
	c.requireRefused(moved, newWrite("p"))
	c.requireRefused(invalid, newActivate("p", 5), newActivate("p", 6), newIngest("p", 4, 0), newBegin("q", 5, 0))
	c.requireAccepted(newIngest("p", 5, 9))
	preparedIndex := c.index
	c.requireRefused(cutover, newWrite("p"))
	c.requireRefused(invalid, newDiscard("p", 5, "the disk is full"))
	c.requireAccepted(newActivate("p", 5), newWrite("p"), newActivate("p", 5))
	c.requireRefused(invalid, newIngest("p", 5, 0), newBegin("p", 6, 0))
	c.requireEffect(newDiscard("p", 5, ""), Effect{})
	if record := c.GetPartition("p"); record.State != Serving || record.Epoch != 2 || record.Incoming.ActivatedIndex != preparedIndex {
		t.Fatalf("the record is {%v}, expected to serve epoch 2 from index %d", record, preparedIndex)
	}
}

func TestIncomingMoveIsReplacedOrGivenUp(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0))
	if effect := c.requireAccepted(newBegin("p", 6, 0)); effect.RemovedStoreID != 5 {
		t.Fatalf("a newer move has effect %+v, expected the removal of store 5", effect)
	}
	c.requireEffect(newDiscard("p", 5, ""), Effect{})
	c.requireEffect(newDiscard("p", 6, "the disk is full"), Effect{RemovedStoreID: 6})
	if _, err := c.applyChecked(newIngest("p", 6, 0)); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Fatalf("an ingest gave %v, expected the destination's reason", err)
	}
}

func TestVersion2ReverseMoveTakesOverTheKeptStore(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1))
	c.completeMove("p", 5)
	c.requireRefused(invalid, newBegin("p", 6, 4), newBegin("q", 6, 5))
	if effect := c.requireAccepted(newVersion2Begin("p", 6, 5)); effect.StoreID != 1 || effect.RemovedStoreID != 0 {
		t.Fatalf("the reverse move has effect %+v, expected store 1", effect)
	}
	c.requireRefused(invalid, newRelease(5), newBegin("p", 7, 5))
	c.requireEffect(newDiscard("p", 6, ""), Effect{RemovedStoreID: 1})
	expected := &clusterpb.PartitionRecord{HighestId: 6, Incoming: &clusterpb.IncomingMove{Id: 6}}
	if record := c.GetPartition("p"); !proto.Equal(record, expected) {
		t.Fatalf("the record is {%v}, expected {%v}", record, expected)
	}
}

func TestLateReleaseSparesTheStoreOfAMoveBack(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1))
	c.completeMove("p", 5)
	c.requireAccepted(newBegin("p", 6, 0), newIngest("p", 6, 1), newActivate("p", 6))
	c.requireEffect(newRelease(5), Effect{RemovedStoreID: 1})
	c.requireEffect(newWrite("p"), Effect{StoreID: 6, IsStoreCommand: true})
}

func TestReverseMoveStartsAtTheActivation(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newBegin("p", 5, 0), newIngest("p", 5, 1), newActivate("p", 5), newWrite("p"))
	spec := newSpec("p", 6)
	spec.ReversesMoveId = 4
	c.requireRefused(invalid, newPutMove(spec))
	spec.ReversesMoveId = 5
	if c.requireAccepted(newPutMove(spec)); c.GetMove(6).StartIndex != 2 {
		t.Fatalf("the move is {%v}, expected start index 2", c.GetMove(6))
	}
}

func TestMemberReplacement(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newExpectMember(3, "node3", 1), newExpectMember(3, "node3", 1))
	c.requireRefused(invalid, newExpectMember(0, "x", 0), newExpectMember(4, "", 0), newExpectMember(4, "node3", 0), newExpectMember(3, "x", 0),
		newExpectMember(4, "node4", 1), newExpectMember(4, "node4", 9), newChangeMember(clusterpb.ChangeMember_ACTION_PROMOTE, 3, 0))
	c.requireRefused(messagepb.Refusal_REASON_NOT_FOUND, newChangeMember(clusterpb.ChangeMember_ACTION_ADD_LEARNER, 9, 9))
	c.requireAccepted(newChangeMember(clusterpb.ChangeMember_ACTION_ADD_LEARNER, 3, 30))
	if HasMajority(c.GetMembers(), func(member *clusterpb.Member) bool { return member.NodeId != 1 }) {
		t.Fatal("a learner and one of two voters count as a majority")
	}
	c.requireRefused(messagepb.Refusal_REASON_UNAVAILABLE, newChangeMember(clusterpb.ChangeMember_ACTION_PROMOTE, 3, 31))
	c.requireAccepted(newChangeMember(clusterpb.ChangeMember_ACTION_PROMOTE, 3, 30), newChangeMember(clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, 1, 1),
		newChangeMember(clusterpb.ChangeMember_ACTION_RETIRE_REPLICA, 2, 2))
	c.requireRefused(invalid, newChangeMember(clusterpb.ChangeMember_ACTION_RETIRE_REPLICA, 3, 30), newChangeMember(clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, 3, 30))
	expected := []*clusterpb.Member{{NodeId: 2, Address: "node2"}, {NodeId: 3, Address: "node3", ReplicaId: 30, Voter: true}}
	if !slices.EqualFunc(c.GetMembers(), expected, func(a, b *clusterpb.Member) bool { return proto.Equal(a, b) }) {
		t.Fatalf("the members are %v, expected %v", c.GetMembers(), expected)
	}
}

func TestVersion1CatalogDecodes(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 5)))
	expected := proto.CloneOf(c.state)
	c.state.FormatVersion = 1
	if decoded, err := Decode(c.encodeState()); err != nil || !proto.Equal(decoded.state, expected) {
		t.Fatalf("Decode gave %v and %v, expected {%v}", decoded, err, expected)
	}
}

func TestDecodeNamesTheCause(t *testing.T) {
	edits := map[string]func(*clusterpb.Catalog){
		"format version 4": func(state *clusterpb.Catalog) { state.FormatVersion = 4 },
		"store 1":          func(state *clusterpb.Catalog) { clear(state.Stores) },
		"store 9":          func(state *clusterpb.Catalog) { state.Stores[9] = &clusterpb.StoreRecord{} },
		`partition "p"`:    func(state *clusterpb.Catalog) { clear(state.Moves) },
		"move 5":           func(state *clusterpb.Catalog) { state.Moves[5].Finished = true },
	}
	for cause, edit := range edits {
		c := newTestCatalog(t)
		c.requireAccepted(newCreate("p", 1), newPutMove(newSpec("p", 5)))
		edit(c.state)
		if _, err := Decode(c.encodeState()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Decode gave %v, expected an error that names %s", err, cause)
		}
	}
}
