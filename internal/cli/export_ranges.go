package cli

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// selectIntactRanges returns the ranges of partition without the lost ones. If exceptedGroup is not 0, it instead omits the
// ranges that this group does not serve, whatever the cause.
func selectIntactRanges(partition *bulkmoverpb.Partition, exceptedGroup uint64) (selected, omitted []*bulkmoverpb.Partition, _ error) {
	ranges := messagepb.FlattenRanges(partition)
	if exceptedGroup != 0 && !slices.ContainsFunc(ranges, func(part *bulkmoverpb.Partition) bool { return part.Group == exceptedGroup }) {
		return nil, nil, fmt.Errorf("partition %q has no range in group %d", partition.Name, exceptedGroup)
	}
	for index, part := range ranges {
		var nextKey []byte
		if index+1 < len(ranges) {
			nextKey = ranges[index+1].Bounds.GetStartKey()
		}
		if !bytes.Equal(part.Bounds.GetEndKey(), nextKey) || index == 0 && len(part.Bounds.GetStartKey()) > 0 {
			return nil, nil, fmt.Errorf("the ranges of partition %q are changing; repeat the command", partition.Name)
		}
		if exceptedGroup == 0 && part.IsLost || part.Group == exceptedGroup && part.UnavailableReason != "" {
			omitted = append(omitted, part)
		} else {
			selected = append(selected, part)
		}
	}
	if len(selected) == 0 {
		return nil, nil, fmt.Errorf("partition %q has no range to export: %s", partition.Name, partition.UnavailableReason)
	}
	return selected, omitted, nil
}

// exportIntactRanges exports the ranges of partition name that selectIntactRanges selects.
func (in *invocation) exportIntactRanges(name string, exceptedGroup uint64) error {
	partition, err := in.fetchListedPartition(name)
	if err != nil {
		return err
	}
	ranges, omitted, err := selectIntactRanges(partition, exceptedGroup)
	if err != nil {
		return err
	}
	for _, part := range omitted {
		fmt.Fprintf(in.stderr, "Omitting range %s: %s\n", part.Bounds.Format(), part.UnavailableReason)
	}
	output := &exportOutput{output: in.stdout}
	for _, part := range ranges {
		if err := in.exportRange(name, part.Bounds, output); err != nil {
			return output.finishExport(fmt.Errorf("range %s: %w", part.Bounds.Format(), err))
		}
	}
	latest, err := in.fetchListedPartition(name)
	if err == nil && latest.CreationId != partition.CreationId {
		err = fmt.Errorf("partition %q was dropped and created again during the command; repeat it", name)
	}
	return output.finishExport(err)
}

// exportRange fails if the range with bounds has been split.
func (in *invocation) exportRange(name string, bounds *bulkmoverpb.RangeBounds, output *exportOutput) error {
	snapshot, err := in.client.OpenRangeSnapshot(in.ctx, name, bounds.GetStartKey())
	if err != nil {
		return err
	}
	defer snapshot.Close()
	request := &bulkmoverpb.ScanRequest{StartKey: bounds.GetStartKey(), EndKey: bounds.GetEndKey()}
	return exportRecords(in.ctx, snapshot.ScanAll(in.ctx, request), output)
}

// fetchListedPartition describes partition name, also if some of its ranges are unavailable.
func (in *invocation) fetchListedPartition(name string) (*bulkmoverpb.Partition, error) {
	response, err := in.client.Admin().ListPartitions(in.ctx,
		&bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true, StartName: name, MaxCount: 1})
	if err != nil {
		return nil, err
	}
	if len(response.Partitions) == 0 || response.Partitions[0].Name != name {
		return nil, fmt.Errorf("partition %q does not exist", name)
	}
	return response.Partitions[0], nil
}
