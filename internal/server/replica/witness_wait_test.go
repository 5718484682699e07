package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestWaitForTheOtherGroupOfAMoveEndsWithoutTheControlGroup(t *testing.T) {
	t.Parallel()
	r, _ := newTestReplica(t, []*clusterpb.Member{{NodeId: 1, ReplicaId: getTestReplicaID(1), Voter: true}})
	r.proof.isProven.Store(false)
	r.control.progress.Store(&clusterpb.GroupProgress{AwaitedGroup: 2})
	for answerAge, isWaitExpected := range map[time.Duration]bool{-time.Hour: true, witnessWaitTimeout: false} {
		r.control.witnessAwaitedAt.Store(new(time.Now().Add(-answerAge)))
		if reason := r.checkUnprovenLog(peerAnswers{}); (reason != "") != isWaitExpected {
			t.Errorf("with an answer of age %v, the wait reason is %q", answerAge, reason)
		}
	}
}
