package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	// Writes are refused while the log is over its cap, which is LogCapFactor times the log retention unless it
	// is raised. At AbandonFactor times the retention, the incoming moves that prevent truncation are aborted.
	LogCapFactor  = 4
	AbandonFactor = LogCapFactor - 1
	// maxRaisedLogCapBytes limits the log that a restart must replay.
	maxRaisedLogCapBytes = 16 << 30
	// abandonDelay exceeds the ordinary wait of a replica for a file that it is still downloading.
	abandonDelay = time.Second
)

func (r *Replica) getLogCapBytes() uint64 {
	return max(LogCapFactor*r.config.LogRetentionBytes, r.raisedLogCapBytes.Load())
}

// IsTransferCommand reports whether command fills an incoming store. A mover repeats such commands without a limit, so
// they are refused at the log's cap, as writes are. The commands that end a move are not.
func IsTransferCommand(command *clusterpb.Command) bool {
	return command.GetIngest() != nil || command.GetBeginIncoming() != nil
}

// checkLogCap refuses a command while the log and pendingBytes together exceed the cap.
func (r *Replica) checkLogCap(pendingBytes uint64) error {
	if logBytes := r.log.GetSizeBytes() + r.peerLogBytes.Load(); logBytes+pendingBytes > r.getLogCapBytes() {
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"the log of group %d is %d bytes with %d in progress, and cannot be truncated until a majority has "+
				"flushed every partition",
			r.config.Group, logBytes, pendingBytes)
	}
	return nil
}

// enforceLogCap raises the log's cap while the log cannot be truncated, and aborts the incoming moves that cause
// this once the cap is near. Truncation stops when no majority holds a store, as when one replica is under repair
// and another is down: the log then has the only second copy of that store's commands. Repairs and outages end,
// so the log may use the free disk space meanwhile. See journal/log-cap.md.
func (t *truncator) enforceLogCap(ctx context.Context, now time.Time) {
	r := t.replica
	own := r.GetStatus()
	getStatus := r.newStatusGetter(own)
	// Index 0 excludes the stores whose majority has merely not flushed yet.
	blockingIDs := t.selectPersistent(catalog.ListUnderReplicatedStores(own.Members, getStatus, 0), now)
	logBytes, retentionBytes := r.log.GetSizeBytes(), r.config.LogRetentionBytes
	chargedBytes := logBytes + r.peerLogBytes.Load()
	isOverNormalCap := chargedBytes > LogCapFactor*retentionBytes
	// A replica that returns needs time to apply the log, so the cap stays raised until the log has shrunk.
	if len(blockingIDs) > 0 || isOverNormalCap && r.raisedLogCapBytes.Load() > 0 {
		r.raisedLogCapBytes.Store(min(chargedBytes+getLeastAvailableDiskBytes(own.Members, getStatus),
			maxRaisedLogCapBytes))
	} else {
		r.raisedLogCapBytes.Store(0)
	}
	if capBytes := r.getLogCapBytes(); logBytes+retentionBytes > capBytes || chargedBytes > capBytes {
		for _, id := range blockingIDs {
			r.abandonStore(ctx, id)
		}
	}
	if isOverNormalCap {
		r.moves.SkipCommandsUnderRepair(t.latest.lastIndexes)
	}
}

// getLeastAvailableDiskBytes returns the least space that a live member has, up to maxRaisedLogCapBytes.
func getLeastAvailableDiskBytes(members []*clusterpb.Member, getStatus catalog.StatusGetter) uint64 {
	availableBytes := uint64(maxRaisedLogCapBytes)
	for _, member := range members {
		if status := getStatus(member); status != nil {
			availableBytes = min(availableBytes, status.Node.GetAvailableDiskBytes())
		}
	}
	return availableBytes
}

// abandonStore proposes to discard store id, if another group owns its data. Only the leader's proposal succeeds.
func (r *Replica) abandonStore(ctx context.Context, id uint64) {
	failure := fmt.Sprintf("the log of group %d is near its limit and no majority has applied the move", r.config.Group)
	var command *clusterpb.Command
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { command = current.NewAbandonCommand(id, failure) })
	if command != nil {
		_, _ = r.Propose(ctx, command)
	}
}
