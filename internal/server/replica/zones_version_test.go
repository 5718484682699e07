package replica

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

func TestZonesAreStoredFromClusterVersion6(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	setPeerStatus(r, 2, &clusterpb.ReplicaStatus{Node: &bulkmoverpb.NodeStatus{Zone: "a"}})
	for index, expectedZone := range []string{"", "a"} {
		version := clusterpb.ClusterVersion5 + uint32(index)
		r.moves.Apply(move.Entry{Index: 100 + uint64(index), Command: clusterpb.NewSetClusterVersion(version)})
		if r.recordZones(); r.peers.getMetadata().Zones[2] != expectedZone {
			t.Errorf("the metadata at cluster version %d is {%v}; expected the zone %q", version, r.peers.getMetadata(), expectedZone)
		}
	}
}
