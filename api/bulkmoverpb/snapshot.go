package bulkmoverpb

import "time"

// The limits of OpenSnapshotRequest.lease_ms, and the lease that 0 selects.
const (
	MinSnapshotLease     = time.Second
	MaxSnapshotLease     = 10 * time.Minute
	DefaultSnapshotLease = 30 * time.Second
)

// maxSnapshotTokenBytes leaves space for later formats.
const maxSnapshotTokenBytes = 64 << 10

// NewSnapshotLost returns the final refusal of a call whose snapshot has ended.
func NewSnapshotLost(format string, arguments ...any) error {
	return newRefusalError(&Refusal{Reason: Refusal_REASON_INVALID, SnapshotLost: true}, format, arguments...)
}

func validateSnapshotLease(leaseMs uint32) error {
	if lease := time.Duration(leaseMs) * time.Millisecond; lease != 0 && (lease < MinSnapshotLease || lease > MaxSnapshotLease) {
		return NewInvalid("lease_ms is %d; it must be 0, or from %d to %d",
			leaseMs, MinSnapshotLease.Milliseconds(), MaxSnapshotLease.Milliseconds())
	}
	return nil
}

func validateSnapshotToken(token []byte) error {
	if len(token) == 0 || len(token) > maxSnapshotTokenBytes {
		return NewInvalid("snapshot_token is %d bytes; it must be one that OpenSnapshot returned", len(token))
	}
	return nil
}
