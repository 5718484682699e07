package diskspace

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newNode(id uint64, fileSystemID string, availableBytes, reservedBytes uint64) *bulkmoverpb.NodeStatus {
	return &bulkmoverpb.NodeStatus{
		Id: id, Live: true, AppliedIndex: 1, FileSystemId: fileSystemID,
		AvailableDiskBytes: availableBytes, ReservedDiskBytes: reservedBytes,
	}
}

func TestSpaceIsAccountedByFileSystem(t *testing.T) {
	type nodes = []*bulkmoverpb.NodeStatus
	for name, test := range map[string]struct {
		// other is a group that receives a move of 100 bytes beyond its nodes' reservations.
		destination, other nodes
		expected           Space
	}{
		"separate": {
			nodes{newNode(1, "a", 900, 0), newNode(2, "b", 700, 50)}, nodes{newNode(3, "c", 1, 9)}, Space{700, 2, 50},
		},
		"unknown":            {nodes{newNode(1, "", 900, 0)}, nodes{newNode(3, "", 600, 300)}, Space{900, 1, 0}},
		"shared by groups":   {nodes{newNode(1, "a", 900, 0)}, nodes{newNode(3, "a", 600, 300)}, Space{500, 1, 400}},
		"shared by replicas": {nodes{newNode(1, "a", 800, 100), newNode(2, "a", 800, 100)}, nil, Space{350, 1, 200}},
		"overcommitted":      {nodes{newNode(1, "a", 900, 0)}, nodes{newNode(3, "a", 0, 2000)}, Space{0, 1, 2100}},
		"down or silent": {
			nodes{{Id: 1, AppliedIndex: 1}, {Id: 2, Live: true}, newNode(3, "a", 900, 0)}, nil, Space{900, 3, 0},
		},
	} {
		ledger := NewLedger([]*bulkmoverpb.GroupStatus{{Id: 1, Nodes: test.destination}, {Id: 2, Nodes: test.other}})
		ledger.Reserve(2, 100)
		if space, isKnown := ledger.GetSpace(1); space != test.expected || !isKnown {
			t.Errorf("%s: the space is %+v, %t; expected %+v", name, space, isKnown, test.expected)
		}
	}
}
