package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestAnnouncementOfAnotherReplacementIsNoRepetition(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(newExpectMember(3, "node3", 1), newExpectMember(4, "node4", 0))
	c.requireRefused(invalid, newExpectMember(3, "node3", 2), newExpectMember(3, "node3", 0), newExpectMember(4, "node4", 2))
	c.requireAccepted(newChangeMember(clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, 1, 1), newExpectMember(3, "node3", 1))
}
