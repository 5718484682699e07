package transport

import (
	"context"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
)

func TestPeerStreamIsRefusedWithBothClusterIDs(t *testing.T) {
	address := startRaftServer(t, func(context.Context, *raftpb.Message) error { return nil })
	connection, _ := newTestPool(t, Config{ClusterID: "other"}).Get(address, ClassRaft)
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := connection.NewStream(t.Context(), description, clustergrpc.RaftTransport_Send_FullMethodName)
	requireSuccess(t, err)
	requireSuccess(t, stream.CloseSend())
	expectWrongNode(t, stream.RecvMsg(&bulkmoverpb.Empty{}), `"other"; this is node 7 of group 2 in cluster "tëst"`)
}
