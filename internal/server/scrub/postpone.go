package scrub

import (
	"context"
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var errRangeRepairPostponed = errors.New("the restore is postponed until another replica has been rescanned and serves the partition")

// mustPostponeRangeRepair reports whether the copy is the last that serves its partition, while a majority awaits a rescan and knows of
// no damage. A range repair would stop the whole partition until one of those rescans ends; the damage stops only its own keys.
//
// Each rescan either ends or finds damage, and a write that needs a damaged key makes this copy lag. All three end the wait.
func (s *Scrubber) mustPostponeRangeRepair(ctx context.Context, local storeCopy) bool {
	if local.IsLagging() || s.findPartition(local.GetID()).GetState() != catalog.Serving {
		return false
	}
	rescanningCount := 0
	for _, address := range s.config.Copies.GetPeers().ListAddresses() {
		report, _ := transfer.CallOnce[*clusterpb.StoreReport](ctx, s.config.CallPeer, address,
			&clusterpb.WatchStoreRequest{StoreId: local.GetID()}, peerCallTimeout)
		switch {
		case report.GetState() == nil || !report.HasFullCoverage || report.IsDisputed:
		case !report.IsLagging:
			return false
		case report.State.PendingRescanCount > 0 && !report.HasDamagedTable:
			rescanningCount++
		}
	}
	return 2*rescanningCount > catalog.CountVoters(s.config.Copies.GetMembers())
}
