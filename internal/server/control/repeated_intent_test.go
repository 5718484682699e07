package control

import (
	"context"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestRepeatedCreationAndDropLearnTheirOutcomeFromTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	creation := &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1, SequenceNumber: c.getSequenceNumber()}
	creationID := mustCall(c, (*Service).CreatePartition, creation).CreationId
	c.log.changeLeader()
	requireEqual(t, "the creation ID", mustCall(c, (*Service).CreatePartition, creation).CreationId, creationID)

	drop := &bulkmoverpb.PartitionRequest{Name: "p", SequenceNumber: c.getSequenceNumber()}
	mustCall(c, (*Service).DropPartition, drop)
	c.log.changeLeader()
	mustCall(c, (*Service).DropPartition, drop)
	requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, "superseded")
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[]")

	c.createPartition("p", 1)
	requireRefusal(c, (*Service).DropPartition, drop, reasonInvalid, "superseded")
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[p]")
}

func TestDelayedAttemptOfARejectedCreationHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	// This makes the group reject the first attempt, which gets ID 1, but not an attempt with a later ID.
	c.applyCommand(1, &clusterpb.Command{
		Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "p", Id: 1}},
	})
	creation := &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1, SequenceNumber: c.getSequenceNumber()}
	requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, "group 1")
	_, err := callLeader(c, (*Service).CreatePartition, creation)
	requireErrorText(t, err, "rejected")
	requireEqual(t, "the partitions", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[]")
}

func TestUnconfirmedIntentCausesNoFinalAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("dropped", 1)
	c.groups[1].setLeader(0)
	for name, begin := range map[string]func(context.Context){
		"created": func(ctx context.Context) {
			_, _ = c.getLeader().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "created", Group: 1})
		},
		"dropped": func(ctx context.Context) {
			_, _ = c.getLeader().DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: "dropped"})
		},
	} {
		writeCount := c.log.getWriteCount()
		waitUntil(t, "the intent is recorded", func() bool {
			begin(newShortContext(t))
			return c.log.getWriteCount() > writeCount
		})
		_, err := c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: name, Group: 1})
		requireErrorText(t, err, "has not confirmed")
		requireEqual(t, "whether the refusal is retryable", bulkmoverpb.GetRefusal(err).IsRetryable(), true)
	}
}
