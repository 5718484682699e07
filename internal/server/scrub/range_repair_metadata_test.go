package scrub

import (
	"context"
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

type onePeerGroup struct{ move.Group }

func (onePeerGroup) GetGroupAddress() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Nodes: []*messagepb.NodeAddress{{Id: 2}}}
}

// checkResultsOfPeer returns checkPeerResults at index 100, for one peer that answers with report and exportErr.
func checkResultsOfPeer(t *testing.T, report *clusterpb.StoreReport, exportErr error) (hasResults, haveAllAnswered bool) {
	moveConfig := move.Config{
		Group: onePeerGroup{}, Logger: slog.New(slog.DiscardHandler),
		CallPeer: func(_ context.Context, call transfer.Call) (proto.Message, error) {
			if _, isExport := call.Request.(*clusterpb.ExportRequest); !isExport {
				return report, nil
			} else if exportErr != nil {
				return nil, exportErr
			}
			return &clusterpb.ExportResponse{Transfer: &clusterpb.Transfer{}}, nil
		},
	}
	local := storeCopy{&move.StoreReplica{}, &config{Config: moveConfig, Copies: move.New(moveConfig)}}
	return local.checkPeerResults(t.Context(), 100)
}

func TestOutdatedPeerJustifiesNeitherADiscardNorAnEvictionOfWriteResults(t *testing.T) {
	for peerIndex, expected := range map[uint64]bool{99: false, 100: true} {
		report := &clusterpb.StoreReport{State: &clusterpb.StoreState{AppliedIndex: peerIndex}}
		if hasResults, haveAllAnswered := checkResultsOfPeer(t, report, nil); hasResults != expected || haveAllAnswered != expected {
			t.Errorf("for a peer at index %d, checkPeerResults returned %t and %t; expected %t for both",
				peerIndex, hasResults, haveAllAnswered, expected)
		}
	}
}

func TestFailedExportJustifiesAnEvictionOnlyIfItsPeerIsDamaged(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		report := &clusterpb.StoreReport{State: &clusterpb.StoreState{AppliedIndex: 100}, HasDamagedTable: isDamaged}
		if hasResults, haveAllAnswered := checkResultsOfPeer(t, report, context.DeadlineExceeded); hasResults || haveAllAnswered != isDamaged {
			t.Errorf("with HasDamagedTable %t, checkPeerResults returned %t and %t", isDamaged, hasResults, haveAllAnswered)
		}
	}
}
