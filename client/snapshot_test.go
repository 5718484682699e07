package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const testLease = 30 * time.Second

// openTestSnapshot returns a snapshot that the source's leader has opened, and that holder serves.
func openTestSnapshot(t *testing.T, cluster *mockCluster, holder *mockNode) *Snapshot {
	cluster.source.setLeader(0, respondWith(&bulkmoverpb.OpenSnapshotResponse{
		SnapshotToken: []byte("token"), LeaseMs: uint32(testLease.Milliseconds()), NodeAddress: holder.address,
	}))
	snapshot, err := newTestClient(t, cluster.control.getAddresses()).OpenSnapshot(newTestContext(t), testPartition)
	requireSuccess(t, err)
	t.Cleanup(snapshot.Close)
	cluster.source.setLeader(0, respondWith(nil))
	return snapshot
}

func requireErrorWithText(t *testing.T, err, expectedClass error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expectedClass) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v; expected %q with the text %q", err, expectedClass, expectedText)
	}
}

func TestIdleSnapshotIsRenewedUntilClosed(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		snapshot := openTestSnapshot(t, cluster, cluster.destination.nodes[0])
		time.Sleep(2*testLease + time.Second)
		snapshot.Close()
		snapshot.Close()
		time.Sleep(testLease)
		requireCallCount(t, cluster.destination, "RenewSnapshot", 2*renewalsPerLease)
		requireCallCount(t, cluster.destination, "ReleaseSnapshot", 1)
		_, err := snapshot.Scan(t.Context(), &bulkmoverpb.ScanRequest{})
		requireErrorWithText(t, err, ErrSnapshotLost, "closed")
	})
}

func TestSlowSnapshotPageIsNotAbandonedForLeader(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		holder := cluster.source.nodes[1]
		snapshot := openTestSnapshot(t, cluster, holder)
		holder.setHandler(func(context.Context, any) (proto.Message, error) {
			time.Sleep(3 * time.Second)
			return &bulkmoverpb.ScanResponse{}, nil
		})
		_, err := snapshot.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{})
		requireSuccess(t, err)
		requireCallCount(t, cluster.source, "ScanSnapshot", 1)
	})
}

func TestUnreachableSnapshotNodeIsRelayedAndThenLost(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		snapshot := openTestSnapshot(t, cluster, cluster.destination.nodes[0])
		cluster.destination.stopNodes()
		_, err := snapshot.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{})
		requireSuccess(t, err)

		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_UNAVAILABLE, nil))
		_, err = snapshot.Scan(t.Context(), &bulkmoverpb.ScanRequest{})
		requireErrorWithText(t, err, ErrSnapshotLost, "could not be renewed for 30s")
	})
}

func TestRelayedSnapshotOfAMergedRangeIsLost(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		snapshot := openTestSnapshot(t, cluster, cluster.destination.nodes[0])
		snapshot.ranges[0].name = upperRangeName
		cluster.destination.stopNodes()
		cluster.control.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil))
		_, err := snapshot.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{})
		requireErrorWithText(t, err, ErrSnapshotLost, "has been merged")
	})
}

func TestOpenSnapshotAtEarlierReleaseNamesNextStep(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.source.setHandler(failWith(status.Error(codes.Unimplemented, "unknown method OpenSnapshot")))
		_, err := newTestClient(t, cluster.control.getAddresses()).OpenSnapshot(newTestContext(t), testPartition)
		requireErrorWithText(t, err, ErrSnapshotsUnsupported, "upgrade every node")
	})
}
