package repair

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestCopyThatLacksNearlyEverythingIsCopiedInFull(t *testing.T) {
	const peerBytes, largeDiskBytes = 1 << 30, 1 << 40
	intact := testPeer{}
	for name, test := range map[string]struct {
		ownBytes       uint64
		local          Local
		secondPeer     testPeer
		isFullExpected bool
	}{
		"it has a twelfth":       {peerBytes / 12, Local{AvailableBytes: largeDiskBytes}, intact, true},
		"a peer is down":         {0, Local{AvailableBytes: largeDiskBytes}, testPeer{downtime: permanentDowntime}, true},
		"it has a tenth":         {peerBytes / 10, Local{AvailableBytes: largeDiskBytes}, intact, false},
		"both copies do not fit": {0, Local{AvailableBytes: peerBytes / 2}, intact, false},
		"another is superseded":  {0, Local{AvailableBytes: largeDiskBytes, HasSuperseded: true}, intact, false},
		"a peer is disputed":     {0, Local{AvailableBytes: largeDiskBytes}, testPeer{isDisputed: true}, false},
		"it lacks one byte":      {peerBytes - 1, Local{AvailableBytes: largeDiskBytes}, intact, false},
	} {
		test.local.State = newState(localIndex)
		test.local.State.Summary.LogicalBytes = test.ownBytes
		if isFull := startsFullCopy(t, test.local, []testPeer{intact, test.secondPeer}); isFull != test.isFullExpected {
			t.Errorf("%s: the repair starts a full copy: %t, expected %t", name, isFull, test.isFullExpected)
		}
	}
}

// The peer's logical bytes are far above the factor, and its StoredBytes, which a full copy sends, are not.
func TestCopyThatLacksOnlyCompressibleRecordsGetsChanges(t *testing.T) {
	local := Local{State: newState(localIndex), AvailableBytes: 1 << 40}
	local.State.Summary.LogicalBytes = 40 << 20
	if peer := (testPeer{storedBytes: 41 << 20}); startsFullCopy(t, local, []testPeer{peer, peer}) {
		t.Error("the repair starts a full copy; expected changes")
	}
}

// startsFullCopy reports whether a repair supersedes the local copy before its first export.
func startsFullCopy(t *testing.T, local Local, peers []testPeer) bool {
	local.Peers = &clusterpb.GroupAddress{Nodes: []*messagepb.NodeAddress{{Id: 1}, {Id: 2}}}
	calls := transfer.NewCalls(time.Unix(1, 0))
	for running := New(calls, Config{}); !running.Step(local); calls.Now = calls.Now.Add(transfer.StepInterval) {
		started, _ := calls.Drain()
		for _, call := range started {
			switch request := call.Request.(type) {
			case *clusterpb.ExportRequest:
				return false
			case *clusterpb.ApplyRepairRequest:
				return request.GetRestartIndex() != 0
			}
			response, err := peers[call.Address.GetNodeID()-1].answerCall(call.Request, 0)
			calls.Deliver(call.ID, response, err)
		}
	}
	t.Fatal("the repair has stalled")
	return false
}
