package ownership

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func newScriptAtVersion5(t *testing.T) script {
	s := newScriptAtVersion4(t)
	s.clusterVersion, s.control.clusterVersion = clusterpb.ClusterVersion5, clusterpb.ClusterVersion5
	for _, id := range groupIDs {
		s.applyCommand(id, clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5))
	}
	return s
}

func TestCreationIDOfAMoveNeedsClusterVersion6(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{clusterpb.ClusterVersion5, clusterpb.ClusterVersion6} {
		start := ControlStart{ClusterVersion: version, Origins: Origins{{StartId: 7}}}
		command := NewPutMoveCommand(&clusterpb.MoveSpec{Id: 2, CreationId: 1})
		if err := start.AuthorizeCommand(&clusterpb.GroupRecord{}, command); err != nil || catalog.GetIntroducingVersion(command) != version {
			t.Errorf("cluster version %d authorized {%v} (error: %v); expected a command of that version", version, command, err)
		}
	}
}

func TestRecoveryUnderOldRecordsCompletesAtClusterVersion5(t *testing.T) {
	t.Parallel()
	s := newScriptAtVersion5(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	s.restoreGroup(1, s.groups[1].clone())
	if ids := s.listServingGroups("p"); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("groups %v serve; expected [1]", ids)
	}
}

func TestRandomFaultsAtClusterVersion5(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64, reconcile reconcileFunction) *simulation {
		return newSimulationAtVersion(2*seed+1, reconcile, clusterpb.ClusterVersion5)
	}, *seedCount/2, allEvents)
}

func TestRandomFaultsWithSplitsAtClusterVersion5(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64, reconcile reconcileFunction) *simulation {
		return newSplittingSimulationAtVersion(seed, reconcile, clusterpb.ClusterVersion5)
	}, *seedCount/3, append([]event{eventSplit, eventReplayedSplit}, allEvents...))
}
