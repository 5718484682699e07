package transport

import (
	"context"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

func expectWrongNode(t *testing.T, err error, expectedText string) {
	t.Helper()
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_WRONG_NODE ||
		!strings.Contains(err.Error(), expectedText) {
		t.Errorf("error = %v; expected REASON_WRONG_NODE with %q", err, expectedText)
	}
}

func TestEveryKindOfPeerCallIsRefusedByAnotherNode(t *testing.T) {
	hostPort := startServer(t, func(server *grpc.Server) {
		clustergrpc.RegisterPeerServer(server, clustergrpc.UnimplementedPeerServer{})
		NewRaftSender(nil, func(_ context.Context, message *raftpb.Message) error {
			t.Errorf("the node received %v, which was meant for another", message)
			return nil
		}, nil).RegisterReceiver(server)
	}).GetHostPort()
	for _, target := range []clusterpb.Target{
		{ClusterID: "other", Group: 2, NodeID: 7},
		{ClusterID: testConfig.ClusterID, Group: 3, NodeID: 7},
		{ClusterID: testConfig.ClusterID, Group: 2, NodeID: 8},
	} {
		pool, address := newTestPool(t, Config{ClusterID: target.ClusterID}), clusterpb.NewPeerAddress(target.Group,
			target.NodeID, hostPort)
		expectedText := "the call is for " + target.String() + `; this is node 7 of group 2 in cluster "tëst"`
		connection, _ := pool.Get(address, ClassControl)
		_, err := clustergrpc.NewPeerClient(connection).Join(t.Context(), &clusterpb.JoinRequest{})
		expectWrongNode(t, err, expectedText)

		failures := make(chan *raftpb.Message, 1)
		sender := NewRaftSender(pool, nil, func(message *raftpb.Message) { failures <- message })
		sender.Send(address, newSnapshot(1))
		receiveValue(t, failures)
		sender.Close()
	}
}

func TestPeerCallNeedsEveryPartOfItsTarget(t *testing.T) {
	config := Config{ClusterID: "test", Address: clusterpb.NewPeerAddress(0, 1, "own:1")}
	checkHeaders := func(headers map[string]string) error {
		return config.checkCallTarget(metadata.NewIncomingContext(t.Context(), metadata.New(headers)),
			clustergrpc.Peer_Join_FullMethodName)
	}
	headers, _ := grpcpeer.CallTarget(config.NewTarget(config.Address)).GetRequestMetadata(t.Context())
	if err := checkHeaders(headers); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{
		"bulkmover-protocol", bulkmoverpb.ClusterIDHeader, "bulkmover-group", "bulkmover-node",
	} {
		value := headers[key]
		delete(headers, key)
		expectWrongNode(t, checkHeaders(headers), "")
		headers[key] = value
	}
	headers["bulkmover-protocol"] = "2"
	expectWrongNode(t, checkHeaders(headers), "protocol version 2; this node has 4")
}

func TestPublicCallIsRefusedOnlyIfItNamesAnotherCluster(t *testing.T) {
	address := startServer(t, func(server *grpc.Server) {
		bulkmoverpb.RegisterKVServer(server, bulkmoverpb.UnimplementedKVServer{})
	})
	connection, err := grpc.NewClient(address.GetHostPort(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	sendRead := func(headers ...string) error {
		_, err := bulkmoverpb.NewKVClient(connection).Get(metadata.AppendToOutgoingContext(t.Context(), headers...),
			&bulkmoverpb.GetRequest{})
		return err
	}
	for _, err := range []error{sendRead(), sendRead(bulkmoverpb.ClusterIDHeader, testConfig.ClusterID)} {
		if status.Code(err) != codes.Unimplemented {
			t.Errorf("error = %v; expected the call to reach its handler", err)
		}
	}
	expectWrongNode(t, sendRead(bulkmoverpb.ClusterIDHeader, "other"),
		`for cluster "other"; this node is in cluster "tëst"`)
}

func TestGroupCallerNeverAcceptsAnotherGroupsAnswer(t *testing.T) {
	otherGroupLeader, leader := startFixedPeer(t, nil), startFixedPeer(t, nil)
	reused := clusterpb.NewPeerAddress(3, 7, otherGroupLeader.address.GetHostPort())
	caller := newTestPool(t, testConfig).NewGroupCaller([]clusterpb.PeerAddress{reused})
	_, err := clustergrpc.NewPeerClient(caller).Propose(t.Context(), &clusterpb.Command{})
	expectWrongNode(t, err, "group 3")

	caller.SetAddresses([]clusterpb.PeerAddress{reused, leader.address})
	expectAnswer(t, caller)
	if count := otherGroupLeader.callCount.Load(); count != 0 {
		t.Errorf("the other group's leader served %d calls; expected 0", count)
	}
}
