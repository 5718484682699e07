package ownership

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// The control group exchanges commands and reports with a data group only within one start:
//
//   - A report confirms the records only if it shows that the group has adopted the present start, and that its latest
//     operation has the origin that the records know.
//   - A group receives no command that decides about a partition before its report.
//
// See journal/control-starts.md.

// maxOriginCount bounds Origins at about 20 KiB.
const maxOriginCount = 1024

// Origins is clusterpb.OperationOrigins.first_operations. It is immutable.
type Origins []*messagepb.OperationOrigin

// getStartID returns the start that has allocated operationID. isAllocated is false if no start is recorded for it, as
// before cluster version 5. Otherwise a startID of 0 is forgotten.
func (o Origins) getStartID(operationID uint64) (startID uint64, isAllocated bool) {
	count := sort.Search(len(o), func(index int) bool { return o[index].OperationId > operationID })
	if count == 0 {
		return 0, false
	}
	return o[count-1].StartId, true
}

// FindForeignOperation returns the ID of reported, which may be nil, if another history of the control group has
// allocated it, and otherwise 0. Such an operation proves that the records are old.
func (o Origins) FindForeignOperation(reported *messagepb.OperationOrigin) uint64 {
	if startID, isAllocated := o.getStartID(reported.GetOperationId()); isAllocated && (startID == 0 || startID == reported.StartId) {
		return 0
	}
	return reported.GetOperationId()
}

// ControlStart is the control group since its formation, its rebuild, or its latest start from disks that can be old.
// An election does not change it.
type ControlStart struct {
	// UnprovenStartID is not 0 after a rebuild. RebuildID is ControlRebuild.id, or 0.
	Incarnation, UnprovenStartID, RebuildID uint64
	ClusterVersion                          uint32
	Origins                                 Origins
}

// GetID is never 0.
func (s ControlStart) GetID() uint64 { return max(s.Incarnation+s.UnprovenStartID+s.RebuildID, 1) }

// IsReplaced reports whether the group of inventory has adopted a later rebuild, and so never obeys this control group again.
func (s ControlStart) IsReplaced(inventory *messagepb.GroupInventory) bool {
	return inventory.GetControlRebuildId() > s.RebuildID
}

// ExtendOrigins returns the Origins that must be stored with the allocation of operationID, or nil if they stay the same.
func (s ControlStart) ExtendOrigins(operationID uint64) Origins {
	if startID, _ := s.Origins.getStartID(operationID); startID == s.GetID() || s.ClusterVersion < clusterpb.ClusterVersion5 {
		return nil
	}
	extended := slices.Concat(s.Origins, Origins{{OperationId: operationID, StartId: s.GetID()}})
	if len(extended) > maxOriginCount {
		extended = slices.Replace(extended, 0, 2, &messagepb.OperationOrigin{OperationId: extended[0].OperationId})
	}
	return extended
}

// NewAdoption returns the command that the group of status must apply before its report counts, or nil. A group that has
// adopted no start needs none from a control group that has never been restored or rebooted.
func (s ControlStart) NewAdoption(status *messagepb.GroupStatus) *clusterpb.Command {
	adoptedID := status.Inventory.GetControlStartId()
	if status.Inventory == nil || max(s.ClusterVersion, status.GetActiveVersion()) < clusterpb.ClusterVersion5 ||
		adoptedID == s.GetID() || adoptedID == 0 && s.UnprovenStartID == 0 {
		return nil
	}
	return &clusterpb.Command{Kind: &clusterpb.Command_AdoptControlStart{
		AdoptControlStart: &clusterpb.AdoptControlStart{StartId: s.GetID(), PreviousStartId: adoptedID, RebuildId: s.RebuildID},
	}}
}

// AuthorizeCommand returns a retryable refusal if the group of record has yet to report. Otherwise it adds the start and
// the origin to command.
func (s ControlStart) AuthorizeCommand(record *clusterpb.GroupRecord, command *clusterpb.Command) error {
	if !HasReported(record, s.UnprovenStartID) {
		return messagepb.NewUnavailable("group %d has not confirmed the control group's records", record.Id)
	}
	// creation_id needs cluster version 6, and an origin.
	if spec := cmp.Or(command.GetPutMove(), command.GetAbortMove().GetSpec()); spec != nil {
		if startID, _ := s.Origins.getStartID(spec.Id); startID == 0 || s.ClusterVersion < clusterpb.ClusterVersion6 {
			spec.CreationId = 0
		}
	}
	if s.ClusterVersion < clusterpb.ClusterVersion5 {
		return nil
	}
	command.ControlStartId = s.GetID()
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_CreatePartition:
		kind.CreatePartition.OriginStartId, _ = s.Origins.getStartID(kind.CreatePartition.Id)
	case *clusterpb.Command_DropPartition:
		kind.DropPartition.OriginStartId, _ = s.Origins.getStartID(kind.DropPartition.Id)
	case *clusterpb.Command_SplitPartition:
		kind.SplitPartition.OriginStartId, _ = s.Origins.getStartID(kind.SplitPartition.Id)
	case *clusterpb.Command_MergePartitions:
		kind.MergePartitions.OriginStartId, _ = s.Origins.getStartID(kind.MergePartitions.Id)
	case *clusterpb.Command_BeginIncoming:
		kind.BeginIncoming.OriginStartId, _ = s.Origins.getStartID(kind.BeginIncoming.MoveId)
	case *clusterpb.Command_PutMove:
		kind.PutMove.OriginStartId, _ = s.Origins.getStartID(kind.PutMove.Id)
	case *clusterpb.Command_AbortMove:
		kind.AbortMove.Spec.OriginStartId, _ = s.Origins.getStartID(kind.AbortMove.Spec.Id)
	}
	return nil
}

// ListStartedMoves returns the IDs of the moves from or to the group of inventory. Restored records can have one as queued.
func ListStartedMoves(inventory *messagepb.GroupInventory) []uint64 {
	return slices.Concat(inventory.GetOutgoingMoveIds(), slices.Sorted(maps.Values(inventory.GetIncomingMoveIds())))
}
