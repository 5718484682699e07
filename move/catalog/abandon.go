package catalog

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// NewAbandonCommand returns the next command that gives store id up, or nil if this group may not decide that.
// It may for an incoming move that is not prepared, which then ends with failure, and for a kept copy that a
// reverse move has changed, once its destination has read the partition back: another group owns their data.
func (c *Catalog) NewAbandonCommand(id uint64, failure string) *clusterpb.Command {
	name := c.state.Stores[id].GetPartition()
	record, keeper := c.state.Partitions[name], c.findRetainingMove(id)
	switch isInUse := record.GetStoreId() == id; {
	case isInUse && record.GetState() == Incoming && record.Incoming.PreparedAttempt == 0:
		discard := &clusterpb.DiscardIncoming{MoveId: record.Incoming.Id, Partition: name, Failure: failure}
		return &clusterpb.Command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard}}
	case !isInUse && keeper.GetHasReverseCheckpoint() && keeper.IsReadBack:
		release := &clusterpb.ReleaseSource{MoveId: keeper.Spec.Id}
		return &clusterpb.Command{Kind: &clusterpb.Command_ReleaseSource{ReleaseSource: release}}
	default:
		return nil
	}
}
