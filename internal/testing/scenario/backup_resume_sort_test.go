package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// The first file that a restore of an incremental backup reads is a change batch, for the sort.
func TestRestoreIsRenewedWhileItSortsChanges(t *testing.T) {
	c, target, records, _ := startBackedUpCluster(t)
	records.putRecord("later", "value")
	manifest := target.createBackup("p").Manifest
	var dropError error
	target.setFileHook(func(ctx context.Context, accessCount int64) error {
		if accessCount > 1 {
			return nil
		}
		_, dropError = c.client.Admin().DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: "restored"})
		if dropError != nil {
			return dropError
		}
		// Only a renewal tells the restore of the drop.
		return notify.Sleep(ctx, time.Hour)
	})
	_, err := target.backups.Restore(c.newContext(), target, manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup})
	if dropError != nil || bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_NOT_FOUND {
		t.Fatalf("the drop during the sort returned %v, and the restore %v; expected that a renewal ends the restore", dropError, err)
	}
}
