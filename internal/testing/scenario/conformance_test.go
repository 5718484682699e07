package scenario

import (
	"context"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/movetest"
)

func TestClusterConforms(t *testing.T) {
	config := movetest.ClusterConfig{PartitionBytes: 8 << 20, ValueBytes: 256, ChunkBytes: chunkBytes}
	movetest.TestCluster(t, &conformingCluster{testCluster: startCluster(t)}, config)
}

// conformingCluster implements movetest.Cluster.
type conformingCluster struct {
	*testCluster
	moveID uint64
}

func (c *conformingCluster) CreatePartition(ctx context.Context, partition string, group uint64) error {
	_, err := c.admin.CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: partition, Group: group})
	return err
}

func (c *conformingCluster) Write(ctx context.Context, partition string, mutations []*bulkmoverpb.Mutation) error {
	return c.client.Batch(ctx, partition, mutations)
}

func (c *conformingCluster) Get(ctx context.Context, partition string, key []byte) ([]byte, bool, error) {
	return c.client.Get(ctx, partition, key)
}

func (c *conformingCluster) Scan(ctx context.Context, partition string, visit func(key, value []byte)) error {
	for record, err := range c.client.ScanAll(ctx, &bulkmoverpb.ScanRequest{Partition: partition}) {
		if err != nil {
			return err
		}
		visit(record.Key, record.Value)
	}
	return nil
}

func (c *conformingCluster) StartMove(
	ctx context.Context, partition string, destination uint64, options *bulkmoverpb.MoveOptions,
) error {
	request := &bulkmoverpb.StartMoveRequest{Partition: partition, DestinationGroup: destination, Options: options}
	move, err := c.admin.StartMove(ctx, request)
	c.moveID = move.GetId()
	return err
}

func (c *conformingCluster) ReleaseMove(ctx context.Context) error {
	request := &bulkmoverpb.UpdateMoveRequest{Id: c.moveID, MaxRate: new(uint64(0)), HoldCutover: new(false)}
	_, err := c.admin.UpdateMove(ctx, request)
	return err
}

func (c *conformingCluster) GetProgress(ctx context.Context) (*bulkmoverpb.MoveProgress, error) {
	move, err := c.admin.GetMove(ctx, &bulkmoverpb.MoveRequest{Id: c.moveID})
	return move.GetProgress(), err
}

func (c *conformingCluster) KillLeader(_ context.Context, group uint64) (restart func() error, err error) {
	id := c.getLeader(group)
	return func() error { return c.StartNode(id) }, c.KillNode(id)
}
