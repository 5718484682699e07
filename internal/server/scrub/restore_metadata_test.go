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

func TestOutdatedPeerJustifiesNeitherADiscardNorAnEvictionOfWriteResults(t *testing.T) {
	const localIndex = 100
	for peerIndex, expected := range map[uint64]bool{localIndex - 1: false, localIndex: true} {
		moveConfig := move.Config{
			Group: onePeerGroup{}, Logger: slog.New(slog.DiscardHandler),
			CallPeer: func(_ context.Context, call transfer.Call) (proto.Message, error) {
				if _, isExport := call.Request.(*clusterpb.ExportRequest); isExport {
					return &clusterpb.ExportResponse{Transfer: &clusterpb.Transfer{}}, nil
				}
				return &clusterpb.StoreReport{State: &clusterpb.StoreState{AppliedIndex: peerIndex}}, nil
			},
		}
		local := storeCopy{&move.StoreReplica{}, &config{Config: moveConfig, Copies: move.New(moveConfig)}}
		if hasResults, haveAllAnswered := local.checkPeerResults(t.Context(), localIndex); hasResults != expected || haveAllAnswered != expected {
			t.Errorf("for a peer at index %d, checkPeerResults returned %t and %t; expected %t for both",
				peerIndex, hasResults, haveAllAnswered, expected)
		}
	}
}
