package admission

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func getTestReplicaID(nodeID uint64) uint64 { return nodeID<<32 | 1 }

func newVoters(count uint64) (members []*clusterpb.Member) {
	for id := uint64(1); id <= count; id++ {
		members = append(members, &clusterpb.Member{NodeId: id, ReplicaId: getTestReplicaID(id), Voter: true})
	}
	return members
}

func TestStartIsCheckedAgainstControlRecord(t *testing.T) {
	ownID, incarnation := getTestReplicaID(2), getTestReplicaID(1)
	metadata := &clusterpb.ReplicaMetadata{
		ReplicaId: ownID, InitialMembers: newVoters(3), RestoreCount: 1,
		UncheckedStart: &clusterpb.LogState{Term: 5, LastIndex: 20, MembersIndex: 10},
	}
	setState := func(term, index uint64) func(*clusterpb.GroupProgress) {
		return func(progress *clusterpb.GroupProgress) {
			progress.AcknowledgedStates[ownID] = &clusterpb.AcknowledgedState{Term: term, MatchIndex: index}
		}
	}
	for name, test := range map[string]struct {
		edit   func(*clusterpb.GroupProgress)
		isLost bool
	}{
		"the same state":                {setState(5, 20), false},
		"a later term":                  {setState(6, 20), true},
		"a later index":                 {setState(5, 21), true},
		"a retired replica ID":          {func(p *clusterpb.GroupProgress) { p.MembersIndex = 10 }, true},
		"a record from before the join": {func(p *clusterpb.GroupProgress) { p.MembersIndex = 9 }, false},
		"a shorter history with a later term": {func(p *clusterpb.GroupProgress) {
			p.MembersIndex, p.AcknowledgedStates[incarnation] = 9, &clusterpb.AcknowledgedState{Term: 6}
		}, true},
		"an earlier incarnation": {
			func(p *clusterpb.GroupProgress) { p.Incarnation, p.MembersIndex = 7, 99 }, false,
		},
		"a later incarnation": {func(p *clusterpb.GroupProgress) {
			p.Incarnation, p.SupersededIncarnations = 7, []uint64{incarnation}
		}, true},
		"a record from before an accepted restore": {func(p *clusterpb.GroupProgress) {
			setState(6, 21)(p)
			p.RestoreCount = 0
		}, false},
	} {
		progress := &clusterpb.GroupProgress{
			Incarnation: incarnation, RestoreCount: 1, AcknowledgedStates: map[uint64]*clusterpb.AcknowledgedState{},
		}
		test.edit(progress)
		if detail := describeOldStart(metadata, progress); (detail != "") != test.isLost {
			t.Errorf("%s: the check returns %q; expected lost state: %t", name, detail, test.isLost)
		}
	}
}

func TestOnlyARecordThatContradictsTheLeaderIsARollback(t *testing.T) {
	type states = map[uint64]*clusterpb.AcknowledgedState
	ownID, peerID := getTestReplicaID(1), getTestReplicaID(2)
	metadata := &clusterpb.ReplicaMetadata{ReplicaId: ownID, InitialMembers: newVoters(3), RestoreCount: 2}
	for name, test := range map[string]struct {
		progress     *clusterpb.GroupProgress
		isRolledBack bool
	}{
		"no record":       {nil, false},
		"the same index":  {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, CommittedIndex: 10}, false},
		"a later index":   {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, CommittedIndex: 11}, true},
		"a later restore": {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 3}, true},
		"a later rebuild": {&clusterpb.GroupProgress{Incarnation: 7, SupersededIncarnations: []uint64{ownID}}, true},
		"a later term": {
			&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, AcknowledgedStates: states{ownID: {Term: 6}}}, true,
		},
		"a later term of a peer": {
			&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, AcknowledgedStates: states{peerID: {Term: 6}}}, false,
		},
		"the history before a restore": {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 1, CommittedIndex: 11}, false},
		"the group before a rebuild":   {&clusterpb.GroupProgress{Incarnation: 7, RestoreCount: 3, CommittedIndex: 11}, false},
	} {
		detail := DescribeRollback(metadata, &clusterpb.LogState{Term: 5, LastIndex: 10}, test.progress)
		if (detail != "") != test.isRolledBack {
			t.Errorf("%s: DescribeRollback returns %q; expected a rollback: %t", name, detail, test.isRolledBack)
		}
	}
}
