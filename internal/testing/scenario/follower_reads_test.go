package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const followerReadKey = "key"

// readAtFollower makes one attempt at node id, which that node does not forward.
func (c *testCluster) readAtFollower(id uint64, name string) (string, error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(c.t.Context(), client.DirectHeader, "1"), time.Second)
	defer cancel()
	response, err := bulkmoverpb.NewKVClient(c.getConnection(id)).Get(ctx,
		&bulkmoverpb.GetRequest{Partition: name, Key: []byte(followerReadKey), AllowsFollower: true})
	return string(response.GetValue()), err
}

func TestFollowerReturnsNoOutdatedValue(t *testing.T) {
	c := startCluster(t)
	name := c.newRecordSet("read", sourceGroup).partition
	leader := c.getLeader(sourceGroup)
	follower, others := listPeers(leader)[0], listPeers(listPeers(leader)[0])
	put := func(value string) {
		c.requireNoError(c.client.Put(c.newContext(), name, []byte(followerReadKey), []byte(value)))
	}
	requireValue := func(expected string) {
		t.Helper()
		c.waitUntil(func() error {
			value, err := c.readAtFollower(follower, name)
			if err == nil && value != expected {
				t.Fatalf("node %d returned %q; expected %q", follower, value, expected)
			}
			return err
		})
	}
	for index := range 200 {
		put(fmt.Sprint(index))
		requireValue(fmt.Sprint(index))
	}
	c.runCommand("move start %s --to %d", name, destinationGroup)
	if value, err := c.readAtFollower(follower, name); err == nil {
		t.Errorf("node %d returned %q after the move", follower, value)
	}
	c.runCommand("move start %s --to %d", name, sourceGroup)
	requireValue("199")

	c.isolateNode(follower, others)
	put("isolated")
	if value, err := c.readAtFollower(follower, name); err == nil {
		t.Errorf("the isolated node %d returned %q", follower, value)
	}
}

func TestLoadOfAPartitionIncludesTheReadsAtFollowers(t *testing.T) {
	c := startCluster(t)
	name := c.newRecordSet("read", sourceGroup).partition
	follower := c.getFollower(sourceGroup)
	c.startCallers(1, func() {
		_, _ = c.readAtFollower(follower, name)
		time.Sleep(5 * time.Millisecond)
	})
	c.waitUntil(func() error {
		hot := c.getGroupStatus(sourceGroup).HotPartitions
		return checkCondition(slices.ContainsFunc(hot, func(p *bulkmoverpb.Partition) bool { return p.Load.GetReadsPerSecond() > 10 }),
			"the hot partitions are %v", hot)
	})
}
