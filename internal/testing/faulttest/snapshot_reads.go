package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	snapshotRowCount = 200
	// maxSnapshotPause lets writes, faults and cutovers fall between two scans of one snapshot.
	maxSnapshotPause = time.Second
)

// scanSnapshotTwice checks that a snapshot is one linearizable read of whole batches, and that it does not change.
func (r *run) scanSnapshotTwice(ctx context.Context, random *rand.Rand, partition *testPartition) error {
	start := random.IntN(len(partition.model.rows) - snapshotRowCount)
	end := start + snapshotRowCount
	checkRecords, earlierVersion := partition.model.beginRead(start, end), partition.raiseVersion(0)
	snapshot, err := r.loadClient.OpenSnapshot(ctx, partition.name)
	if outcome, err := r.recordOutcome("snapshot", err); outcome != history.OutcomeOK {
		return err
	}
	defer snapshot.Close()
	if err := partition.checkVersion(snapshot.GetVersion(), earlierVersion); err != nil {
		return err
	}
	first, isComplete, err := r.scanSnapshotRows(ctx, random, partition, snapshot, start, end)
	if !isComplete {
		return err
	}
	if err := checkRecords(first); err != nil {
		return fmt.Errorf("the snapshot at version %d: %w", snapshot.GetVersion(), err)
	}
	_ = notify.Sleep(ctx, drawDuration(random, maxSnapshotPause)) // The next scan fails if ctx has ended.
	second, isComplete, err := r.scanSnapshotRows(ctx, random, partition, snapshot, start, end)
	if isComplete && !slices.EqualFunc(first, second, func(a, b *bulkmoverpb.Record) bool { return proto.Equal(a, b) }) {
		return fmt.Errorf("two scans of rows [%d, %d) of the snapshot at version %d differ", start, end, snapshot.GetVersion())
	}
	return err
}

// scanSnapshotRows reads pages that end within rows. It returns an error only for a violation.
func (r *run) scanSnapshotRows(
	ctx context.Context, random *rand.Rand, partition *testPartition, snapshot *client.Snapshot, start, end int,
) (records []*bulkmoverpb.Record, isComplete bool, _ error) {
	for startKey := formatKey(start, 0); len(startKey) > 0; {
		page, err := snapshot.Scan(ctx, &bulkmoverpb.ScanRequest{
			StartKey: startKey, EndKey: formatKey(end, 0), Limit: uint32(1 + random.IntN(snapshotRowCount)),
		})
		if errors.Is(err, client.ErrSnapshotLost) {
			r.addCount(sectionRequests, "snapshot page lost", 1)
			return nil, false, nil
		}
		if outcome, err := r.recordOutcome("snapshot page", err); outcome != history.OutcomeOK {
			return nil, false, err
		}
		if page.Version != snapshot.GetVersion() && !partition.isSplitting {
			return nil, false, fmt.Errorf("a page has version %d; its snapshot has %d", page.Version, snapshot.GetVersion())
		}
		records, startKey = append(records, page.Records...), page.NextKey
	}
	return records, true, nil
}
