package client

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestCancelledWriteIDIsAFinalRefusalAfterALostAttempt(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, switchAfter(1, failWith(errMockConnectionLost), failWith(bulkmoverpb.ConvertToStatus(&messagepb.RefusalError{
			Refusal: &bulkmoverpb.Refusal{Reason: bulkmoverpb.Refusal_REASON_INVALID, CrossesPrefixes: true, IsWriteIdCancelled: true},
		}))))
		requireErrorClass(t, putTestKey(t, c), ErrInvalid)
	})
}
