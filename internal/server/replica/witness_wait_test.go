package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness(t *testing.T) {
	t.Parallel()
	r, _ := newTestReplica(t, []*clusterpb.Member{{NodeId: 1, ReplicaId: getTestReplicaID(1), Voter: true}})
	markLogUnproven(r)
	r.peers.recordControlAnswer(&clusterpb.GroupProgress{AwaitedGroups: []uint64{2, 3}}, 0)
	for expectedText, answeredAt := range map[string]time.Time{
		"'bulkmover group accept-restore 0 --yes --lost-groups 2,3'": time.Now().Add(time.Hour),
		"the control group does not answer":                          time.Now().Add(-time.Hour),
	} {
		r.peers.controlAnsweredAt = answeredAt
		requireWaitReason(t, r, expectedText)
	}
	if !r.WaiveControlCheck() {
		t.Error("an operator cannot end the wait")
	}
	requireWaitReason(t, r, "")
}
