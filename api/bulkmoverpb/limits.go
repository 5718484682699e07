package bulkmoverpb

import (
	"unicode/utf8"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Limits on requests.
const (
	MaxPartitionNameBytes = 255
	MaxKeyBytes           = 16 << 10
	MaxValueBytes         = 16 << 20
	// MaxBatchBytes bounds the keys and values of a Batch, and those of a MultiGet and its response.
	MaxBatchBytes = 32 << 20
	// MaxBatchKeys bounds the number of keys in a Batch or a MultiGet.
	MaxBatchKeys = 1 << 17
	// MaxMultiplexedCalls bounds the number of calls in a CallBatch.
	MaxMultiplexedCalls = 1 << 10
	// MaxMessageBytes bounds a gRPC message: the largest batch with its encoding overhead.
	MaxMessageBytes = MaxBatchBytes + 4<<20
	// MaxControlRequestBytes bounds an encoded request to any service other than KV.
	MaxControlRequestBytes = 8 << 10
)

// MinFreeBytesForWrites is the free disk space below which a node takes no writes. It leaves room to flush the stores
// and to cancel a move.
const MinFreeBytesForWrites = 128 << 20

// ValidatePartitionName returns a final refusal unless name is 1 to 255 bytes of UTF-8, or names a range of such a partition.
func ValidatePartitionName(name string) error {
	if len(name) == 0 || len(name) > MaxPartitionNameBytes && len(messagepb.GetPartitionName(name)) > MaxPartitionNameBytes {
		return NewInvalid("partition name is %d bytes; it must be 1 to %d", len(name), MaxPartitionNameBytes)
	}
	if !utf8.ValidString(name) {
		return NewInvalid("partition name %q is not valid UTF-8", name)
	}
	return nil
}

// ValidateRecord returns a final refusal if key or value is outside its limits.
func ValidateRecord(key, value []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return NewInvalid("key is %d bytes; it must be 1 to %d", len(key), MaxKeyBytes)
	}
	if len(value) > MaxValueBytes {
		return NewInvalid("value is %d bytes; the limit is %d", len(value), MaxValueBytes)
	}
	return nil
}

// ValidateMutations returns a final refusal if a mutation or the whole batch is outside its limits.
func ValidateMutations(mutations []*Mutation) error {
	if len(mutations) == 0 {
		return NewInvalid("batch has no mutation")
	}
	if len(mutations) > MaxBatchKeys {
		return NewInvalid("batch has more mutations than the limit of %d", MaxBatchKeys)
	}
	totalBytes := 0
	for _, mutation := range mutations {
		if err := ValidateRecord(mutation.GetKey(), mutation.GetValue()); err != nil {
			return err
		}
		if mutation.Delete && len(mutation.Value) > 0 {
			return NewInvalid("the mutation that deletes key %.64q also has a value", mutation.Key)
		}
		totalBytes += len(mutation.Key) + len(mutation.Value)
	}
	if totalBytes > MaxBatchBytes {
		return NewInvalid("batch is %d bytes; the limit is %d", totalBytes, MaxBatchBytes)
	}
	return nil
}
