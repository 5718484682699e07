package ownership

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	// The IDs continue at a multiple of rebuiltIDStep, at least half a step above the highest reported one. The gap covers
	// the queued moves, the unfinished creations and drops, and the latest operations of lost groups.
	rebuiltIDStep = 100_000
	// maxFindingCount bounds the report, which is stored, at about 2.5 MB.
	maxFindingCount = 1000

	revokedCopyReason = "the destination had revoked the move before the control group was rebuilt"
	supersededReason  = "another group served the partition when the control group was rebuilt"
)

// unknownHistory matches no group's. An adopted move then witnesses no log index, and its destination must repeat a revocation.
var unknownHistory = History{Incarnation: math.MaxUint64}

// rebuildPlan makes the records from one moment of the groups' catalogs.
type rebuildPlan struct {
	RebuiltRecords
	// quarantines has a command for each incoming copy that the records would not protect.
	quarantines []Proposal

	records *Records
	survey  Survey
	// foundMoves has every move that a source has a record of, by ID.
	foundMoves map[uint64]foundMove
	// owners has the candidate behind each entry, by name.
	owners map[string]candidate
	lastID uint64
}

// foundMove is a source's record of a move, and what its destination shows.
type foundMove struct {
	*clusterpb.OutgoingMove
	sourceID uint64
	// isDestinationKnown is whether the destination has answered, and held is then its record of the name, or nil.
	isDestinationKnown bool
	held               *clusterpb.PartitionRecord
}

func (m foundMove) isRevoked() bool {
	return m.held.GetRevokedMoveId() == m.Spec.Id || m.isIncoming() && m.held.Incoming.IsRevoked
}

func (m foundMove) isIncoming() bool {
	return m.held.GetState() == catalog.Incoming && m.held.Incoming.Id == m.Spec.Id
}

// hasArrived reports whether the destination has activated the move, or has applied a later operation on its name.
func (m foundMove) hasArrived() bool {
	if m.held.GetIncoming().GetId() == m.Spec.Id {
		return m.held.State != catalog.Incoming && m.held.Incoming.PreparedAttempt != 0
	}
	return m.held.GetHighestId() > m.Spec.Id && !m.isRevoked() && !catalog.IsOwnedSinceBefore(m.held, m.Spec.Id)
}

// isOpen reports whether the source can still come to serve the partition, or does so.
func (m foundMove) isOpen() bool {
	return m.Decision == catalog.Undecided || m.Decision == catalog.Committed && !m.Delivered && !m.hasArrived()
}

func newRebuildPlan(records *Records, survey Survey, unixMs int64) *rebuildPlan {
	p := &rebuildPlan{records: records, survey: survey, foundMoves: map[uint64]foundMove{}, lastID: records.LastID}
	p.RebuiltRecords = RebuiltRecords{
		Entries: map[string]*clusterpb.DirectoryEntry{}, Moves: map[uint64]*clusterpb.MoveRecord{}, Groups: map[uint64]*clusterpb.GroupRecord{},
		// The origin of every adopted ID is forgotten.
		Origins: Origins{{OperationId: 1}}, Report: &messagepb.ControlRebuildReport{},
	}
	for _, id := range records.Groups.ListGroupIDs() {
		p.Groups[id] = ResetGroupRecord(records.Groups.GetGroup(id).Record)
	}
	p.findMoves()
	p.adoptRanges()
	for _, id := range slices.Sorted(maps.Keys(p.foundMoves)) {
		p.adoptMove(p.foundMoves[id], unixMs)
	}
	p.Report.LastId = max((p.lastID+rebuiltIDStep*3/2)/rebuiltIDStep, CountRebuilds(records.Start.RebuildID)) * rebuiltIDStep
	for _, id := range slices.Sorted(maps.Keys(p.Groups)) {
		p.adoptGroup(p.Groups[id])
	}
	return p
}

func (p *rebuildPlan) findMoves() {
	for _, sourceID := range slices.Sorted(maps.Keys(p.survey)) {
		source := p.survey[sourceID]
		p.lastID = max(p.lastID, source.HighestOperationID)
		for _, id := range source.OutgoingMoveIDs {
			move := foundMove{OutgoingMove: source.Catalog.GetMove(id), sourceID: sourceID}
			if destination := p.survey[move.Spec.Destination.GetId()]; destination != nil {
				move.isDestinationKnown, move.held = true, destination.Catalog.GetPartition(move.Spec.Partition)
			}
			// Restored records of cluster version 4 can have used an ID twice.
			if other, isFound := p.foundMoves[id]; !isFound || other.Finished {
				p.foundMoves[id] = move
			}
			if address := move.Spec.Destination; !move.Finished && p.Groups[address.GetId()] == nil {
				// A restored source can name a group that has been removed since.
				p.Groups[address.GetId()] = ResetGroupRecord(&clusterpb.GroupRecord{
					Id: address.GetId(), Nodes: address.GetNodes(), RegisteredNodes: address.GetNodes(), IsDeclaredLost: true,
				})
			}
		}
	}
}

// adoptMove requires the entries.
func (p *rebuildPlan) adoptMove(found foundMove, unixMs int64) {
	spec, size := found.Spec, found.Summary.GetLogicalBytes()
	progress := &messagepb.MoveProgress{State: stateRunning, TotalBytes: size, CopiedBytes: size}
	record := &clusterpb.MoveRecord{
		Move: &messagepb.Move{
			Id: spec.Id, Partition: spec.Partition, SourceGroup: found.sourceID, DestinationGroup: spec.Destination.GetId(),
			Options: cmp.Or(spec.Options, &messagepb.MoveOptions{}), ReversesMoveId: spec.ReversesMoveId, Bounds: getBounds(found.Range),
			Progress: progress, CreatedUnixMs: unixMs, StartedUnixMs: unixMs,
		},
		// The next revision brings the source the destination's present nodes.
		Revision: spec.Revision + 1, SourceHistory: unknownHistory.Encode(), DestinationHistory: unknownHistory.Encode(),
	}
	entry := p.Entries[spec.Partition]
	switch {
	case found.isOpen() && p.owners[spec.Partition].openMoveID == spec.Id:
		if record.IsRevocationStarted = found.isRevoked(); record.IsRevocationStarted {
			record.AbortReason = revokedCopyReason
		} else if found.Decision == catalog.Committed && found.isDestinationKnown &&
			(!found.isIncoming() || found.held.Incoming.PreparedAttempt < max(found.Attempt, 1)) {
			record.AbortReason = lostCopyReason
		}
		p.Report.OpenMoveIds = append(p.Report.OpenMoveIds, spec.Id)
	case found.isOpen() || found.Decision == catalog.Aborted:
		progress.CopiedBytesUnknown = true
		MarkAborted(record, cmp.Or(found.AbortReason, supersededReason), unixMs)
	default:
		endedUnixMs := cmp.Or(found.FrozenUnixMs, unixMs)
		record.Move.CreatedUnixMs, record.Move.StartedUnixMs, record.Move.EndedUnixMs = endedUnixMs, endedUnixMs, endedUnixMs
		progress.State, progress.CutoverMs = stateCompleted, found.CutoverMs
		progress.SourceDigest, progress.DestinationDigest = found.Summary.FormatDigest(), found.DestinationSummary.FormatDigest()
		// A tracker would release the kept copy of a partition that only seems to have been dropped.
		progress.SourceRetained = !found.Finished && (found.hasArrived() || !IsDroppedSince(entry, record.Move) || p.hasOlderPartAtDestination(record.Move))
		if progress.SourceRetained {
			p.Report.KeptCopyCount++
		}
		if entry.GetGroup() == record.Move.DestinationGroup && !IsDroppedSince(entry, record.Move) {
			entry.CompletedMoveId = max(entry.CompletedMoveId, spec.Id)
		}
	}
	p.Moves[spec.Id] = record
}

// hasOlderPartAtDestination reports whether the destination of move serves one of its keys from an earlier store of the same
// partition. After a restore to before a split, that range has another name than move.
func (p *rebuildPlan) hasOlderPartAtDestination(move *messagepb.Move) bool {
	moved := Claim{Partition: messagepb.ResolvePartitionName(move.Partition, move.Bounds), Bounds: toKeyRange(move.Bounds)}
	destination := p.survey[move.DestinationGroup]
	return destination != nil && slices.ContainsFunc(destination.Claims, func(claim Claim) bool {
		// The OperationID of a split that the group has repeated is later than the move, although its records are not.
		entry := p.Entries[claim.Name]
		return cmp.Or(claim.CreationID, claim.OperationID) < move.Id && claim.overlaps(moved) &&
			entry.GetGroup() == move.DestinationGroup && entry.CompletedMoveId < move.Id
	})
}

// adoptGroup completes record, and requires the entries and the moves. A lost group keeps a last_id of 0, so the records
// count as old if it returns with any operation.
func (p *rebuildPlan) adoptGroup(record *clusterpb.GroupRecord) {
	inventory, reported := p.survey[record.Id], &messagepb.ControlRebuildReport_Group{Id: record.Id}
	p.Report.Groups = append(p.Report.Groups, reported)
	if inventory == nil {
		if reported.State = messagepb.ControlRebuildReport_Group_STATE_AWAITED; record.IsDeclaredLost {
			reported.State = messagepb.ControlRebuildReport_Group_STATE_LOST
		}
		return
	}
	reported.RangeCount, reported.ClusterVersion = uint64(len(inventory.Claims)), inventory.ClusterVersion
	record.LastId, record.ReportedStartId, record.IsDeclaredLost = new(p.Report.LastId), p.records.Start.UnprovenStartID, false
	for _, name := range inventory.Catalog.ListPartitions(catalog.Incoming) {
		held := inventory.Catalog.GetPartition(name)
		claim := Claim{GroupID: record.Id, Name: name, OperationID: held.Incoming.Id}
		kind := messagepb.ControlRebuildReport_Finding_KIND_QUARANTINED_COPY
		switch {
		case held.Incoming.IsQuarantined:
		case catalog.IsRestoring(held) && held.Incoming.PreparedAttempt == 0:
			kind = messagepb.ControlRebuildReport_Finding_KIND_ENDED_RESTORE // Its client still has the files.
		case p.isAdoptedCopy(claim):
			continue
		default:
			quarantine := newIncomingQuarantine(claim)
			quarantine.ExpectedHistory = inventory.History.Encode()
			p.quarantines = append(p.quarantines, quarantine)
		}
		p.addFinding(kind, record.Id, name, getBounds(inventory.Catalog.GetStore(held.StoreId).GetRange()))
	}
}

// isAdoptedCopy reports whether the incoming copy belongs to a move that its source will end, or that its entry rests on.
// Any other one can be the only copy of its keys, or be activated beside their owner.
func (p *rebuildPlan) isAdoptedCopy(incoming Claim) bool {
	id, owner := incoming.OperationID, p.owners[incoming.Name]
	move, isFound := p.foundMoves[id]
	return isFound && move.Spec.Partition == incoming.Name && move.Spec.Destination.GetId() == incoming.GroupID &&
		(move.Decision == catalog.Aborted && !move.Delivered || owner.openMoveID == id || owner.isMissing && owner.OperationID == id)
}

func (p *rebuildPlan) addFinding(kind messagepb.ControlRebuildReport_Finding_Kind, groupID uint64, name string, bounds *messagepb.RangeBounds) {
	if p.Report.FindingCount++; p.Report.FindingCount <= maxFindingCount {
		finding := &messagepb.ControlRebuildReport_Finding{Kind: kind, Group: groupID, Name: name, Bounds: proto.CloneOf(bounds)}
		p.Report.Findings = append(p.Report.Findings, finding)
	}
}

// getBounds returns nil for all keys. descriptor may be nil.
func getBounds(descriptor *clusterpb.RangeDescriptor) *messagepb.RangeBounds {
	if descriptor.GetBounds().IsFull() {
		return nil
	}
	return descriptor.Bounds
}
