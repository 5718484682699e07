package ownership

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// ListMovedRanges returns, in key order, the present ranges that have a key which move has carried.
func (r *Records) ListMovedRanges(move *messagepb.Move) []*clusterpb.DirectoryEntry {
	return slices.DeleteFunc(r.ListOverlappingRanges(messagepb.ResolvePartitionName(move.Partition, move.Bounds), move.Bounds),
		func(entry *clusterpb.DirectoryEntry) bool { return GetCreationID(entry) > move.Id })
}

// compareKeptCopy sets Findings.IsKeptCopyNewer, unless a destination that was restored does not answer. The move's name is
// only that of its lowest keys, so each range that the destination has of them counts.
func (d *decision) compareKeptCopy() {
	move := d.move.Move
	if !d.hasDestinationRecovered() {
		d.findings.IsKeptCopyNewer = new(false)
		return
	}
	if !d.Groups.GetGroup(move.DestinationGroup).IsAnswering {
		return
	}
	for _, part := range d.ListMovedRanges(move) {
		if part.Group != move.DestinationGroup {
			continue
		}
		held := d.readNamedReport(ReadDestination, part.Name)
		if held == nil {
			return
		}
		// The ID of a split that the group has repeated is later than the move's, although its records are not.
		if catalog.IsOwned(held.Partition) && max(held.Partition.Incoming.GetId(), held.OriginMoveID) < move.Id {
			d.findings.IsKeptCopyNewer = new(true)
			return
		}
	}
	d.findings.IsKeptCopyNewer = new(false)
}
