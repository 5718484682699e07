package bulkmoverpb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// FenceBytes is the size of a partition's fence.
const FenceBytes = 16

// NewStaleFenceRefusal returns the refusal of a batch that does not carry currentFence.
func NewStaleFenceRefusal(partition string, currentFence []byte) error {
	detailed, err := status.Newf(codes.InvalidArgument, "the batch carries an earlier fence of partition %q", partition).
		WithDetails(&Refusal{Reason: Refusal_REASON_INVALID, CurrentFence: currentFence})
	if err != nil {
		return err
	}
	return detailed.Err()
}
