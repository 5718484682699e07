package catalog

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A control group that is restored or rebuilt has forgotten its later commands and IDs, so each such start has an ID.
//
//   - Once a catalog has adopted a start, it applies no command of another one. An inventory that shows the adoption
//     therefore has the effect of every command that an earlier start will ever have applied.
//   - A group without a leader can adopt nothing, and reports from its logs. A command that starts an operation therefore
//     also names the latest term that its sender knows, which precedes that of the group's next leader.
//   - Each operation names the start that has allocated its ID, so an inventory also exposes an ID that was used twice.
//
// Start IDs are only compared for equality, so no clock orders them. See journal/control-starts.md. Rebuilds are ordered: a
// catalog that has adopted one never obeys a control group from before it. See journal/control-rebuild.md.

// GetControlRebuildID returns the latest rebuild of the control group that the group has adopted, or 0.
func (c *Catalog) GetControlRebuildID() uint64 { return c.state.ControlRebuildId }

// checkSender returns a retryable refusal for a command that can be from an earlier start of the control group.
func (c *Catalog) checkSender(command *clusterpb.Command) error {
	if maxTerm := command.GetMaxTerm(); maxTerm != 0 && maxTerm < c.GetLastTerm() {
		return newStaleCommandRefusal("the command has max_term %d, and the group is in term %d", maxTerm, c.GetLastTerm())
	}
	senderStartID, adoptedID := command.GetControlStartId(), c.state.ControlStartId
	if senderStartID != 0 && adoptedID != 0 && senderStartID != adoptedID {
		return newStaleCommandRefusal("the command is from start %x of the control group, and the group has adopted start %x",
			senderStartID, adoptedID)
	}
	if senderStartID == 0 && c.state.ControlRebuildId != 0 && isControlCommand(command) {
		return newStaleCommandRefusal("the command names no start of the control group, which has been rebuilt")
	}
	return nil
}

// isControlCommand reports whether only the control group sends command, and does so without its start at cluster version 4.
func isControlCommand(command *clusterpb.Command) bool {
	switch command.GetKind().(type) {
	case *clusterpb.Command_CreatePartition, *clusterpb.Command_DropPartition, *clusterpb.Command_PutMove,
		*clusterpb.Command_RevokeIncoming, *clusterpb.Command_ApplyDirectoryOwnership, *clusterpb.Command_QuarantinePartition,
		*clusterpb.Command_ForgetNames, *clusterpb.Command_UpdateRegistry:
		return true
	}
	return false
}

func newStaleCommandRefusal(format string, arguments ...any) error {
	return &messagepb.RefusalError{
		Refusal: &messagepb.Refusal{Reason: messagepb.Refusal_REASON_UNAVAILABLE, StaleCommand: true},
		Message: fmt.Sprintf(format, arguments...),
	}
}

func (c *Catalog) adoptControlStart(command *clusterpb.AdoptControlStart) error {
	switch adoptedID := c.state.ControlStartId; {
	case command.GetStartId() == 0:
		return messagepb.NewInvalid("start_id is 0")
	case command.RebuildId < c.state.ControlRebuildId:
		return newStaleCommandRefusal("rebuild_id is %x, and the group has adopted rebuild %x", command.RebuildId, c.state.ControlRebuildId)
	case adoptedID != command.PreviousStartId && adoptedID != command.StartId:
		return newStaleCommandRefusal("previous_start_id is %x, and the group has adopted start %x", command.PreviousStartId, adoptedID)
	}
	c.state.ControlStartId, c.state.ControlRebuildId = command.StartId, command.RebuildId
	return nil
}

// recordOrigin takes an accepted command. It replaces latest_origin, which inventories share, and never modifies it.
func (c *Catalog) recordOrigin(command *clusterpb.Command) {
	if id, startID := getOrigin(command); startID != 0 && id > c.state.LatestOrigin.GetOperationId() {
		c.state.LatestOrigin = &messagepb.OperationOrigin{OperationId: id, StartId: startID}
	}
}

// getOrigin returns a startID of 0 unless command names the origin of its operation.
func getOrigin(command *clusterpb.Command) (operationID, startID uint64) {
	switch kind := command.GetKind().(type) {
	case *clusterpb.Command_CreatePartition:
		return kind.CreatePartition.GetId(), kind.CreatePartition.GetOriginStartId()
	case *clusterpb.Command_DropPartition:
		return kind.DropPartition.GetId(), kind.DropPartition.GetOriginStartId()
	case *clusterpb.Command_SplitPartition:
		return kind.SplitPartition.GetId(), kind.SplitPartition.GetOriginStartId()
	case *clusterpb.Command_MergePartitions:
		return kind.MergePartitions.GetId(), kind.MergePartitions.GetOriginStartId()
	case *clusterpb.Command_PutMove:
		return kind.PutMove.GetId(), kind.PutMove.GetOriginStartId()
	case *clusterpb.Command_AbortMove:
		return kind.AbortMove.GetSpec().GetId(), kind.AbortMove.GetSpec().GetOriginStartId()
	case *clusterpb.Command_BeginIncoming:
		return kind.BeginIncoming.GetMoveId(), kind.BeginIncoming.GetOriginStartId()
	}
	return 0, 0
}

// namesControlStart reports whether command sets a field that cluster version 4 lacks.
func namesControlStart(command *clusterpb.Command) bool {
	_, originStartID := getOrigin(command)
	return originStartID != 0 || command.GetControlStartId() != 0 || command.GetMaxTerm() != 0
}
