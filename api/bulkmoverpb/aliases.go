package bulkmoverpb

import "github.com/porchester-graph/bulkmover/api/messagepb"

// These constants are described in package messagepb.
const (
	FenceBytes          = messagepb.FenceBytes
	NonceBytes          = messagepb.NonceBytes
	DecodedElementBytes = messagepb.DecodedElementBytes
	MaxUnflushedBytes   = messagepb.MaxUnflushedBytes
)

// GetRequiredDiskBytes returns the space that each destination replica needs to receive a partition.
func GetRequiredDiskBytes(storedBytes, logicalBytes, keyCount uint64) uint64 {
	return messagepb.GetRequiredDiskBytes(storedBytes, logicalBytes, keyCount)
}
