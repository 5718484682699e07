package bulkmoverpb

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
)

// ValidateRequest checks the limits of request. It returns the partition that a KV request is
// routed by, and an empty name for a request to the control group.
func ValidateRequest(request any) (partition string, err error) {
	switch request := request.(type) {
	case *GetRequest:
		partition, err = request.GetPartition(), ValidateRecord(request.GetKey(), nil)
	case *MultiGetRequest:
		partition, err = request.GetPartition(), validateKeys(request.GetKeys())
	case *ScanRequest:
		partition, err = request.GetPartition(), validateScanBounds(request)
	case *OpenSnapshotRequest:
		partition, err = request.GetPartition(), validateSnapshotLease(request.GetLeaseMs())
	case *ScanSnapshotRequest:
		partition = request.GetScan().GetPartition()
		err = cmp.Or(validateSnapshotToken(request.GetSnapshotToken()), validateScanBounds(request.GetScan()))
	case *SnapshotRequest:
		partition, err = request.GetPartition(), validateSnapshotToken(request.GetSnapshotToken())
	case *PutRequest:
		partition, err = request.GetPartition(), ValidateRecord(request.GetKey(), request.GetValue())
	case *DeleteRequest:
		partition, err = request.GetPartition(), ValidateRecord(request.GetKey(), nil)
	case *CompareAndSwapRequest:
		partition, err = request.GetPartition(), ValidateRecord(request.GetKey(), request.GetValue())
		if err == nil {
			err = ValidateRecord(request.GetKey(), request.GetExpectedValue())
		}
		if request.GetExpectedAbsent() && len(request.GetExpectedValue()) > 0 {
			err = NewInvalid("CompareAndSwap has both expected_absent and an expected_value")
		}
	case *BatchRequest:
		partition, err = request.GetPartition(), ValidateMutations(request.GetMutations())
		if size := len(request.GetFence()); size != 0 && size != FenceBytes {
			err = NewInvalid("fence is %d bytes; AdvanceFence returns %d", size, FenceBytes)
		}
	case *ConditionalBatchRequest:
		partition, err = request.GetPartition(), validateConditionalBatch(request)
	case *AdvanceFenceRequest:
		partition = request.GetPartition()
		if limit := MaxFenceHold.Milliseconds(); int64(request.GetHoldMs()) > limit {
			err = NewInvalid("hold_ms is %d; the limit is %d", request.GetHoldMs(), limit)
		}
	case *RedirectWriteIDRequest:
		partition = request.GetPartition()
	case *GetWritePositionRequest:
		partition = request.GetPartition()
	case *CreatePartitionRequest:
		return "", ValidatePartitionName(request.GetName())
	case *PartitionRequest:
		return "", ValidatePartitionName(request.GetName())
	case *LookupRequest:
		return "", ValidatePartitionName(request.GetPartition())
	case *StartMoveRequest:
		if request.GetReversesMoveId() != 0 {
			return "", nil
		}
		return "", ValidatePartitionName(request.GetPartition())
	default:
		return "", nil
	}
	if err == nil {
		err = validateWriteID(request)
	}
	if err != nil {
		return "", err
	}
	return partition, ValidatePartitionName(partition)
}

func validateKeys(keys [][]byte) error {
	if len(keys) > MaxBatchKeys {
		return NewInvalid("MultiGet has more keys than the limit of %d", MaxBatchKeys)
	}
	totalBytes := 0
	for _, key := range keys {
		if err := ValidateRecord(key, nil); err != nil {
			return err
		}
		totalBytes += len(key)
	}
	if totalBytes > MaxBatchBytes {
		return NewInvalid("MultiGet keys are %d bytes; the limit is %d", totalBytes, MaxBatchBytes)
	}
	return nil
}

func validateConditionalBatch(request *ConditionalBatchRequest) error {
	if len(request.GetMutations())+len(request.GetConditions()) > MaxBatchKeys {
		return NewInvalid("batch has more mutations and conditions than the limit of %d", MaxBatchKeys)
	}
	if err := ValidateMutations(request.GetMutations()); err != nil {
		return err
	}
	totalBytes := 0
	for _, mutation := range request.Mutations {
		totalBytes += len(mutation.Key) + len(mutation.Value)
	}
	for _, condition := range request.Conditions {
		if err := ValidateRecord(condition.GetKey(), condition.GetExpectedValue()); err != nil {
			return err
		}
		if condition.ExpectedAbsent && len(condition.ExpectedValue) > 0 {
			return NewInvalid("the condition on key %.64q has both expected_absent and an expected_value", condition.Key)
		}
		totalBytes += len(condition.Key) + len(condition.ExpectedValue)
	}
	if totalBytes > MaxBatchBytes {
		return NewInvalid("batch is %d bytes with its conditions; the limit is %d", totalBytes, MaxBatchBytes)
	}
	return nil
}

func validateScanBounds(request *ScanRequest) error {
	// The successor of the longest key, which can start a page, is one byte longer.
	const maxBoundBytes = MaxKeyBytes + 1
	if size := max(len(request.GetStartKey()), len(request.GetEndKey()),
		len(request.GetPrefix())); size > maxBoundBytes {
		return NewInvalid("scan bound is %d bytes; the limit is %d", size, maxBoundBytes)
	}
	return nil
}

// TruncateExcessElements cuts an encoded batch request, MultiGetRequest or CallBatch after the first
// element over its limit, so that it is still refused. Decoding all of a message of empty elements would
// take 50 times its size in memory. Any other message is returned whole.
func TruncateExcessElements(encoded []byte, message any) []byte {
	truncated, _ := scanElements(encoded, message)
	return truncated
}

// CountElements returns the number of elements that TruncateExcessElements keeps, or 0 for any other message.
func CountElements(encoded []byte, message any) int {
	_, count := scanElements(encoded, message)
	return count
}

func scanElements(encoded []byte, message any) (truncated []byte, count int) {
	const elementField, conditionsField = 2, 3 // The elements are mutations, keys or calls.
	maxCount, lastField := MaxBatchKeys, protowire.Number(elementField)
	switch message.(type) {
	case *BatchRequest, *MultiGetRequest:
	case *ConditionalBatchRequest:
		lastField = conditionsField
	case *CallBatch:
		maxCount = MaxMultiplexedCalls
	default:
		return encoded, 0
	}
	for offset := 0; offset < len(encoded); {
		number, wireType, length := protowire.ConsumeField(encoded[offset:])
		if length < 0 {
			break // The decoder reports the error.
		}
		if offset += length; number >= elementField && number <= lastField && wireType == protowire.BytesType {
			if count++; count > maxCount {
				return encoded[:offset], count
			}
		}
	}
	return encoded, count
}
