package control

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// verifiedRangeConcurrency bounds the ranges that one VerifyPartition rescans at once.
const verifiedRangeConcurrency = 4

// describeRanges returns partition with the summaries of its ranges. It repeats its reads until their bounds cover all
// keys, which they do not during a split or a merge.
func (s *session) describeRanges(ctx context.Context, partition string) (*bulkmoverpb.Partition, error) {
	retryContext, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	var reads rangeReads
	for changeCount := 0; ; {
		entries, err := s.getRanges(partition)
		if err != nil {
			return nil, err
		}
		ranges := make([]*bulkmoverpb.Partition, len(entries))
		calls, callContext := errgroup.WithContext(ctx)
		calls.SetLimit(listConcurrency)
		for index, entry := range entries {
			calls.Go(func() (err error) {
				ranges[index], err = s.describePartition(callContext, entry.Name)
				return err
			})
		}
		if err := calls.Wait(); s.isMergedRangeError(err, entries) && retryContext.Err() == nil {
			continue
		} else if err != nil {
			return nil, s.convertMergedRangeError(err, partition, entries)
		}
		exact, hasChanged := reads.addRead(ranges)
		if exact != nil {
			return sumRanges(partition, exact), nil
		} else if !hasChanged {
			continue
		}
		if changeCount++; changeCount > 1 && notify.Sleep(retryContext, retryInterval/4) != nil {
			return nil, bulkmoverpb.NewUnavailable("the groups report other ranges of partition %q than the directory has", partition)
		}
	}
}

// isMergedRangeError reports whether err, from a call for one of entries, can be due to a merge since those were listed.
func (s *session) isMergedRangeError(err error, entries []*clusterpb.DirectoryEntry) bool {
	return getReason(err) == bulkmoverpb.Refusal_REASON_NOT_FOUND && len(entries) > 1 && s.getEntry(entries[0].Name) != nil
}

// convertMergedRangeError keeps the end of one of entries from being reported as that of partition.
func (s *session) convertMergedRangeError(err error, partition string, entries []*clusterpb.DirectoryEntry) error {
	if s.isMergedRangeError(err, entries) {
		return bulkmoverpb.NewUnavailable("the ranges of partition %q changed during the request", partition)
	}
	return err
}

// describeAvailableRanges is describeRanges, or else what the directory knows.
func (s *session) describeAvailableRanges(ctx context.Context, partition string) (*bulkmoverpb.Partition, error) {
	ctx, cancel := s.newCallContext(ctx, ownerTimeout)
	defer cancel()
	described, cause := s.describeRanges(ctx, partition)
	if cause == nil {
		return described, nil
	}
	entries, err := s.getRanges(partition)
	if err != nil {
		return nil, newUnrepeatable("%s", getMessage(err))
	}
	var ranges []*bulkmoverpb.Partition
	for _, entry := range entries {
		ranges = append(ranges, describeUnavailablePartition(entry, cause))
	}
	return sumRanges(partition, ranges), nil
}

// coversAllKeys takes the ranges of one partition, in key order.
func coversAllKeys(ranges []*bulkmoverpb.Partition) bool {
	var endKey []byte
	for index, part := range ranges {
		if !bytes.Equal(part.Bounds.GetStartKey(), endKey) || index > 0 && len(endKey) == 0 || part.CreationId != ranges[0].CreationId {
			return false
		}
		endKey = part.Bounds.GetEndKey()
	}
	return len(endKey) == 0
}

// sumRanges returns the partition that consists of ranges, which are in key order.
func sumRanges(partition string, ranges []*bulkmoverpb.Partition) *bulkmoverpb.Partition {
	defer func() {
		for _, part := range ranges {
			part.ClearProvisionalDigest()
		}
	}()
	sum := proto.CloneOf(ranges[0])
	sum.Name, sum.Bounds, sum.IsDigestProvisional, sum.Ranges = partition, nil, false, ranges
	for _, part := range ranges {
		if part.UnavailableReason != "" {
			return &bulkmoverpb.Partition{
				Name: partition, Group: sum.Group, Epoch: sum.Epoch, CreationId: sum.CreationId, AtomicPrefix: sum.AtomicPrefix,
				Ranges: ranges, UnavailableReason: part.UnavailableReason,
			}
		}
	}
	for _, part := range ranges[1:] {
		sum.Version += part.Version
		sum.KeyCount += part.KeyCount
		sum.LogicalBytes += part.LogicalBytes
		sum.StoredBytes += part.StoredBytes
		sum.Digest, sum.Load = addDigests(sum.Digest, part.Digest), addLoads(sum.Load, part.Load)
		if !part.AtomicPrefix.Equals(sum.AtomicPrefix) {
			sum.AtomicPrefix = nil
		}
	}
	// A group omits a provisional digest whose error no other range cancels.
	sum.IsDigestProvisional = slices.ContainsFunc(ranges, func(part *bulkmoverpb.Partition) bool { return part.IsDigestProvisional && part.Digest == "" })
	return sum
}

// addDigests returns the sum of two formatted digests, or "" if either is unknown.
func addDigests(a, b string) string {
	var first, second clusterpb.Summary
	_, firstError := fmt.Sscanf(a, "%16x%16x", &first.DigestHigh, &first.DigestLow)
	_, secondError := fmt.Sscanf(b, "%16x%16x", &second.DigestHigh, &second.DigestLow)
	if firstError != nil || secondError != nil {
		return ""
	}
	first.Add(&second)
	return first.FormatDigest()
}

// addLoads adds the rates of a and b, which may be nil, and takes the higher latencies.
func addLoads(a, b *bulkmoverpb.Load) *bulkmoverpb.Load {
	return &bulkmoverpb.Load{
		ReadsPerSecond:      a.GetReadsPerSecond() + b.GetReadsPerSecond(),
		WritesPerSecond:     a.GetWritesPerSecond() + b.GetWritesPerSecond(),
		ReadBytesPerSecond:  a.GetReadBytesPerSecond() + b.GetReadBytesPerSecond(),
		WriteBytesPerSecond: a.GetWriteBytesPerSecond() + b.GetWriteBytesPerSecond(),
		UsedCores:           a.GetUsedCores() + b.GetUsedCores(),
		ReadP99Ms:           max(a.GetReadP99Ms(), b.GetReadP99Ms()),
		WriteP99Ms:          max(a.GetWriteP99Ms(), b.GetWriteP99Ms()),
	}
}

// joinListedRanges replaces the ranges in listed by their partitions, and sorts those by name.
func (s *session) joinListedRanges(ctx context.Context, listed []*bulkmoverpb.Partition, allowsUnavailable bool) ([]*bulkmoverpb.Partition, error) {
	var partitions []*bulkmoverpb.Partition
	rangesByPartition := map[string][]*bulkmoverpb.Partition{}
	for _, part := range listed {
		name := messagepb.GetPartitionName(part.Name)
		if part.Bounds == nil {
			name = part.Name
		}
		rangesByPartition[name] = append(rangesByPartition[name], part)
	}
	for name, ranges := range rangesByPartition {
		if len(ranges) == 1 && ranges[0].Bounds == nil {
			partitions = append(partitions, ranges[0])
			continue
		}
		slices.SortFunc(ranges, func(a, b *bulkmoverpb.Partition) int {
			return bytes.Compare(a.Bounds.GetStartKey(), b.Bounds.GetStartKey())
		})
		partition := sumRanges(name, ranges)
		// A range that is unavailable because it has just been merged overlaps its lower neighbor.
		if (partition.UnavailableReason == "" || !coversAllKeys(ranges)) && (!coversAllKeys(ranges) || slices.ContainsFunc(ranges, (*bulkmoverpb.Partition).GetIsDigestProvisional)) {
			described, err := s.describeRanges(ctx, name)
			switch {
			case err == nil:
				partition = described
			case getReason(err) == bulkmoverpb.Refusal_REASON_NOT_FOUND:
				continue
			case !allowsUnavailable:
				return nil, err
			default:
				ranges[0].UnavailableReason = getMessage(err)
				partition = sumRanges(name, ranges)
			}
		}
		partitions = append(partitions, partition)
	}
	slices.SortFunc(partitions, func(a, b *bulkmoverpb.Partition) int { return cmp.Compare(a.Name, b.Name) })
	return partitions, nil
}

// VerifyPartition rescans every member's copy of each range at one log index. The rescans have no timeout but ctx's.
func (s *Service) VerifyPartition(ctx context.Context, request *bulkmoverpb.PartitionRequest) (*bulkmoverpb.Verification, error) {
	current, err := s.beginAction(ctx, "VerifyPartition", request)
	if err != nil {
		return nil, err
	}
	if err := bulkmoverpb.ValidatePartitionName(request.Name); err != nil {
		return nil, err
	}
	if messagepb.IsRangeName(request.Name) {
		return s.verifyRange(ctx, current, request.Name)
	}
	entries, err := current.getRanges(request.Name)
	if err != nil {
		return nil, err
	}
	parts := make([]*bulkmoverpb.Verification, len(entries))
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(verifiedRangeConcurrency)
	for index, entry := range entries {
		calls.Go(func() (err error) {
			parts[index], err = s.verifyRange(callContext, current, entry.Name)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, current.convertMergedRangeError(err, request.Name, entries)
	}
	sum := &bulkmoverpb.Verification{Name: request.Name, Consistent: true, Ranges: parts, Digest: (&clusterpb.Summary{}).FormatDigest()}
	for index, part := range parts {
		if !proto.Equal(part.Bounds, entries[index].Bounds) {
			return nil, bulkmoverpb.NewUnavailable("partition %q was split or merged during its verification", request.Name)
		}
		sum.Version, sum.Digest = sum.Version+part.Version, addDigests(sum.Digest, part.Digest)
		sum.Replicas, sum.Consistent = append(sum.Replicas, part.Replicas...), sum.Consistent && part.Consistent
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	return sum, nil
}
