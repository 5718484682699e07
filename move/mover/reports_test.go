package mover

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// newIdleMover returns the mover of move 5, which has received no report.
func newIdleMover() *Mover {
	return New(transfer.NewCalls(time.Now()), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{
		Id: 5, Destination: &clusterpb.GroupAddress{Id: 2}, Options: &messagepb.MoveOptions{MaxRate: 1000},
	}})
}

func TestCompletedMoveFollowsRebuiltDestination(t *testing.T) {
	m := newIdleMover()
	m.move.Decision, m.move.Delivered = catalog.Committed, true
	m.destination.latest = &clusterpb.StoreReport{CatalogIndex: 900}
	m.destination.watcher.Replicas = []*transfer.WatchedReplica{{IsLive: true, Report: &clusterpb.StoreReport{
		CatalogIndex: 3, Members: []*clusterpb.Member{{NodeId: 7}}, Partition: &clusterpb.PartitionRecord{HighestId: 6},
	}}}
	m.Step(m.move, nil)
	if command := m.sourceProposer.command; command.GetReleaseSource() == nil {
		t.Fatalf("after a drop in the rebuilt destination, the mover proposes {%v}; expected ReleaseSource", command)
	}
}

func TestProgressIsUnknownBeforeTheCheckpoint(t *testing.T) {
	m := newIdleMover()
	if !m.GetProgress().CopiedBytesUnknown || !DescribeMove(m.move, nil).CopiedBytesUnknown {
		t.Error("copied_bytes is known before the destination has reported")
	}
	if m.destination.state = (&clusterpb.StoreState{}); m.GetProgress().CopiedBytesUnknown {
		t.Error("copied_bytes is unknown after the destination has reported")
	}
}

func TestWriteRateIsNamedOnlyDuringWrites(t *testing.T) {
	m := newIdleMover()
	m.sources.Replicas = []*transfer.WatchedReplica{
		{IsLive: true, Report: &clusterpb.StoreReport{State: &clusterpb.StoreState{}, WrittenBytesPerSecond: 23e6}},
	}
	for version, expected := range map[uint64]bool{10: false, 11: true} {
		m.meter.samples = []sample{{sourceVersion: 10}, {at: time.Now(), sourceVersion: version}}
		if reason := m.describeRateLimit(); strings.Contains(reason, "write rate") != expected {
			t.Errorf("from version 10 to %d, the limit is %q", version, reason)
		}
	}
}

func TestLaggingCopyDoesNotCountAsIncomplete(t *testing.T) {
	record := &clusterpb.PartitionRecord{State: catalog.Incoming, Incoming: &clusterpb.IncomingMove{Id: 5}}
	for appliedIndex, expected := range map[uint64]bool{8: false, 9: true} {
		resolver := NewResolver(transfer.NewCalls(time.Now()), clusterpb.PeerAddress{}, "p", 5)
		resolver.Step(record, &clusterpb.StoreRecord{LastIndex: 9}, &clusterpb.StoreState{AppliedIndex: appliedIndex})
		if resolver.isIncomplete != expected {
			t.Errorf("at applied index %d of 9, isIncomplete is %t", appliedIndex, !expected)
		}
	}
}
