package transport

import (
	"log/slog"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

func TestPendingConnectionsEvictOnlyTheirOwnKind(t *testing.T) {
	for _, hasPeerMarker := range []bool{false, true} {
		limiter := NewConnectionLimiter(&resources.Budget{PendingConnectionCount: 8}, slog.New(slog.DiscardHandler))
		handshaking := &limitedConnection{limiter: limiter}
		limiter.addConnection(handshaking)
		handshaking.hasPeerMarker.Store(!hasPeerMarker)
		for index := range 100 {
			idle := &limitedConnection{limiter: limiter}
			if limiter.addConnection(idle) == handshaking {
				t.Fatalf("connection %d with hasPeerMarker=%v evicted the only one of the other kind", index, hasPeerMarker)
			}
			idle.hasPeerMarker.Store(hasPeerMarker)
		}
		if count := limiter.pending.Len(); count != 8 {
			t.Errorf("%d connections are pending; expected 8", count)
		}
	}
}

func TestUnknownFieldsOfRequestsAreDiscarded(t *testing.T) {
	mutation := &bulkmoverpb.Mutation{Key: []byte("key")}
	padded := &bulkmoverpb.BatchRequest{Mutations: []*bulkmoverpb.Mutation{mutation}}
	expected, decoded := proto.Clone(padded), &bulkmoverpb.BatchRequest{}
	mutation.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "padding"))
	encoded, err := proto.Marshal(padded)
	requireSuccess(t, err)
	requireSuccess(t, decodeRequest(mem.SliceBuffer(encoded), decoded))
	if !proto.Equal(decoded, expected) {
		t.Errorf("the decoded request is %v; expected %v", decoded, expected)
	}
}
