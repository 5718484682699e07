package scenario

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
)

func TestExportContinuesPastAWriteToABlockDamagedInEveryReplica(t *testing.T) {
	const damagedIndex, maxBlockRecordCount = 500, 20
	c := startCluster(t)
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	for _, nodeID := range members {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.emptyDestinationCaches()
	// The write enters the log, and no replica can apply it.
	value := records.newRandomValue(32)
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		err := c.client.Put(ctx, records.partition, []byte(formatRecordKey(damagedIndex)), value)
		return checkCondition(c.hasFileContent(members[0], "log/*", value), "the log lacks the Put, which returned %v", err)
	})
	c.applyToNodes(c.KillNode, members...)

	directory, err := salvage.Open(c.getNode(members[0]).DataDirectory, t.TempDir())
	c.requireNoError(err)
	defer directory.Close()
	recordCount := 0
	err = directory.ReadPartition(c.newContext(), directory.ListPartitions()[0], func(view *partition.View) error {
		if view.ScanReadable(t.Context(), func(_, _ []byte) { recordCount++ }) == nil {
			t.Error("the scan reported no damage")
		}
		return nil
	})
	if !errors.Is(err, partition.ErrRangeDamaged) || recordCount < damageRecordCount-maxBlockRecordCount {
		t.Errorf("%d of %d records were read, with error %v; expected all but one block, and the failed write",
			recordCount, damageRecordCount, err)
	}
}
