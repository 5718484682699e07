package control

import (
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestProgressIsLastKnownOrUnknown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move, source := c.startMove("p", 2, nil), c.groups[1]
	source.runLocked(func() { source.copiedBytes = 700 })
	waitUntil(t, "the move has progress", func() bool { return c.getMove(move.Id).Progress.CopiedBytes == 700 })
	source.runLocked(func() { source.copiedBytes, source.isMoverNew = 0, true })
	updated := mustCall(c, (*Service).UpdateMove, &updateRequest{Id: move.Id, MaxRate: new(uint64(5))})
	requireEqual(t, "copied_bytes with a new mover", updated.Progress.CopiedBytes, 700)
	source.setLeader(0)
	c.log.changeLeader()
	requireEqual(t, "copied_bytes_unknown at a new control leader", c.getMove(move.Id).Progress.CopiedBytesUnknown, true)
}

func TestLimitedListDescribesPartitionsConcurrently(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	var arrivals sync.WaitGroup
	recordArrival := map[string]func(){}
	for _, name := range []string{"p", "q"} {
		c.createPartition(name, 1)
		arrivals.Add(1)
		recordArrival[name] = sync.OnceFunc(arrivals.Done)
		defer recordArrival[name]()
	}
	c.groups[1].beforeDescription.Store(new(func(name string) {
		recordArrival[name]()
		arrivals.Wait()
	}))
	listed, err := c.getLeader().ListPartitions(t.Context(), &bulkmoverpb.ListPartitionsRequest{MaxCount: 2})
	requireNoError(t, err)
	requireEqual(t, "the partition count", len(listed.Partitions), 2)
}

func TestCreationIDNeverChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	created := mustCall(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1})
	requireEqual(t, "the returned creation_id", created.CreationId, 1)
	c.groups[1].setLeader(0)
	waitUntil(t, "the drop is recorded", func() bool {
		_, err := c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "p"})
		return bulkmoverpb.GetRefusal(err) == nil
	})
	listed := mustCall(c, (*Service).ListPartitions, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
	requireEqual(t, "the creation_id during the drop", listed.Partitions[0].CreationId, 1)
}
