package member_test

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-host-logs-refused-command.md.
func TestKnownIssueHostCanLogACommandOfALaterClusterVersion(t *testing.T) {
	group := startGroup(t, 1)
	getLastIndex := func() uint64 {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		return group.lastIndex
	}
	previousIndex := getLastIndex()
	create := &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "p", Id: 1}}
	_, err := group.nodes[0].Propose(t.Context(), &clusterpb.Command{Kind: create, MaxTerm: 1})
	var violation error
	if getLastIndex() > previousIndex {
		violation = errors.Join(errors.New("the command is in the log, where an earlier release would apply it"), err)
	}
	knownissue.ExpectFailure(t, violation)
}
