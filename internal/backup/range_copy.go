package backup

import (
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	watchInterval = 100 * time.Millisecond
	// While chunks remain, change batches are rare, so that the writes of a hot key are stored once. They keep a long copy
	// within reach of the change index.
	copyChangesInterval, finalChangesInterval = 30 * time.Second, 100 * time.Millisecond
	// maxBufferedChunks bounds the memory of the process, which holds each file until it is stored.
	maxBufferedChunks, minBufferedChunks = 8, 2
)

// receiverAddress stands for the location in a transfer.Session. No node has it.
var receiverAddress = clusterpb.NewPeerAddress(0, math.MaxUint64, "backup")

// rangeCopy brings the backup of one range to a version at or after minIndex. It is a repair whose store is a list of
// files, and a pure state machine that transfer.Run drives.
type rangeCopy struct {
	calls    *transfer.Calls
	replicas *transfer.Watcher
	session  *transfer.Session
	// members is the newest membership that a replica has reported.
	members      []clusterpb.PeerAddress
	membersIndex uint64
	source       *clusterpb.BackupSource
	bounds       *clusterpb.KeyRange
	minIndex     uint64
	// state has the coverage and the checkpoint of the files. Its result table is past every exporter's, so that no batch
	// carries write results.
	state *clusterpb.StoreState
	// lastChangesAt is the start of the latest change batch. hasFinalChanges is true if state had full coverage then.
	lastChangesAt   time.Time
	hasFinalChanges bool
	// onAccept is called for each chunk or change batch that has become part of the backup, after state has changed.
	onAccept func(*transfer.Item)

	// hasLostChanges is true once areChangesLost holds.
	hasLostChanges bool
	// isOwnerInDoubt is true while a replica reports that source no longer serves the range.
	isOwnerInDoubt bool
}

func newRangeCopy(calls *transfer.Calls, name string, backedUp *clusterpb.BackupRange, coverage keyrange.Set) *rangeCopy {
	storeID := backedUp.Source.StoreId
	replicas := transfer.NewWatcher(calls, name, storeID)
	replicas.Interval = watchInterval
	return &rangeCopy{
		calls: calls, replicas: replicas, source: backedUp.Source, bounds: backedUp.Bounds, lastChangesAt: calls.Now,
		session: transfer.NewSession(calls, transfer.SessionConfig{ExporterStoreID: storeID, ReceiverStoreID: storeID}),
		state: &clusterpb.StoreState{
			Coverage: coverage, Move: backedUp.Checkpoint, Summary: &clusterpb.Summary{Results: &clusterpb.ResultTable{End: math.MaxUint64}},
		},
	}
}

// hasRoom reports whether the operator's rate limit lets another export start. The exports run at most a second ahead
// of the downloads, because an exporter soon frees a file that nobody reads.
func (c *rangeCopy) hasRoom() bool {
	var pendingBytes uint64
	for _, item := range c.session.Items {
		if item.Phase == transfer.Exporting {
			pendingBytes += transfer.ChunkBytes
		} else if item.Phase == transfer.Staging && len(item.Transfer.ListStagedFiles()) > 0 {
			pendingBytes += item.GetLogicalBytes()
		}
	}
	arrivedBytes := c.session.GetArrivedBytes(receiverAddress, nil) + c.session.GetArrivedChangeBytes(receiverAddress, 0)
	return c.session.MaxBytesPerSecond == 0 || pendingBytes-min(pendingBytes, arrivedBytes) < c.session.MaxBytesPerSecond
}

func (c *rangeCopy) isCovered() bool { return keyrange.Contains(c.state.Coverage, c.bounds) }

// isComplete reports whether the files hold exactly the records of the checkpoint's summary, and that is new enough.
func (c *rangeCopy) isComplete() bool {
	checkpoint := c.state.Move
	return c.isCovered() && storemachine.IsComparable(checkpoint) && checkpoint.ChangesThrough >= c.minIndex &&
		checkpoint.ExporterSummary.ProvisionalIndex == 0
}

// step reacts to the results delivered since the previous step. It returns true once isComplete or hasLostChanges holds.
func (c *rangeCopy) step(maxChunkCount int, maxChunkBytes uint64) (isDone bool) {
	if c.acceptStoredItems(); c.isComplete() {
		return true
	}
	c.replicas.Step(c.members)
	exporters, checkpoint := c.readReports(), c.state.Move
	position := transfer.Position{
		Coverage: c.state.Coverage, ChangesThrough: checkpoint.ChangesThrough, ResultsEnd: math.MaxUint64,
		SnapshotBounds: storemachine.ListRequestBounds(c.state.Coverage, checkpoint), MinIndex: max(c.minIndex, checkpoint.MaxExportIndex),
	}
	interval := copyChangesInterval
	if c.isCovered() {
		interval, position.WrittenBytesPerSecond = 0, c.replicas.GetNewestReport().GetWrittenBytesPerSecond()
	}
	if c.hasFinalChanges {
		interval = finalChangesInterval
	}
	c.session.Step(position, exporters, []clusterpb.PeerAddress{receiverAddress})
	if c.hasLostChanges = c.areChangesLost(exporters); c.hasLostChanges {
		return true
	}
	isDue := c.session.HasChangeBacklog() || len(c.session.ListChanges()) == 0 && c.calls.Now.Sub(c.lastChangesAt) >= interval
	if isDue && c.hasRoom() && c.session.StartChanges(0, clusterpb.Priority_PRIORITY_MOVE_CHANGES) != nil {
		c.lastChangesAt, c.hasFinalChanges = c.calls.Now, c.isCovered()
	}
	for c.hasRoom() && c.session.CountChunks() < maxChunkCount && c.session.StartChunk(keyrange.Set{c.bounds}, maxChunkBytes) != nil {
	}
	return false
}

// areChangesLost reports whether all of exporters, or a majority of the members, no longer list the changes after the
// checkpoint. A replica that lags does not answer, and will trim those changes when it catches up.
func (c *rangeCopy) areChangesLost(exporters []clusterpb.PeerAddress) bool {
	belowFloorCount := 0
	for index := range exporters {
		if c.session.AreAllBelowFloor(exporters[index : index+1]) {
			belowFloorCount++
		}
	}
	return belowFloorCount > 0 && belowFloorCount >= min(len(exporters), len(c.members)/2+1)
}

// readReports returns the replicas that can export, the leader last. It updates members and isOwnerInDoubt.
func (c *rangeCopy) readReports() (exporters []clusterpb.PeerAddress) {
	c.isOwnerInDoubt, c.session.LowPriorityExporter = false, clusterpb.PeerAddress{}
	for _, replica := range c.replicas.Replicas {
		report := replica.Report
		if !replica.IsLive {
			continue
		}
		if len(report.Members) > 0 && report.CatalogIndex > c.membersIndex {
			c.members, c.membersIndex = clusterpb.NewGroupAddress(c.source.Group, report.Members).ListAddresses(), report.CatalogIndex
		}
		record := report.Partition
		switch {
		case !catalog.IsOwned(record) || record.StoreId != c.source.StoreId || record.Epoch != c.source.Epoch ||
			report.RestoreCount != c.source.RestoreCount:
			c.isOwnerInDoubt = true
		case report.State == nil || report.IsDisputed:
		case report.LeaderNodeId == replica.NodeID:
			exporters, c.session.LowPriorityExporter = append(exporters, replica.Address), replica.Address
		default:
			exporters = slices.Insert(exporters, 0, replica.Address)
		}
	}
	return exporters
}

// acceptStoredItems adds the items whose files are stored, by the rules with which a store applies them. It stops at the
// first complete version, because a later batch need not end at one.
func (c *rangeCopy) acceptStoredItems() {
	for _, item := range c.session.Items {
		switch {
		case item.Phase != transfer.Staging || len(c.session.ListDownloaders(item)) > 0 || c.isComplete():
		case !item.IsHeldBy(receiverAddress):
			c.session.Abandon(item)
		case item.IsChunk() || item == c.session.GetNextChanges():
			item.Phase = transfer.Done
			accepted, next := storemachine.PlanTransfer(c.state, item.Transfer)
			if accepted.Changes != nil && storemachine.ApplyChanges(next, accepted.Changes, nil, nil) == nil || len(accepted.Chunks) > 0 {
				c.state = next
				c.onAccept(item)
			}
		}
	}
}

// describeWait says what the copy is waiting for.
func (c *rangeCopy) describeWait() string {
	switch {
	case c.replicas.GetNewestReport() == nil:
		return "waiting for a replica with a usable copy"
	case c.state.Move.GetExporterSummary().GetProvisionalIndex() != 0 && c.isCovered():
		return "waiting for the digest of a split"
	case c.isCovered():
		return "copying changes"
	}
	return ""
}
