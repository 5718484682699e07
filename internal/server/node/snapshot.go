package node

import (
	"cmp"
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/server/snapshots"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// The calls that name a snapshot reach these handlers only at the node that holds it; see routeSnapshotCall.

func getSnapshotScope(ctx context.Context, name string) snapshots.Scope {
	return snapshots.Scope{Partition: name, Role: security.GetOriginRole(ctx)}
}

func (s kvServer) OpenSnapshot(
	ctx context.Context, request *bulkmoverpb.OpenSnapshotRequest,
) (_ *bulkmoverpb.OpenSnapshotResponse, err error) {
	lease := &snapshots.Lease{
		Scope:    getSnapshotScope(ctx, request.Partition),
		Duration: cmp.Or(time.Duration(request.LeaseMs)*time.Millisecond, bulkmoverpb.DefaultSnapshotLease),
	}
	defer func() {
		if err != nil && lease.Snapshot != nil {
			lease.Snapshot.Close()
		}
	}()
	err = s.readStore(ctx, &bulkmoverpb.ScanRequest{Partition: request.Partition}, nil, fairshare.KindScan, func(store *partition.Store) (requestWork, error) {
		slot, err := acquireSlot(ctx, s.readSlots, request.Partition)
		if err != nil {
			return requestWork{}, err
		}
		if lease.Validity, err = s.replica.GetMoves().GetReadPeriod(request.Partition, store); err == nil {
			lease.Snapshot, err = store.NewSnapshot()
		}
		return requestWork{slotTime: slot.Release()}, err
	})
	if err != nil {
		return nil, err
	}
	bounds := lease.Snapshot.GetState().Bounds
	if err := checkWholePartition("OpenSnapshot", request.Partition, bounds, request.IsForRange); err != nil {
		return nil, err
	}
	token, err := s.snapshots.AddLease(lease)
	return &bulkmoverpb.OpenSnapshotResponse{
		SnapshotToken: token, Version: lease.Snapshot.GetState().Summary.GetVersion(),
		LeaseMs: uint32(lease.Duration.Milliseconds()), NodeAddress: s.config.getAddress(), Bounds: bounds,
	}, err
}

func (s kvServer) readSnapshot(ctx context.Context, name string, encodedToken []byte, read func(*partition.Snapshot) error) error {
	token, err := snapshots.ParseToken(encodedToken)
	if err != nil {
		return err
	}
	return s.snapshots.ReadSnapshot(ctx, token, getSnapshotScope(ctx, name), read)
}

func (s kvServer) ScanSnapshot(ctx context.Context, request *bulkmoverpb.ScanSnapshotRequest) (*bulkmoverpb.ScanResponse, error) {
	response, name, startedAt, work := &bulkmoverpb.ScanResponse{}, request.Scan.Partition, time.Now(), requestWork{}
	err := s.readSnapshot(ctx, name, request.SnapshotToken, func(snapshot *partition.Snapshot) (err error) {
		work, err = s.readWithinLimits(ctx, name, snapshot.NewView, func(view *partition.View, yield func()) (int, error) {
			return readPage(ctx, view, request.Scan, response, yield, request.Scan.Limit == 0)
		})
		return err
	})
	s.recordRequest(ctx, name, fairshare.KindScan, startedAt, work, err)
	return response, err
}

func (s kvServer) RenewSnapshot(ctx context.Context, request *bulkmoverpb.SnapshotRequest) (*bulkmoverpb.SnapshotResponse, error) {
	return &bulkmoverpb.SnapshotResponse{},
		s.readSnapshot(ctx, request.Partition, request.SnapshotToken, func(*partition.Snapshot) error { return nil })
}

func (s kvServer) ReleaseSnapshot(ctx context.Context, request *bulkmoverpb.SnapshotRequest) (*bulkmoverpb.SnapshotResponse, error) {
	token, err := snapshots.ParseToken(request.SnapshotToken)
	if err != nil {
		return nil, err
	}
	return &bulkmoverpb.SnapshotResponse{}, s.snapshots.ReleaseSnapshot(token, getSnapshotScope(ctx, request.Partition))
}

func (n *node) runSnapshotLimits(ctx context.Context) {
	n.snapshots.Run(ctx, func() uint64 {
		report := &clusterpb.StoreReport{}
		n.replica.FillDiskReport(report)
		return report.AvailableDiskBytes
	})
}

func (c stateCollector) collectSnapshots(w sampleWriter) {
	statistics := c.snapshots.GetStatistics()
	w.add("read_snapshots", "The snapshots that clients hold at the node.", float64(statistics.OpenCount))
	w.add("read_snapshot_pinned_bytes", "The estimated disk space that those snapshots pin.", float64(statistics.PinnedBytes))
	w.add("read_snapshots_lost_total", "The snapshots that ended before a client released them.", float64(statistics.LostCount))
}
