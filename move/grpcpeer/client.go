package grpcpeer

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// NewExecutor returns the executor for move.Config.CallPeer. connect returns a connection that the executor does
// not close.
func NewExecutor(connect func(clusterpb.PeerAddress) (grpc.ClientConnInterface, error)) transfer.Executor {
	return func(ctx context.Context, call transfer.Call) (_ proto.Message, err error) {
		defer func() { err = bulkmoverpb.ConvertFromStatus(err) }()
		connection, err := connect(call.Address)
		if err != nil {
			return nil, err
		}
		peer := clustergrpc.NewPeerClient(connection)
		switch request := call.Request.(type) {
		case *clusterpb.Command:
			return peer.Propose(ctx, request)
		case *clusterpb.WatchStoreRequest:
			return peer.WatchStore(ctx, request)
		case *clusterpb.SplitRangeRequest:
			return peer.SplitRange(ctx, request)
		case *clusterpb.ExportRequest:
			stream, err := peer.Export(ctx, request)
			if err != nil {
				return nil, err
			}
			return receiveProgress(stream, call.ReportProgress)
		case *clusterpb.ReleaseExportRequest:
			return peer.ReleaseExport(ctx, request)
		case *clusterpb.StageFileRequest:
			stream, err := peer.StageFile(ctx, request)
			if err == nil {
				_, err = receiveProgress(stream, call.ReportProgress)
			}
			return &messagepb.Empty{}, err
		case *clusterpb.LimitStagingRateRequest:
			return peer.LimitStagingRate(ctx, request)
		case *clusterpb.GetOutgoingMoveRequest:
			return peer.GetOutgoingMove(ctx, request)
		case *clusterpb.ReplicaStatus:
			return peer.ExchangeStatus(ctx, request)
		case *clusterpb.GetDigestSamplesRequest:
			return peer.GetDigestSamples(ctx, request)
		case *messagepb.TransferLeaderRequest:
			return peer.TransferLeader(ctx, request)
		default:
			return nil, fmt.Errorf("no peer method takes a %T", request)
		}
	}
}

// receiveProgress passes a call's progress to report until the call ends, and returns an export's result.
func receiveProgress(
	stream grpc.ServerStreamingClient[clusterpb.CallProgress], report func(uint64),
) (*clusterpb.ExportResponse, error) {
	for {
		progress, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if report(progress.CompletedBytes); progress.IsFinished {
			return progress.Export, nil
		}
	}
}
