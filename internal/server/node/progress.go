package node

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const progressInterval = 250 * time.Millisecond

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
				return err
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
