package cli

import (
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// exportOtherRanges exports the ranges of partition name that the directory does not assign to exceptedGroup.
func (in *invocation) exportOtherRanges(name string, exceptedGroup uint64) error {
	partition, err := in.fetchListedPartition(name)
	if err != nil {
		return err
	}
	ranges := slices.DeleteFunc(slices.Clone(partition.Ranges), func(part *bulkmoverpb.Partition) bool { return part.Group == exceptedGroup })
	if len(ranges) == 0 {
		return fmt.Errorf("partition %q has no range outside group %d", name, exceptedGroup)
	} else if len(ranges) == len(partition.Ranges) {
		return fmt.Errorf("partition %q has no range in group %d", name, exceptedGroup)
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
