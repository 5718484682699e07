package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestNameIsReusedOnlyAfterCachedWritePositionsExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	for _, afterDrop := range []func(){func() {}, c.log.changeLeader} {
		startedAt := time.Now()
		mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
		afterDrop()
		c.createPartition("p", 1)
		if elapsed := time.Since(startedAt); elapsed < bulkmoverpb.MaxWritePositionAge {
			t.Errorf("the name was reused after %v; expected at least %v", elapsed, bulkmoverpb.MaxWritePositionAge)
		}
	}
}
