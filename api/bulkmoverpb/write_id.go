package bulkmoverpb

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxWritePositionAge is how long a client uses a write position, from the start of the request that returned it. No
// partition is created for that long after the drop of one with the same name.
const MaxWritePositionAge = 500 * time.Millisecond

// MaxFenceHold is the limit of AdvanceFenceRequest.hold_ms.
const MaxFenceHold = 30 * time.Second

// validateWriteID checks the WriteID of request, if it has one.
func validateWriteID(request any) error {
	write, isWrite := request.(interface{ GetWriteId() *WriteID })
	if !isWrite || write.GetWriteId() == nil {
		return nil
	}
	if size := len(write.GetWriteId().Nonce); size != NonceBytes {
		return NewInvalid("write_id.nonce is %d bytes; it must be %d", size, NonceBytes)
	}
	return nil
}

// NewStaleWriteIDError returns the error of an attempt that did not apply because of its ID's position. It is a
// refusal only for a first attempt, because the partition cannot tell whether an earlier one applied.
func NewStaleWriteIDError(partition string, id *WriteID, writePosition uint64) error {
	if id.IsFirstAttempt {
		return newRefusalError(
			&Refusal{Reason: Refusal_REASON_STALE_WRITE_ID, WritePosition: writePosition},
			"write_id.position %d is not a recent one of partition %q, whose write_position is %d",
			id.Position,
			partition,
			writePosition,
		)
	}
	if id.Position > writePosition {
		// Such a position can be from another range, and is accepted once this one has reached it.
		return status.Errorf(codes.OutOfRange, "write_id.position %d is above write_position %d of partition %q; the outcome is unknown",
			id.Position, writePosition, partition)
	}
	return status.Errorf(
		codes.OutOfRange,
		"partition %q, whose write_position is %d, keeps no results for write_id.position %d; "+
			"the write will not apply from now on, but an earlier attempt may have",
		partition,
		writePosition,
		id.Position,
	)
}
