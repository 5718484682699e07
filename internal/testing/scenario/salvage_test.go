package scenario

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
)

func TestExportContinuesPastAWriteToABlockDamagedInEveryReplica(t *testing.T) {
	const damagedIndex, maxBlockRecordCount = 500, 20
	c := startCluster(t)
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	records.damageRecordAfterWrite(damagedIndex, members...)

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
