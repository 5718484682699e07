package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func TestCreationSucceedsThroughAChangeOfTheControlLeader(t *testing.T) {
	c := startCluster(t)
	c.runCommand("partition create first --group %d", sourceGroup)
	// The group keeps answering the control group's polls, but confirms no creation.
	c.setFaults(faultinject.Faults{SyncDelay: *stepTimeout}, listInitialMembers(sourceGroup)...)
	ctx, result := c.newContext(), make(chan error, 1)
	go func() {
		_, err := c.admin.CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: sourceGroup})
		result <- err
	}()
	c.waitUntil(func() error {
		_, err := c.admin.GetPartition(ctx, &bulkmoverpb.PartitionRequest{Name: "p"})
		return checkCondition(strings.Contains(fmt.Sprint(err), "has not confirmed"), "GetPartition gave %v", err)
	})
	c.requestLeader(listPeers(c.getLeader(controlGroup))[0])
	c.setFaults(faultinject.Faults{}, listInitialMembers(sourceGroup)...)
	c.requireNoError(<-result)
	c.requireNoError(c.client.Put(ctx, "p", []byte("key"), []byte("value")))
}
