package replica

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-old-disk-votes.md.
func TestKnownIssueLongestLogThatCannotStandBlocksElectionAfterReboot(t *testing.T) {
	r, _ := newUnprovenReplica(t, 3)
	setPeerAnswers(r, &clusterpb.ReplicaStatus{LastLogTerm: 1, LastLogIndex: 2}, &clusterpb.ReplicaStatus{})
	requireWaitReason(t, r, "")
	requireNoError(t, r.completeProof(floorReportDelay))
	var violation error
	if reason := r.GetStatus().Node.FenceReason; reason != "" {
		violation = errors.New(reason)
	}
	knownissue.ExpectFailure(t, violation)
}
