package repair

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const localIndex, peerIndex = 10, 20

// testPeer is a member whose copy is at peerIndex.
type testPeer struct {
	downtime                                 time.Duration
	lacksChanges, hasOtherDigest, isDisputed bool
	isOutdated                               bool
	// storedBytes is that of a current copy; 0 means 1 GiB.
	storedBytes uint64
}

// The first steps of a repair that end it or give a store up.
const (
	noStep            = "no step"
	finishStep        = "finish"
	restartStep       = "restart"
	permanentDowntime = time.Hour
)

func newState(index uint64) *clusterpb.StoreState {
	summary := &clusterpb.Summary{KeyCount: 1 << 20, LogicalBytes: 1 << 30}
	return &clusterpb.StoreState{AppliedIndex: index, Summary: summary, Coverage: keyrange.NewFull()}
}

func (p testPeer) answerCall(request proto.Message, elapsed time.Duration) (proto.Message, error) {
	state := newState(peerIndex)
	if p.hasOtherDigest {
		state.Summary.DigestLow = 1
	}
	export, isExport := request.(*clusterpb.ExportRequest)
	switch {
	case elapsed < p.downtime:
		return nil, errors.New("the peer is down")
	case !isExport && p.isOutdated:
		return &clusterpb.StoreReport{OutdatedState: state, StoredBytes: 1 << 30}, nil
	case !isExport:
		return &clusterpb.StoreReport{
			State: state, StoredBytes: cmp.Or(p.storedBytes, 1<<30), IsDisputed: p.isDisputed,
		}, nil
	case p.lacksChanges:
		return &clusterpb.ExportResponse{State: state}, nil
	}
	batch := &clusterpb.ChangeBatch{
		From: export.GetChanges().From, Through: peerIndex, SnapshotIndex: peerIndex, ExporterSummary: state.Summary,
	}
	return &clusterpb.ExportResponse{State: state, Transfer: &clusterpb.Transfer{Changes: batch}}, nil
}

// runRepair returns the first step that is no transfer, and the number of requests for a rescan.
func runRepair(t *testing.T, local Local, peers []testPeer) (step string, rescanCount int) {
	local.Peers = &clusterpb.GroupAddress{}
	for position := range peers {
		local.Peers.Nodes = append(local.Peers.Nodes, &messagepb.NodeAddress{Id: uint64(position + 1)})
	}
	startedAt := time.Unix(1, 0)
	calls := transfer.NewCalls(startedAt)
	for running := New(calls, Config{}); !running.Step(local); calls.Now = calls.Now.Add(transfer.StepInterval) {
		started, _ := calls.Drain()
		for _, call := range started {
			if watch, _ := call.Request.(*clusterpb.WatchStoreRequest); watch.GetRequestsRescan() {
				rescanCount++
			}
			if _, isExport := call.Request.(*clusterpb.ExportRequest); isExport {
				local.AvailableBytes = 0 // Staged files take the space before the store has them.
			}
			switch request, isLocal := call.Request.(*clusterpb.ApplyRepairRequest); {
			case !isLocal:
				response, err := peers[call.Address.GetNodeID()-1].answerCall(call.Request, calls.Now.Sub(startedAt))
				calls.Deliver(call.ID, response, err)
			case request.GetRestartIndex() != 0:
				return restartStep, rescanCount
			case request.GetFinish() != nil:
				err := storemachine.FinishRepair(local.State, request.GetFinish())
				if err == nil {
					return finishStep, rescanCount
				}
				calls.Deliver(call.ID, nil, err)
			default:
				storemachine.BeginRepair(local.State, localIndex)
				if err := storemachine.ApplyChanges(local.State, request.GetTransfer().Changes, nil, nil); err != nil {
					t.Fatal(err)
				}
				calls.Deliver(call.ID, nil, nil)
			}
		}
	}
	return noStep, rescanCount
}

func TestCopyIsGivenUpOnlyOnSufficientEvidence(t *testing.T) {
	type peers = []testPeer
	intact, down := testPeer{}, testPeer{downtime: permanentDowntime}
	differing, trimmed := testPeer{hasOtherDigest: true}, testPeer{lacksChanges: true}
	disputed := testPeer{lacksChanges: true, isDisputed: true}
	fullDisk := Local{HasSuperseded: true}
	for name, test := range map[string]struct {
		local    Local
		peers    peers
		expected string
	}{
		"one of two peers differs":          {Local{}, peers{differing, {downtime: time.Second}}, finishStep},
		"the only live peer differs":        {Local{}, peers{differing, down}, noStep},
		"both peers differ":                 {Local{}, peers{differing, differing}, restartStep},
		"a refuted copy differs":            {Local{IsDigestRefuted: true}, peers{differing, down}, restartStep},
		"a paused peer has the changes":     {Local{}, peers{trimmed, {downtime: 3 * time.Second}}, finishStep},
		"a lost peer had the changes":       {Local{}, peers{trimmed, down}, restartStep},
		"the peers dispute each other":      {Local{}, peers{disputed, disputed}, noStep},
		"a full disk with two intact peers": {fullDisk, peers{intact, intact}, noStep},
		"a full disk with one peer":         {fullDisk, peers{intact, down}, noStep},
		"space for both stores":             {Local{HasSuperseded: true, AvailableBytes: 1 << 40}, peers{intact, intact}, finishStep},
	} {
		for range 2 {
			slices.Reverse(test.peers)
			test.local.State = newState(localIndex)
			if step, _ := runRepair(t, test.local, test.peers); step != test.expected {
				t.Errorf("%s: the repair took %q; expected %q", name, step, test.expected)
			}
		}
	}
}

func TestFullCopyWithAnotherDigestMakesThePeersRescan(t *testing.T) {
	copied, differing := newState(0), testPeer{hasOtherDigest: true}
	storemachine.BeginRepair(copied, localIndex)
	step, rescanCount := runRepair(t, Local{State: copied}, []testPeer{differing, differing})
	if step != restartStep || rescanCount != 2 {
		t.Errorf("the repair took %q after %d requests for a rescan; expected a restart after 2", step, rescanCount)
	}
}
