package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestStatusHasThePartitionLimitOfEachLeader(t *testing.T) {
	c := startCluster(t)
	var group *bulkmoverpb.GroupStatus
	c.waitUntil(func() error {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		c.requireNoError(err)
		group = status.Groups[destinationGroup]
		return checkCondition(group.LeaderNodeId != 0, "group %d has no leader", group.Id)
	})
	limit := group.Inventory.GetMaxStoreCount()
	if !strings.Contains(c.readNodeLog(group.LeaderNodeId), fmt.Sprintf(" max_partitions=%d ", limit)) {
		t.Errorf("max_store_count is %d, which node %d has not logged as its limit", limit, group.LeaderNodeId)
	}
}
