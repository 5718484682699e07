package transfer

import (
	"cmp"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// chunkFixture drives a session from source nodes 1 to 3 to destination nodes 4 to 6. Nodes 3 and 6 lead.
type chunkFixture struct {
	*Session
	exporters, receivers []clusterpb.PeerAddress
	exports, stages      []Call
}

func newChunkFixture() *chunkFixture {
	f := &chunkFixture{Session: NewSession(NewCalls(time.Unix(1e9, 0)), SessionConfig{})}
	for nodeID := range uint64(3) {
		f.exporters = append(f.exporters, clusterpb.NewPeerAddress(1, 1+nodeID, "source"))
		f.receivers = append(f.receivers, clusterpb.NewPeerAddress(2, 4+nodeID, "destination"))
	}
	f.LowPriorityExporter, f.Forwarders = f.exporters[2], f.receivers[:2]
	for key := range byte(200) {
		f.plan.ranges = append(f.plan.ranges, &clusterpb.KeyRange{Start: []byte{key}, End: []byte{key + 1}})
	}
	f.plan.ranges[0].Start = nil
	return f
}

// stepAfter advances the clock, steps the session, and starts up to startCount chunks.
func (f *chunkFixture) stepAfter(elapsed time.Duration, startCount int) {
	f.calls.Now = f.calls.Now.Add(elapsed)
	f.Step(Position{}, f.exporters, f.receivers)
	for range startCount {
		f.StartChunk(keyrange.NewFull(), 0)
	}
	f.collectCalls()
}

func (f *chunkFixture) collectCalls() {
	started, _ := f.calls.Drain()
	for _, call := range started {
		switch call.Request.(type) {
		case *clusterpb.ExportRequest:
			f.exports = append(f.exports, call)
		case *clusterpb.StageFileRequest:
			f.stages = append(f.stages, call)
		}
	}
}

// finishExport answers an export with a file of 1,000 bytes that holds 4,000 logical ones, and returns its downloads.
func (f *chunkFixture) finishExport(export Call) []Call {
	chunk := &clusterpb.Chunk{
		Range: export.Request.(*clusterpb.ExportRequest).GetRange(), File: &clusterpb.File{Size: 1000},
		Summary: &clusterpb.Summary{LogicalBytes: 4000},
	}
	f.stages = nil
	f.calls.Deliver(export.ID, &clusterpb.ExportResponse{
		State: &clusterpb.StoreState{}, Transfer: &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}},
	}, nil)
	f.collectCalls()
	return f.stages
}

func (f *chunkFixture) countRunningExports(nodeID uint64) (count int) {
	for _, export := range f.exports {
		if export.Address.GetNodeID() == nodeID && f.calls.IsOutstanding(export.ID) {
			count++
		}
	}
	return count
}

func TestSourceLeaderExportsChunksOnlyWithoutTwoFollowers(t *testing.T) {
	f := newChunkFixture()
	if f.stepAfter(0, WindowChunks); f.countRunningExports(1) != WindowChunks/2 ||
		f.countRunningExports(2) != WindowChunks/2 {
		t.Errorf("the exports are %v; expected half on each follower", f.exports)
	}
	f.exporters = f.exporters[1:]
	if f.stepAfter(0, WindowChunks); f.countRunningExports(2) != WindowChunks-1 || f.countRunningExports(3) != 1 {
		t.Errorf("the exports are %v; expected one on the leader, and the rest on the remaining follower", f.exports)
	}
}

// deliverChunk finishes an export and its downloads.
func (f *chunkFixture) deliverChunk(export Call) {
	for _, download := range f.finishExport(export) {
		f.calls.Deliver(download.ID, &messagepb.Empty{}, nil)
	}
}

func TestSlowExporterLosesItsChunks(t *testing.T) {
	for name, isExported := range map[string]bool{"a slow export": false, "a slow link": true} {
		f := newChunkFixture()
		f.stepAfter(0, 2)
		slowCall := f.exports[1]
		if isExported {
			slowCall = f.finishExport(slowCall)[0]
		}
		f.stepAfter(2*time.Second, 0)
		f.deliverChunk(f.exports[0])
		if f.stepAfter(3*time.Second+time.Second/4, 0); !f.calls.IsOutstanding(slowCall.ID) {
			t.Errorf("%s: the chunk was abandoned before three times the other's duration", name)
		}
		f.stepAfter(2*time.Second, WindowChunks)
		if f.calls.IsOutstanding(slowCall.ID) || f.countRunningExports(2) > 0 || f.countRunningExports(3) == 0 {
			t.Errorf("%s: the exports are %v; expected none on node 2, which is over three times as slow",
				name,
				f.exports)
		}
	}
}

func TestNoChunkIsLateWhileAllExportersAreSlow(t *testing.T) {
	f := newChunkFixture()
	// The leader is fast while it replaces a follower, and idle afterwards.
	allExporters := f.exporters
	f.exporters = allExporters[2:]
	f.stepAfter(0, 1)
	f.deliverChunk(f.exports[0])
	f.exporters = allExporters
	f.stepAfter(0, 8)
	f.deliverChunk(f.exports[1])
	if f.stepAfter(time.Minute, 1); f.countRunningExports(1)+f.countRunningExports(2) != 8 {
		t.Errorf("the exports are %v; expected 8 that continue on the followers", f.exports)
	}
}

func TestCallsThatAdvanceAtAnyRateHaveNoTimeout(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, 3)
	running := append([]Call{f.exports[1], f.exports[2]}, f.finishExport(f.exports[0])...)
	for byteCount := range uint64(100) {
		for _, call := range running {
			f.calls.DeliverProgress(call.ID, byteCount+1)
		}
		f.stepAfter(stalledCallTimeout/2, 0)
	}
	for _, call := range running {
		if !f.calls.IsOutstanding(call.ID) {
			t.Fatalf("the %T to %v was ended although it advanced: %v", call.Request, call.Address, f.LastError)
		}
	}
	f.stepAfter(stalledCallTimeout, 0)
	for _, call := range running {
		if f.calls.IsOutstanding(call.ID) {
			t.Errorf("the %T to %v continues after %v without progress", call.Request, call.Address, stalledCallTimeout)
		}
	}
}

func TestArrivedBytesCountAPartialDownload(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, 1)
	stages := f.finishExport(f.exports[0])
	f.calls.Deliver(stages[0].ID, &messagepb.Empty{}, nil)
	f.calls.DeliverProgress(stages[1].ID, 250)
	for index, expected := range []uint64{4000, 1000, 0} {
		if actual := f.GetArrivedBytes(f.receivers[index], nil); actual != expected ||
			f.GetArrivedBytes(f.receivers[index], keyrange.NewFull()) != 0 {
			t.Errorf("%d bytes have arrived at %v; expected %d, and none once the chunk is covered",
				actual, f.receivers[index], expected)
		}
	}
}

// countFilesByLink finishes every export, and counts the downloads by sending and receiving node ID. The
// receivers at the indexes in fastReceivers finish each download at once.
func (f *chunkFixture) countFilesByLink(t *testing.T, fastReceivers ...int) map[[2]uint64]int {
	counts := map[[2]uint64]int{}
	for _, export := range f.exports {
		stages := f.finishExport(export)
		for _, stage := range stages {
			request := stage.Request.(*clusterpb.StageFileRequest)
			counts[[2]uint64{cmp.Or(request.Forwarder, request.Holder).NodeId, stage.Address.GetNodeID()}]++
			if forwarder := request.Forwarder; forwarder != nil &&
				!stages[forwarder.NodeId-4].Request.(*clusterpb.StageFileRequest).IsForwarded {
				t.Errorf("node %d is not told that it forwards", forwarder.NodeId)
			}
		}
		for _, index := range fastReceivers {
			f.calls.Deliver(stages[index].ID, &messagepb.Empty{}, nil)
		}
	}
	return counts
}

func TestEachChunkLeavesTheSourceOnceAndTheLeaderForwardsNone(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, WindowChunks)
	sentCounts := map[uint64]int{}
	for link, count := range f.countFilesByLink(t) {
		sentCounts[link[0]] += count
	}
	expected := map[uint64]int{1: WindowChunks / 2, 2: WindowChunks / 2, 4: WindowChunks, 5: WindowChunks}
	if !maps.Equal(sentCounts, expected) {
		t.Errorf("the files sent by each node are %v; expected %v", sentCounts, expected)
	}
}

func TestFollowerThatIsBehindForwardsNothing(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, WindowChunks)
	// Node 4 finishes no download. It is as far as the others only at the first file.
	if counts := f.countFilesByLink(t, 1, 2); counts[[2]uint64{4, 5}] > 1 || counts[[2]uint64{4, 6}] > 1 {
		t.Errorf("the files by link are %v; expected at most the first from node 4", counts)
	}
}

func TestReceiverIsComparedWithTheMajoritysSpeed(t *testing.T) {
	for lastBytesPerSecond, expected := range map[uint64]float64{40: 2.5, 80: 1.25} {
		f := newChunkFixture()
		f.stepAfter(0, 1)
		stages := f.finishExport(f.exports[0])
		for second := range uint64(5) {
			for index, bytesPerSecond := range []uint64{190, 100, lastBytesPerSecond} {
				f.calls.DeliverProgress(stages[index].ID, (second+1)*bytesPerSecond)
			}
			f.stepAfter(time.Second, 0)
		}
		slowness, medianSlowness := f.GetReceiverSlowness(f.receivers[2]), f.GetReceiverSlowness(f.receivers[1])
		if math.Abs(slowness-expected) > 0.01 || medianSlowness != 1 {
			t.Errorf("at %d bytes/s beside 100 and 190, the slownesses are %g and %g; expected %g and 1",
				lastBytesPerSecond,
				slowness, medianSlowness, expected)
		}
	}
}

func TestWindowDoesNotMoveFarPastOneSlowChunk(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, 1)
	f.deliverChunk(f.exports[0])
	for range 3 * WindowChunks {
		f.stepAfter(0, WindowChunks)
		for _, item := range f.Items[1:] {
			f.Abandon(item)
		}
	}
	if len(f.exports) != 1+maxChunksAfterOldest {
		t.Errorf("%d chunks started; expected the slow one and %d more", len(f.exports), maxChunksAfterOldest)
	}
	f.Abandon(f.Items[0])
	if f.stepAfter(0, WindowChunks); f.CountChunks() != WindowChunks {
		t.Errorf("the window has %d chunks after the slow one; expected %d", f.CountChunks(), WindowChunks)
	}
}

func TestChunksThatOnlyWaitToBeAppliedLeaveRoomInTheWindow(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, WindowChunks)
	for index, export := range f.exports {
		f.deliverChunk(export)
		f.Items[index].Phase = Applying
	}
	if f.stepAfter(0, WindowChunks); f.CountChunks() != 1+maxChunksAfterOldest {
		t.Errorf("the window has %d chunks; expected %d", f.CountChunks(), 1+maxChunksAfterOldest)
	}
}

func TestForwarderTimeoutGrowsAtALowRate(t *testing.T) {
	for bytesPerSecond, expected := range map[float64]time.Duration{
		0: 3 * time.Second, 250e6: 3 * time.Second, ChunkBytes: 12 * time.Second, 1: time.Minute,
	} {
		f := newChunkFixture()
		f.peakDownloadRate.recordRate(f.calls.Now, bytesPerSecond)
		f.stepAfter(0, 1)
		for _, call := range f.finishExport(f.exports[0]) {
			request := call.Request.(*clusterpb.StageFileRequest)
			if timeout := GetForwarderTimeout(request); request.Forwarder != nil && timeout != expected {
				t.Errorf("at %.0f bytes/s the timeout is %s; expected %s", bytesPerSecond, timeout, expected)
			}
		}
	}
}

func TestSlowDownloadsGetFewerUncommittedChunks(t *testing.T) {
	for bytesPerSecond, expectedCount := range map[float64]int{0: 8, 1e6: 4, 120e6: 4, 180e6: 6, 250e6: 8, 1e9: 8} {
		f := newChunkFixture()
		f.peakDownloadRate.recordRate(f.calls.Now, bytesPerSecond)
		if count := f.SelectUncommittedChunkCount(); count != expectedCount {
			t.Errorf("at %.0f bytes/s %d chunks may be uncommitted; expected %d", bytesPerSecond, count, expectedCount)
		}
	}
}

func TestOnlyALargeBatchBeforeTheFreezeIsForwarded(t *testing.T) {
	for _, batch := range []struct {
		sizeBytes     uint64
		priority      clusterpb.Priority
		expectedCount int
	}{
		{MaxChangeFileBytes, clusterpb.Priority_PRIORITY_MOVE_CHANGES, 2},
		{1 << 20, clusterpb.Priority_PRIORITY_MOVE_CHANGES, 0},
		{MaxChangeFileBytes, clusterpb.Priority_PRIORITY_CUTOVER, 0},
	} {
		f := newChunkFixture()
		f.stepAfter(0, 0)
		f.StartChanges(0, batch.priority)
		f.collectCalls()
		f.calls.Deliver(f.exports[0].ID, &clusterpb.ExportResponse{
			State:    &clusterpb.StoreState{},
			Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{File: &clusterpb.File{Size: batch.sizeBytes}}},
		}, nil)
		f.collectCalls()
		forwardedCount := 0
		for _, call := range f.stages {
			if call.Request.(*clusterpb.StageFileRequest).Forwarder != nil {
				forwardedCount++
			}
		}
		if len(f.stages) != len(f.receivers) || forwardedCount != batch.expectedCount {
			t.Errorf("%+v: %d of %d downloads are from a forwarder", batch, forwardedCount, len(f.stages))
		}
	}
}
