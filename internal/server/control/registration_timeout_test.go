package control

import (
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// A node can report that a call's deadline has passed before the caller's own timer fires.
func TestTimeoutOfARegistrationIsRetryable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Error(codes.DeadlineExceeded, "context deadline exceeded")
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	_, err = c.getLeader().AddGroup(t.Context(), &bulkmoverpb.AddGroupRequest{
		Id: 2, Nodes: []*bulkmoverpb.NodeAddress{{Id: 7, Address: listener.Addr().String()}},
	})
	if !bulkmoverpb.GetRefusal(err).IsRetryable() || !strings.Contains(err.Error(), "group 2 is unavailable") {
		t.Errorf("AddGroup returned %v; expected a retryable refusal that names group 2", err)
	}
}
