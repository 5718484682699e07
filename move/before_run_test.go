package move

import (
	"context"
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// unstartedGroup is the Group of a host whose Raft library is still restoring its snapshot.
type unstartedGroup struct {
	Group
	t *testing.T
}

func (g unstartedGroup) GetLeadership() Leadership {
	g.t.Error("GetLeadership was called before Run")
	return Leadership{}
}

func TestRepairCallBeforeRunDoesNotAskForTheLeader(t *testing.T) {
	replica := New(Config{
		Address: clusterpb.NewPeerAddress(1, 1, "own"), Group: unstartedGroup{t: t}, Logger: slog.New(slog.DiscardHandler),
		CallPeer: func(context.Context, transfer.Call) (proto.Message, error) { return &clusterpb.StoreReport{}, nil },
	})
	defer replica.Close()
	if _, err := replica.CallPeer(t.Context(), transfer.Call{Address: clusterpb.NewPeerAddress(1, 2, "peer")}); err != nil {
		t.Fatal(err)
	}
}
