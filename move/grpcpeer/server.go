// Package grpcpeer carries the calls between the Replicas of package move over gRPC.
//
// It does not authenticate a caller. A host registers the service on a server that only its own nodes can call.
package grpcpeer

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

const progressInterval = 250 * time.Millisecond

// Server is a clustergrpc.PeerServer with the methods of a move.PeerService. A host can embed it to add others.
type Server struct {
	move.PeerService
	unimplementedMethods
}

// unimplementedMethods is one level deeper in Server than the methods of PeerService, which therefore take precedence.
type unimplementedMethods struct {
	clustergrpc.UnimplementedPeerServer
}

// ConvertRefusal is an interceptor that a gRPC server with a Server needs. Without it, a caller takes a refusal for
// an unknown outcome, and a rejected move is never aborted.
func ConvertRefusal(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	return response, bulkmoverpb.ConvertToStatus(err)
}

// Export implements clustergrpc.PeerServer.
func (s Server) Export(request *clusterpb.ExportRequest, stream clustergrpc.Peer_ExportServer) error {
	return runWithProgress(stream, func(readBytes *atomic.Uint64) (*clusterpb.ExportResponse, error) {
		return s.PeerService.Export(stream.Context(), request, readBytes)
	})
}

// StageFile implements clustergrpc.PeerServer.
func (s Server) StageFile(request *clusterpb.StageFileRequest, stream clustergrpc.Peer_StageFileServer) error {
	return runWithProgress(stream, func(arrivedBytes *atomic.Uint64) (*clusterpb.ExportResponse, error) {
		return nil, s.PeerService.StageFile(stream.Context(), request, arrivedBytes)
	})
}

// runWithProgress runs work, which counts its bytes in completedBytes, and reports that count to the caller
// meanwhile. The last message of the stream has work's result.
func runWithProgress(
	stream grpc.ServerStreamingServer[clusterpb.CallProgress],
	work func(completedBytes *atomic.Uint64) (*clusterpb.ExportResponse, error),
) error {
	var completedBytes atomic.Uint64
	var result *clusterpb.ExportResponse
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = work(&completedBytes)
		finished <- err
	}()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-finished:
			if err != nil {
				return bulkmoverpb.ConvertToStatus(err)
			}
			return stream.Send(&clusterpb.CallProgress{
				CompletedBytes: completedBytes.Load(), IsFinished: true, Export: result,
			})
		case <-ticker.C:
			// A failure cancels the stream's context, which ends work.
			_ = stream.Send(&clusterpb.CallProgress{CompletedBytes: completedBytes.Load()})
		}
	}
}
