package mover

import "cmp"

// A file is downloaded only once its export has ended, and the exports of a window share the disk and end together.
// With chunks of the full size, the links would be idle until a whole window was read. A large copy therefore starts with
// chunks of minRampChunkBytes, which grow with the bytes that it has exported. See journal/move-overhead.md.
const (
	minRampChunkBytes = 2 << 20
	rampDivisor       = 4
	// A smaller partition would consist mostly of the small tables.
	minRampedPartitionBytes = 256 << 20
)

// selectMaxChunkBytes returns the size limit of the next chunk of a partition of storedBytes, of which the session has
// exported exportedBytes. configuredBytes, unless it is 0, is an upper bound. The result is 0 for the exporter's default.
func selectMaxChunkBytes(storedBytes, exportedBytes, configuredBytes uint64) uint64 {
	if storedBytes < minRampedPartitionBytes {
		return configuredBytes
	}
	rampBytes := max(exportedBytes/rampDivisor, minRampChunkBytes)
	return min(rampBytes, cmp.Or(configuredBytes, rampBytes))
}
