package catalog

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// revokeIncoming succeeds only if the move was never prepared here, and ensures that it never will be. Its
// source therefore cannot commit it. The store stays until the source's abort arrives, because the source
// may have lost its own.
func (c *Catalog) revokeIncoming(command *clusterpb.RevokeIncoming) error {
	name, id := command.GetPartition(), command.GetMoveId()
	if incoming := c.state.Partitions[name].GetIncoming(); incoming.GetId() == id &&
		incoming.GetPreparedAttempt() != 0 {
		return messagepb.NewInvalid("move %d is prepared, so only its source can end it", id)
	}
	if record := c.getIncoming(name, id); record != nil {
		record.Incoming.IsRevoked, record.Incoming.ReservedBytes = true, 0
	}
	c.raiseHighestID(name, id)
	return nil
}

// checkNotRevoked returns the refusal for a command that would continue or restart a revoked move.
func (c *Catalog) checkNotRevoked(name string, id uint64) error {
	if c.getIncoming(name, id).GetIncoming().GetIsRevoked() {
		return messagepb.NewInvalid("move %d was cancelled while its source was unavailable", id)
	}
	return nil
}
