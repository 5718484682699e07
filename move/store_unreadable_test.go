package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The stores of an unreadableStorage report a damaged table, and their rescans find no record.
type (
	unreadableStorage struct{ storage }
	unreadableStore   struct{ move.Store }
	unreadableView    struct{ move.View }
)

func (s unreadableStorage) OpenStore(id uint64) (move.Store, error) {
	store, err := s.storage.OpenStore(id)
	return &unreadableStore{store}, err
}

func (*unreadableStore) FillReport(_ *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	report.HasDamagedTable = true
}

func (s *unreadableStore) OpenView() (move.View, error) {
	view, err := s.Store.OpenView()
	return unreadableView{view}, err
}

func (unreadableView) OmitDamage() {}

// ComputeReadableSummary asks pacer for one byte until it is admitted.
func (unreadableView) ComputeReadableSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	for isAdmitted := false; !isAdmitted && ctx.Err() == nil; {
		attemptContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		isAdmitted = pacer.Wait(attemptContext, 1) == nil
		cancel()
	}
	return &clusterpb.Summary{}, ctx.Err()
}

// twoPeerGroup has the peers 2 and 3.
type twoPeerGroup struct{ followerGroup }

func (twoPeerGroup) GetGroupAddress() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Nodes: []*messagepb.NodeAddress{{Id: 2}, {Id: 3}}}
}

// openRestoredCopy returns a damaged copy that awaits a rescan, in a group of three. Its peers answer with reports.
func openRestoredCopy(t *testing.T, reports *[2]*clusterpb.StoreReport) *move.StoreReplica {
	replica, closeReplica := openReplica(t, vfs.NewMem(), "/node")
	t.Cleanup(closeReplica)
	config := replica.GetConfig()
	config.Group, config.Storage = twoPeerGroup{}, unreadableStorage{config.Storage.(storage)}
	config.CallPeer = func(_ context.Context, call transfer.Call) (proto.Message, error) {
		_, isWatch := call.Request.(*clusterpb.WatchStoreRequest)
		if report := reports[call.Address.GetNodeID()-2]; isWatch && report != nil {
			return report, nil
		}
		return nil, errors.New("the peer is down")
	}
	encoded, err := proto.Marshal(&clusterpb.Catalog{FormatVersion: 2, Members: []*clusterpb.Member{
		{NodeId: 1, Voter: true}, {NodeId: 2, Voter: true}, {NodeId: 3, Voter: true},
	}})
	requireNoError(t, err)
	restored, err := catalog.Decode(encoded)
	requireNoError(t, err)
	replica.Restore(restored, 0)
	applyDurably(t, replica, newHistory(1, 1, 1))
	local := replica.GetCopy(testStoreID)
	updateState(t, local, func(state *clusterpb.StoreState) { state.PendingRescanCount++ })
	return local
}

func TestCopyThatAwaitsARescanAnswersNoClientWithoutAVerifiedPeer(t *testing.T) {
	t.Parallel()
	replica := openRestoredCopy(t, &[2]*clusterpb.StoreReport{}).GetReplica()
	startRun(t, replica, twoPeerGroup{})
	for range 10 {
		time.Sleep(observationTime)
		requireRefusedRead(t, replica)
	}
}

func TestCopyWithLostRecordsServesOnlyIfAMajorityLacksTheSame(t *testing.T) {
	t.Parallel()
	type reports = [2]*clusterpb.StoreReport
	var current reports
	local := openRestoredCopy(t, &current)
	newReport := func(unreadable *clusterpb.Summary) *clusterpb.StoreReport {
		return &clusterpb.StoreReport{State: &clusterpb.StoreState{}, HasDamagedTable: true, UnreadableRecords: unreadable}
	}
	summary := local.GetStore().GetState().Summary
	same, disputed := newReport(summary), newReport(summary)
	disputed.IsDisputed = true
	for name, insufficient := range map[string]reports{
		"both peers are down":        {},
		"no peer has rescanned":      {newReport(nil), newReport(nil)},
		"a peer lacks other records": {newReport(&clusterpb.Summary{KeyCount: summary.KeyCount})},
		"the equal peer is disputed": {disputed},
		"a peer lacks fewer records": {same, newReport(&clusterpb.Summary{KeyCount: summary.KeyCount - 1})},
		"a peer is intact":           {same, {State: &clusterpb.StoreState{}}},
	} {
		t.Run(name, func(t *testing.T) {
			current = insufficient
			requireNoError(t, local.RescanStore(t.Context()))
			requireRefusedRead(t, local.GetReplica())
			current = reports{same}
			requireNoError(t, local.RescanStore(t.Context()))
			requireKeyCount(t, local.GetReplica(), historyPartition, summary.KeyCount)
			updateState(t, local, func(state *clusterpb.StoreState) { state.PendingRescanCount++ })
			requireRefusedRead(t, local.GetReplica())
		})
	}
}

func TestRescanHasAMinimumRateOnlyWhileNoCopyServes(t *testing.T) {
	t.Parallel()
	for name, peer := range map[string]*clusterpb.StoreReport{
		"a peer serves": {}, "no peer serves": {IsLagging: true}, "a damaged peer serves": {HasDamagedTable: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer.State, peer.HasFullCoverage = &clusterpb.StoreState{}, true
			local := openRestoredCopy(t, &[2]*clusterpb.StoreReport{peer})
			// Another job uses the regular rate of the next hours.
			budget := local.GetReplica().GetConfig().Budget
			requireNoError(t, budget.NewReadPacer(&clusterpb.ExportRequest{}).Wait(t.Context(), 1<<40))
			timeout, expected := time.Minute, error(nil)
			if !peer.IsLagging && !peer.HasDamagedTable {
				timeout, expected = 3*time.Second, context.DeadlineExceeded
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if err := local.RescanStore(ctx); !errors.Is(err, expected) {
				t.Errorf("the rescan returned %v; expected %v", err, expected)
			}
		})
	}
}
