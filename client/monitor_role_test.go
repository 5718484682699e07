package client

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

func TestMonitorRoleFindsTheNewControlLeader(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const clusterID = "own"
		authority, err := security.CreateAuthority(t.TempDir(), clusterID, 2*time.Hour)
		requireSuccess(t, err)
		issueCertificate := func(role security.Role, hosts ...string) string {
			directory := t.TempDir()
			requireSuccess(t, authority.Issue(directory,
				security.Request{Role: role, Name: "test", Hosts: hosts, Lifetime: time.Hour}))
			return directory
		}
		nodeCredentials, err := security.Load(issueCertificate(security.RoleNode, "127.0.0.1"))
		requireSuccess(t, err)
		var endpoints []string
		for _, handler := range []mockHandler{blockUntilCancelled, respondWith(nil)} {
			listener, member := listenInMemory(t), &mockNode{}
			member.setHandler(handler)
			server := transport.NewServer(transport.Config{ClusterID: clusterID, Credentials: nodeCredentials},
				grpc.UnaryInterceptor(member.serveCall))
			bulkmoverpb.RegisterDirectoryServer(server, bulkmoverpb.UnimplementedDirectoryServer{})
			bulkmoverpb.RegisterAdminServer(server, bulkmoverpb.UnimplementedAdminServer{})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			endpoints = append(endpoints, listener.Addr().String())
		}
		monitor := newTestClient(t, endpoints, WithCertificates(issueCertificate(security.RoleMonitor)))
		_, err = monitor.Admin().GetStatus(newKeepaliveFreeContext(t), &bulkmoverpb.GetStatusRequest{})
		requireSuccess(t, err)
	})
}
