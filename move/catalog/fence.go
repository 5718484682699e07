package catalog

import (
	"bytes"
	"encoding/binary"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// encodeFence returns the fence of a partition that the group owns: the ID of the move or creation that made
// the group its owner, and fenceIndex, the log index of an AdvanceFence since then. The cluster uses no ID twice,
// so a fence never returns, and a move does not need to carry it.
func encodeFence(record *clusterpb.PartitionRecord, fenceIndex uint64) []byte {
	fence := make([]byte, 0, messagepb.FenceBytes)
	fence = binary.BigEndian.AppendUint64(fence, getOwningOperationID(record))
	return binary.BigEndian.AppendUint64(fence, fenceIndex)
}

// GetFence returns the fence that the AdvanceFence at log index fenceIndex gave partition name, or the refusal for a
// read of it.
func (c *Catalog) GetFence(name string, fenceIndex uint64) ([]byte, error) {
	if _, err := c.ResolveRead(name); err != nil {
		return nil, err
	}
	return encodeFence(c.state.Partitions[name], fenceIndex), nil
}

func (c *Catalog) advanceFence(index uint64, command *clusterpb.AdvanceFence) error {
	if _, err := c.ResolveWrite(command.GetPartition()); err != nil {
		return err
	}
	c.state.Partitions[command.GetPartition()].FenceIndex = index
	return nil
}

// admitWrite passes write to its store if the group serves its keys, and write carries its fence or none.
func (c *Catalog) admitWrite(write *clusterpb.Write) (Effect, error) {
	owned, err := c.ResolveWrite(write.GetPartition())
	if err != nil {
		return Effect{}, err
	}
	if err := owned.CheckWrite(write); err != nil {
		return Effect{}, err
	}
	if len(write.GetFence()) > 0 {
		record := c.state.Partitions[write.Partition]
		if fence := encodeFence(record, record.FenceIndex); !bytes.Equal(write.Fence, fence) {
			return Effect{}, messagepb.NewStaleFenceRefusal(write.Partition, fence)
		}
	}
	return Effect{StoreID: owned.StoreID, IsStoreCommand: true}, nil
}
