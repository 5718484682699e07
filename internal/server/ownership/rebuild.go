package ownership

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A rebuild of the control group begins with records that have groups, but no entry and no move. They count as old, so
// they free nothing, and the other rules complete forced recoveries and resolve conflicts. Once every group has adopted
// the rebuild, no operation can start. The moves that remain only advance, so two equal surveys show one moment of the
// whole cluster, from which the records are made. See journal/control-rebuild.md.

// RebuiltRecords replace all entries and moves, and the records of Groups. That ends the rebuild.
type RebuiltRecords struct {
	Entries map[string]*clusterpb.DirectoryEntry
	Moves   map[uint64]*clusterpb.MoveRecord
	Groups  map[uint64]*clusterpb.GroupRecord
	Origins Origins
	// Report has the new value of Records.LastID.
	Report *messagepb.ControlRebuildReport
}

// NewRebuildID returns the ID of a rebuild that follows the one with previousID, which may be 0. The time orders two
// rebuilds that have not heard of each other.
func NewRebuildID(previousID uint64, unixSeconds int64) uint64 {
	return (CountRebuilds(previousID)+1)<<32 | uint64(uint32(unixSeconds))
}

// CountRebuilds returns the number of rebuilds through the one with id.
func CountRebuilds(id uint64) uint64 { return id >> 32 }

// ResetGroupRecord returns record at the start of a rebuild: any operation that its group reports is unknown.
func ResetGroupRecord(record *clusterpb.GroupRecord) *clusterpb.GroupRecord {
	reset := proto.CloneOf(record)
	reset.LastId, reset.UnknownOperationId, reset.ReportedStartId, reset.HasCheckedEntries = new(uint64), 0, 0, true
	return reset
}

// rebuildRecords requires that no claims conflict, and that no group awaits the directory.
func (d *decision) rebuildRecords() Actions {
	first, second := d.readSurvey(0), d.readSurvey(1)
	if len(second) == 0 || len(d.ListUnreadyGroups(first))+len(d.ListUnreadyGroups(second)) > 0 || !first.HasSameOwnership(second) {
		return Actions{}
	}
	plan := newRebuildPlan(d.Records, second, d.UnixMs)
	if len(plan.quarantines) > 0 {
		_ = d.proposeAll(plan.quarantines...) // The next round shows their effect, or repeats them.
		return Actions{}
	}
	plan.Report.CompletedUnixMs = max(d.UnixMs, 1)
	return Actions{Rebuilt: &plan.RebuiltRecords}
}

// ListUnreadyGroups returns, in order, the groups that keep the rebuild in progress from using survey.
func (r *Records) ListUnreadyGroups(survey Survey) []uint64 {
	return slices.DeleteFunc(slices.Clone(r.Groups.ListGroupIDs()), func(id uint64) bool {
		group, inventory := r.Groups.GetGroup(id), survey[id]
		if inventory == nil {
			return group.Record.IsDeclaredLost
		}
		return inventory.Catalog != nil && inventory.ControlStartID == r.Start.GetID() && inventory.IsChecked &&
			inventory.History == group.History && !inventory.IsRecovering && len(inventory.SuspendedNames) == 0
	})
}

// HasSameOwnership reports whether the same groups have answered both surveys with their catalogs, and no copy or move of
// any has changed its state in between.
func (s Survey) HasSameOwnership(other Survey) bool {
	return maps.EqualFunc(s, other, func(a, b *Inventory) bool {
		return a.Catalog != nil && b.Catalog != nil && slices.EqualFunc(a.Claims, b.Claims, Claim.equals) &&
			maps.Equal(a.IncomingMoveIDs, b.IncomingMoveIDs) && slices.Equal(a.OutgoingMoveIDs, b.OutgoingMoveIDs) &&
			!slices.ContainsFunc(a.OutgoingMoveIDs, func(id uint64) bool {
				before, after := a.Catalog.GetMove(id), b.Catalog.GetMove(id)
				return before.GetDecision() != after.GetDecision() || before.GetDelivered() != after.GetDelivered()
			})
	})
}

// PreviewRebuild returns what a rebuild would find in survey, whose inventories must have their catalogs.
func PreviewRebuild(records *Records, survey Survey) *messagepb.ControlRebuildReport {
	return newRebuildPlan(records, survey, 0).Report
}

func newIncomingQuarantine(incoming Claim) Proposal {
	quarantine := newQuarantine(incoming)
	quarantine.Command.GetQuarantinePartition().IsIncoming = true
	return quarantine
}

// isMissedByRebuild reports whether an incoming copy belongs to an operation from before the rebuild that the records lack.
// Delayed commands of a lost source can create one after the surveys. The absence of its entry then proves no drop.
func (r *Records) isMissedByRebuild(incoming Claim) bool {
	report := r.Rebuild.GetReport()
	isEndedRestore := func(finding *messagepb.ControlRebuildReport_Finding) bool {
		return finding.Kind == messagepb.ControlRebuildReport_Finding_KIND_ENDED_RESTORE &&
			finding.Group == incoming.GroupID && finding.Name == incoming.Name
	}
	return max(incoming.OperationID, r.Entries[incoming.Name].GetOperationId()) <= report.GetLastId() &&
		r.Moves[incoming.OperationID] == nil && !slices.ContainsFunc(report.GetFindings(), isEndedRestore)
}

// FindOperationOfReplacedControl returns the highest operation ID in status if its group has been rebuilt empty, and has since
// obeyed a control group that the rebuild has replaced; otherwise 0. Such an ID can equal an adopted one, whose origin is forgotten.
func (r *Records) FindOperationOfReplacedControl(status *messagepb.GroupStatus) uint64 {
	inventory, recorded := status.GetInventory(), r.Groups.GetGroup(status.GetId()).History
	if inventory.GetControlRebuildId() >= r.Rebuild.GetId() || inventory.GetControlStartId() == 0 ||
		status.Incarnation == recorded.Incarnation || status.AcceptedRestoreCount != 0 {
		return 0
	}
	return inventory.HighestOperationId
}
