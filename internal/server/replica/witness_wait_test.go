package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness(t *testing.T) {
	t.Parallel()
	r, _ := newTestReplica(t, []*clusterpb.Member{{NodeId: 1, ReplicaId: getTestReplicaID(1), Voter: true}})
	r.proof.isProven.Store(false)
	r.control.progress.Store(&clusterpb.GroupProgress{AwaitedGroup: 2})
	awaitedAt := time.Now().Add(-time.Hour)
	r.control.witnessAwaitedAt.Store(&awaitedAt)

	r.control.answeredAt.Store(new(awaitedAt.Add(witnessWaitTimeout)))
	if reason := r.checkUnprovenLog(peerAnswers{}); reason != "" {
		t.Errorf("after an answer at the timeout, the wait reason is %q", reason)
	}
	r.control.answeredAt.Store(&awaitedAt)
	if r.checkUnprovenLog(peerAnswers{}) == "" {
		t.Error("the wait ended on an outdated answer")
	}
	if !r.WaiveControlCheck() || r.checkUnprovenLog(peerAnswers{}) != "" {
		t.Error("an operator cannot end the wait")
	}
}
