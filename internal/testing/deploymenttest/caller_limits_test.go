package deploymenttest

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func startSmallTLSCluster(t *testing.T) *testCluster {
	return startCluster(t, localcluster.Config{TLS: true, NodeArguments: []string{"--memory-limit", "1GiB"}})
}

func (c *testCluster) connectWithRole(t *testing.T, address string, role security.Role) *grpc.ClientConn {
	return openConnection(t, address, credentials.NewTLS(c.newTLSConfig(t, c.GetCertificateDirectory(role))))
}

func requireRefusal(t *testing.T, err error, expected bulkmoverpb.Refusal_Reason) {
	t.Helper()
	if bulkmoverpb.GetRefusal(err).GetReason() != expected {
		t.Fatalf("error = %.300v; expected %v", err, expected)
	}
}

func TestPaddedBatchOverTheMessageLimitIsRefused(t *testing.T) {
	c := startSmallTLSCluster(t)
	mutation := &bulkmoverpb.Mutation{Key: []byte("key")}
	mutation.ProtoReflect().SetUnknown(protowire.AppendBytes(
		protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, bulkmoverpb.MaxMessageBytes)))
	_, err := bulkmoverpb.NewKVClient(c.connectWithRole(t, c.GetNodes()[3].Address, security.RoleClient)).Batch(
		newStepContext(t), &bulkmoverpb.BatchRequest{Partition: "p", Mutations: []*bulkmoverpb.Mutation{mutation}})
	requireRefusal(t, err, bulkmoverpb.Refusal_REASON_INVALID)
}

func TestLargeMetadataAndControlRequestsAreRefused(t *testing.T) {
	c := startSmallTLSCluster(t)
	connection, padding := c.connectWithRole(t, c.GetEndpoints()[0], security.RoleAdmin), strings.Repeat("x", 12<<10)
	t.Run("admin action", func(t *testing.T) {
		_, err := bulkmoverpb.NewAdminClient(connection).StartMove(newStepContext(t),
			&bulkmoverpb.StartMoveRequest{Partition: padding, ReversesMoveId: 1000})
		requireRefusal(t, err, bulkmoverpb.Refusal_REASON_INVALID)
	})
	t.Run("reflection", func(t *testing.T) {
		stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(newStepContext(t))
		requireNoError(t, err)
		_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{ // Recv returns the status.
			Host: padding, MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
		})
		_, err = stream.Recv()
		requireRefusal(t, err, bulkmoverpb.Refusal_REASON_INVALID)
	})
	t.Run("metadata", func(t *testing.T) {
		for _, value := range []string{padding[:4<<10], padding} {
			_, err := bulkmoverpb.NewAdminClient(connection).GetStatus(
				metadata.AppendToOutgoingContext(newStepContext(t), "baggage", value), &bulkmoverpb.GetStatusRequest{})
			if (err != nil) != (value == padding) {
				t.Errorf("a call with %d bytes of metadata has error %v", len(value), err)
			}
		}
	})
}

func TestHTTPRequestsAreBoundedInSizeAndTime(t *testing.T) {
	c := startSmallTLSCluster(t)
	for header, expectedStatus := range map[string]string{
		"Connection: close\r\nPadding: " + strings.Repeat("x", 14<<10): "431",
		// The body is never sent.
		"Content-Length: 1": "200",
	} {
		connection, err := tls.Dial("tcp", c.GetNodes()[3].HTTPAddress, c.newTLSConfig(t, ""))
		requireNoError(t, err)
		defer connection.Close()
		requireNoError(t, connection.SetDeadline(time.Now().Add(stepTimeout)))
		_, err = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n"+header+"\r\n\r\n")
		requireNoError(t, err)
		response, err := io.ReadAll(connection)
		if errors.Is(err, os.ErrDeadlineExceeded) || !strings.HasPrefix(string(response), "HTTP/1.1 "+expectedStatus) {
			t.Errorf("header %.30q: response %.30q, error %v; expected status %s and a closed connection",
				header, response, err, expectedStatus)
		}
	}
}

func TestHealthWatchesBlockNoOtherCall(t *testing.T) {
	c := startSmallTLSCluster(t)
	address := c.GetEndpoints()[0]
	// One connection gets only a part of a limit, so this ends at the first connection that gets no stream.
	for streamCount := 1; streamCount > 0; {
		health := grpc_health_v1.NewHealthClient(c.connectWithRole(t, address, security.RoleClient))
		for streamCount = 0; ; streamCount++ {
			stream, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			requireNoError(t, err)
			if _, err := stream.Recv(); err != nil {
				requireRefusal(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
				break
			}
		}
	}
	_, err := bulkmoverpb.NewDirectoryClient(c.connectWithRole(t, address, security.RoleClient)).Lookup(
		newStepContext(t), &bulkmoverpb.LookupRequest{Partition: "p"})
	requireNoError(t, err)
}

func TestUnfinishedCallsOfMonitorDoNotLockOutAdmin(t *testing.T) {
	c := startSmallTLSCluster(t)
	address := c.GetEndpoints()[0]
	getStatus := func(connection *grpc.ClientConn) error {
		_, err := bulkmoverpb.NewAdminClient(connection).GetStatus(newStepContext(t), &bulkmoverpb.GetStatusRequest{})
		return err
	}
	// This ends at the first connection whose first call is refused.
	for isAdmitted := true; isAdmitted; {
		connection := c.connectWithRole(t, address, security.RoleMonitor)
		for isAdmitted = false; ; isAdmitted = true {
			if err := getStatus(connection); err != nil {
				requireRefusal(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
				break
			}
			for range 256 {
				_, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, bulkmoverpb.Admin_GetStatus_FullMethodName)
				requireNoError(t, err)
			}
		}
	}
	requireNoError(t, getStatus(c.connectWithRole(t, address, security.RoleAdmin)))
}

func TestCallsForAnUnavailableGroupBlockNoOtherPartition(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true, GroupCount: 2, NodeArguments: []string{"--memory-limit", "1GiB"}})
	requireSuccess(t, c.addClientFlags("partition", "create", "unavailable", "--group", "2")...)
	for _, node := range c.GetNodes()[6:] {
		requireNoError(t, c.KillNode(node.ID))
	}
	// At most 42 of these values fit the node's limit.
	const callCount = 48
	value, results := make([]byte, 1<<20), make(chan error, callCount)
	connectClient := func() bulkmoverpb.KVClient {
		return bulkmoverpb.NewKVClient(c.connectWithRole(t, c.GetNodes()[3].Address, security.RoleClient))
	}
	for range callCount {
		service := connectClient()
		go func() {
			_, err := service.Put(t.Context(), &bulkmoverpb.PutRequest{Partition: "unavailable", Key: []byte("k"), Value: value})
			results <- err
		}()
	}
	if err := <-results; err == nil {
		t.Fatal("a write to a group without a node succeeded")
	}
	_, err := connectClient().Put(newStepContext(t), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("k"), Value: value})
	requireNoError(t, err)
}
