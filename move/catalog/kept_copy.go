package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A kept copy is the store that a completed move has left at its source. A reverse move applies the later
// changes to that store in place, so the two moves share it until one of them ends. If the reverse move
// ends without an activation, the store remains the kept copy, and the next reverse move continues from
// its checkpoint. See journal/kept-copy.md.

// isRetainingSource reports whether move has completed and its store still exists here.
func isRetainingSource(move *clusterpb.OutgoingMove) bool {
	return move.GetDecision() == Committed && move.Delivered && !move.Finished
}

// findRetainingMove returns the completed move whose kept copy is store id, or nil.
func (c *Catalog) findRetainingMove(id uint64) *clusterpb.OutgoingMove {
	for _, move := range c.state.Moves {
		if isRetainingSource(move) && move.StoreId == id {
			return move
		}
	}
	return nil
}

// endRetention makes store id cease to be a kept copy, if it is one.
func (c *Catalog) endRetention(id uint64) {
	if move := c.findRetainingMove(id); move != nil {
		move.Finished = true
	}
}

// selectIfUnused returns id if neither its partition nor a completed move uses that store, and otherwise 0.
func (c *Catalog) selectIfUnused(id uint64) uint64 {
	if c.state.Partitions[c.state.Stores[id].GetPartition()].GetStoreId() == id || c.findRetainingMove(id) != nil {
		return 0
	}
	return id
}

// beginReverseMove makes the kept copy of the reversed move the store of the move that command begins.
func (c *Catalog) beginReverseMove(command *clusterpb.BeginIncoming) (Effect, error) {
	reversed := c.state.Moves[command.ReversesMoveId]
	if !isRetainingSource(reversed) || reversed.Spec.Partition != command.Partition {
		return Effect{}, messagepb.NewInvalid("the source of move %d no longer holds its copy", command.ReversesMoveId)
	}
	if !proto.Equal(c.state.Stores[reversed.StoreId].Range.GetBounds(), command.Range.GetBounds()) {
		return Effect{}, messagepb.NewInvalid("partition %q has been split since move %d", command.Partition, command.ReversesMoveId)
	}
	effect := c.installIncomingStore(reversed.StoreId, command)
	if !command.PreservesPreviousMove {
		reversed.Finished = true
		return effect, nil
	}
	c.state.Partitions[command.Partition].Incoming.UsesKeptStore = true
	// Applying the command would reset the store's checkpoint to the command's start_index.
	effect.IsStoreCommand = !reversed.HasReverseCheckpoint
	reversed.HasReverseCheckpoint = true
	return effect, nil
}

func (c *Catalog) releaseSource(command *clusterpb.ReleaseSource) (Effect, error) {
	move := c.state.Moves[command.GetMoveId()]
	if !isRetainingSource(move) {
		return Effect{}, messagepb.NewInvalid("move %d has no source copy to release", command.GetMoveId())
	}
	if command.Revision != 0 && command.Revision < move.Spec.Revision {
		return Effect{}, messagepb.NewInvalid("move %d is at revision %d, not %d", command.MoveId, move.Spec.Revision, command.Revision)
	}
	move.Finished = true
	return Effect{RemovedStoreID: c.selectIfUnused(move.StoreId)}, nil
}
