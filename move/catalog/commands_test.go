package catalog

import (
	"bytes"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

type command = clusterpb.Command

func newWrite(name string) *command {
	return &command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: name}}}
}

func newCreate(name string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: name, Id: id}}}
}

func newDrop(name string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: name, Id: id}}}
}

func newSpec(name string, id uint64) *clusterpb.MoveSpec {
	destination := &clusterpb.GroupAddress{Id: 2, Nodes: []*messagepb.NodeAddress{{Id: 7, Address: "node7"}}}
	return &clusterpb.MoveSpec{Id: id, Partition: name, Destination: destination, Revision: 1}
}

func newPutMove(spec *clusterpb.MoveSpec) *command {
	return &command{Kind: &clusterpb.Command_PutMove{PutMove: spec}}
}

func newFreeze(id uint64) *command {
	return &command{Kind: &clusterpb.Command_Freeze{Freeze: &clusterpb.Freeze{MoveId: id}}}
}

func newUnfreeze(id, attempt uint64) *command {
	return &command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: &clusterpb.Unfreeze{MoveId: id, Attempt: attempt}}}
}

func newCommit(id, attempt uint64) *command {
	return &command{Kind: &clusterpb.Command_CommitMove{CommitMove: &clusterpb.CommitMove{MoveId: id, Attempt: attempt}}}
}

func newAbort(name string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{Spec: newSpec(name, id), Reason: "cancelled"}}}
}

func newMarkDelivered(id uint64) *command {
	return &command{Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: &clusterpb.MarkDelivered{MoveId: id}}}
}

func newRelease(id uint64) *command {
	return &command{Kind: &clusterpb.Command_ReleaseSource{ReleaseSource: &clusterpb.ReleaseSource{MoveId: id}}}
}

func newBegin(name string, id, reversesID uint64) *command {
	begin := &clusterpb.BeginIncoming{
		Partition: name, MoveId: id, Epoch: 2, Source: &clusterpb.GroupAddress{Id: 2}, ReversesMoveId: reversesID, PreservesPreviousMove: true,
	}
	return &command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}}
}

// newVersion2Begin returns the command as protocol version 2 logged it.
func newVersion2Begin(name string, id, reversesID uint64) *command {
	begin := newBegin(name, id, reversesID)
	begin.GetBeginIncoming().PreservesPreviousMove = false
	return begin
}

func newRestart(name string, id, replacedStoreID uint64) *command {
	begin := newBegin(name, id, 0)
	begin.GetBeginIncoming().ReplacesStoreId = replacedStoreID
	return begin
}

func newIngest(name string, id, prepareAttempt uint64) *command {
	return &command{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Partition: name, MoveId: id, PrepareAttempt: prepareAttempt}}}
}

func newActivate(name string, id uint64) *command {
	return &command{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{Partition: name, MoveId: id}}}
}

func newDiscard(name string, id uint64, failure string) *command {
	return &command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: &clusterpb.DiscardIncoming{Partition: name, MoveId: id, Failure: failure}}}
}

func newExpectMember(nodeID uint64, address string, replacedID uint64) *command {
	expect := &clusterpb.ExpectMember{Node: &messagepb.NodeAddress{Id: nodeID, Address: address}, ReplacesNodeId: replacedID}
	return &command{Kind: &clusterpb.Command_ExpectMember{ExpectMember: expect}}
}

func newChangeMember(action clusterpb.ChangeMember_Action, nodeID, replicaID uint64) *command {
	return &command{Kind: &clusterpb.Command_ChangeMember{ChangeMember: &clusterpb.ChangeMember{Action: action, NodeId: nodeID, ReplicaId: replicaID}}}
}

// testCatalog applies commands at consecutive indexes.
type testCatalog struct {
	*Catalog
	t     testing.TB
	index uint64
}

func newTestCatalog(t testing.TB) *testCatalog {
	return &testCatalog{t: t, Catalog: New([]*clusterpb.Member{
		{NodeId: 1, Address: "node1", ReplicaId: 1, Voter: true}, {NodeId: 2, Address: "node2", ReplicaId: 2, Voter: true},
	})}
}

func (c *testCatalog) encodeState() []byte {
	data, err := c.Encode()
	if err != nil {
		c.t.Fatal(err)
	}
	return data
}

// applyChecked requires that a refusal changes nothing, and that the new state survives a snapshot.
func (c *testCatalog) applyChecked(applied *command) (Effect, error) {
	c.t.Helper()
	before := c.encodeState()
	c.index++
	effect, err := c.Apply(c.index, applied)
	after := c.encodeState()
	if err != nil && (messagepb.GetRefusal(err) == nil || effect != Effect{} || !bytes.Equal(before, after)) {
		c.t.Fatalf("{%v} failed with %v, but is no refusal, has effect %+v or changed the state to {%v}", applied, err, effect, c.state)
	}
	restored, decodeError := Decode(after)
	if decodeError != nil {
		c.t.Fatalf("after {%v}, the state {%v} does not decode: %v", applied, c.state, decodeError)
	}
	if c.Catalog = restored; !bytes.Equal(after, c.encodeState()) {
		c.t.Fatalf("after {%v}, decoding changed the state to {%v}", applied, c.state)
	}
	return effect, err
}

// requireAccepted returns the effect of the last command.
func (c *testCatalog) requireAccepted(commands ...*command) (effect Effect) {
	c.t.Helper()
	for _, applied := range commands {
		var err error
		if effect, err = c.applyChecked(applied); err != nil {
			c.t.Fatalf("{%v} is refused: %v", applied, err)
		}
	}
	return effect
}

func (c *testCatalog) requireRefused(reason messagepb.Refusal_Reason, commands ...*command) {
	c.t.Helper()
	for _, applied := range commands {
		if _, err := c.applyChecked(applied); err == nil || messagepb.GetRefusal(err).Reason != reason {
			c.t.Fatalf("{%v} gave %v, expected %v", applied, err, reason)
		}
	}
}

func (c *testCatalog) requireEffect(applied *command, expected Effect) {
	c.t.Helper()
	if effect := c.requireAccepted(applied); effect != expected {
		c.t.Fatalf("{%v} has effect %+v, expected %+v", applied, effect, expected)
	}
}

// completeMove takes move id of name from its start to its delivery.
func (c *testCatalog) completeMove(name string, id uint64) {
	c.t.Helper()
	c.requireAccepted(newPutMove(newSpec(name, id)), newFreeze(id))
	c.requireAccepted(newCommit(id, c.index), newMarkDelivered(id))
}
