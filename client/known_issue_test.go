package client

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// journal/bug-new-client-joins-other-cluster.md shows that no client can detect this.
func TestKnownIssueNewClientJoinsTheClusterThatReusesAllOfItsEndpoints(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		otherOwner := startClusterNode(t, "other", 1, respondWith(nil))
		otherControl := startClusterNode(t, "other", 0, respondWith(otherOwner.getRoute(0, 1)))
		var violation error
		if putTestKey(t, newTestClient(t, otherControl.getAddresses())) == nil {
			violation = errors.New(`cluster "other" acknowledged the write`)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
