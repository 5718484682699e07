package ownership

import (
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// reconcileKeptCopy records that the source of a completed move has released or lost its copy, if outgoing shows that.
func (d *decision) reconcileKeptCopy(outgoing *clusterpb.OutgoingMove) Actions {
	if outgoing != nil && !outgoing.Finished {
		d.releaseForgottenCopy(outgoing)
		d.compareKeptCopy()
		return Actions{}
	}
	// The source forgets the partition's latest move only in a rebuild or a restore, and then its redirect too.
	if entry := d.Entries[d.move.Move.Partition]; outgoing == nil && entry.GetCompletedMoveId() == d.move.Move.Id {
		source := d.readReport(ReadSource)
		if source == nil || catalog.IsOwned(source.Partition) || catalog.IsAwaitingActivation(source.Partition) ||
			isRedirectOfMove(source.Partition, d.move.Move, entry) {
			return Actions{}
		}
	}
	return editMove(d.move, func(edited *clusterpb.MoveRecord) { edited.Move.Progress.SourceRetained = false })
}

// isRedirectOfMove reports whether record still has the redirect that move, the latest of entry, has left. Each split since
// has raised the epoch of entry.
func isRedirectOfMove(record *clusterpb.PartitionRecord, move *messagepb.Move, entry *clusterpb.DirectoryEntry) bool {
	epoch := catalog.GetRedirectEpoch(record)
	return epoch == entry.Epoch ||
		epoch != 0 && epoch < entry.Epoch && record.HighestId >= move.Id && !proto.Equal(entry.Bounds, move.Bounds)
}

// releaseForgottenCopy releases the kept copy of outgoing if its partition has since been dropped, or each of its keys is served
// from a later copy. The source decides that by itself only if the destination proves that it has forgotten nothing.
func (d *decision) releaseForgottenCopy(outgoing *clusterpb.OutgoingMove) {
	move, group := d.move.Move, d.Groups.GetGroup(d.move.Move.DestinationGroup)
	hasLeft := d.isCopyObsolete(move.DestinationGroup, move.Partition, move.Id) || d.Entries[move.Partition].GetCompletedMoveId() > move.Id
	if !hasLeft || !group.IsAnswering {
		return
	}
	destination := d.readReport(ReadDestinationReplica)
	if destination == nil || catalog.AccountsForAllKeys(destination.Partition, destination.DerivedStoreCount, outgoing) {
		return
	}
	isSuperseded := catalog.IsMoveSuperseded(destination.Partition, move.Id)
	if !isSuperseded && (destination.Partition.GetHighestId() > move.Id || destination.Partition.GetIncoming().GetId() == move.Id) {
		return
	}
	if !d.IsPartitionDroppedSince(move) {
		// A split can have left a part at the destination, which has then lost it or serves an older copy.
		canHaveOlderPart := !isSuperseded || !group.History.Matches(d.move.DestinationHistory)
		for _, part := range d.ListOverlappingRanges(messagepb.ResolvePartitionName(move.Partition, move.Bounds), move.Bounds) {
			if canHaveOlderPart && part.Group == move.DestinationGroup && part.CompletedMoveId <= move.Id {
				return
			}
		}
		if d.readReport(ReadOwner) == nil {
			return // The kept copy can be the only one.
		}
	}
	_ = d.proposeAll(newProposal(move.SourceGroup, "release", "", NewReleaseCommand(move.Id))) // The next round repeats it.
}
