package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness(t *testing.T) {
	t.Parallel()
	r, _ := newTestReplica(t, []*clusterpb.Member{{NodeId: 1, ReplicaId: getTestReplicaID(1), Voter: true}})
	r.proof.isProven.Store(false)
	r.control.progress.Store(&clusterpb.GroupProgress{AwaitedGroups: []uint64{2, 3}})
	for expectedText, answeredAt := range map[string]time.Time{
		"'bulkmover group accept-restore 0 --yes --lost-groups 2,3'": time.Now().Add(time.Hour),
		"the control group does not answer":                          time.Now().Add(-time.Hour),
	} {
		r.control.answeredAt.Store(&answeredAt)
		if reason := r.checkUnprovenLog(peerAnswers{}); !strings.Contains(reason, expectedText) {
			t.Errorf("after an answer at %v, the wait reason is %q; expected %q", answeredAt, reason, expectedText)
		}
	}
	if !r.WaiveControlCheck() || r.checkUnprovenLog(peerAnswers{}) != "" {
		t.Error("an operator cannot end the wait")
	}
}
