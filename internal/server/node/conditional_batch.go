package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (s kvServer) ConditionalBatch(
	ctx context.Context, request *bulkmoverpb.ConditionalBatchRequest,
) (*bulkmoverpb.ConditionalBatchResponse, error) {
	if err := s.replica.CheckClusterVersion(ctx, clusterpb.ClusterVersion5, "ConditionalBatch"); err != nil {
		return nil, err
	}
	write := &clusterpb.Write{Partition: request.Partition, Mutations: request.Mutations, Id: request.WriteId}
	for _, condition := range request.Conditions {
		write.BatchConditions = append(write.BatchConditions, &clusterpb.Write_Condition{
			Key: condition.Key, ExpectedValue: condition.ExpectedValue, ExpectedAbsent: condition.ExpectedAbsent,
		})
	}
	result, err := s.applyWrite(ctx, write)
	return &bulkmoverpb.ConditionalBatchResponse{
		Applied: result.Applied, Version: result.Version, WritePosition: result.Position, Bounds: result.Bounds,
	}, err
}
