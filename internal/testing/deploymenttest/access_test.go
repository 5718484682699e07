package deploymenttest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

// permittedRoles has one method of each service, and a second of Admin, whose reads need a lower role.
var permittedRoles = map[string][]string{
	"/bulkmover.v1.KV/Get":                                           {"client", "admin", "node"},
	"/bulkmover.v1.Directory/Lookup":                                 {"client", "admin", "node"},
	"/grpc.health.v1.Health/Check":                                   {"client", "admin", "node"},
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      {"client", "admin", "node"},
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": {"client", "admin", "node"},
	"/bulkmover.v1.Admin/GetStatus":                                  {"monitor", "admin", "node"},
	"/bulkmover.v1.Admin/CancelMove":                                 {"admin", "node"},
	"/bulkmover.cluster.v1.Backup/WatchStore":                        {"admin", "node"},
	"/bulkmover.cluster.v1.Peer/GetGroupStatus":                      {"node"},
	"/bulkmover.cluster.v1.SpareRegistry/AnnounceSpare":              {"node"},
	"/bulkmover.cluster.v1.SpareRegistry/SetAnnouncements":           {"node"},
	"/bulkmover.cluster.v1.ProgressRecorder/GetGroupProgress":        {"node"},
	"/bulkmover.cluster.v1.RaftTransport/Send":                       {"node"},
}

// issueCertificate returns a new certificate directory from the CA in authorityDirectory, which it creates if
// necessary.
func issueCertificate(
	t *testing.T, authorityDirectory, clusterID string, role security.Role, lifetime time.Duration,
) string {
	authority, err := security.OpenAuthority(authorityDirectory, clusterID)
	requireNoError(t, err)
	directory, request := t.TempDir(), security.Request{Role: role, Name: "tester", Lifetime: lifetime}
	if role == security.RoleNode {
		request.Hosts = []string{"127.0.0.1"}
	}
	requireNoError(t, authority.Issue(directory, request))
	return directory
}

func (c *testCluster) getAuthorityDirectory() string {
	return filepath.Join(c.directory, "certs", "ca")
}

// newTLSConfig uses only crypto/tls, as a client in another language would. It presents the certificate in
// directory whether or not that is valid, or none if directory is empty.
func (c *testCluster) newTLSConfig(t *testing.T, directory string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(
		[]byte(readFile(t, filepath.Join(c.GetCertificateDirectory(security.RoleAdmin), "ca.crt"))))
	if directory != "" {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"),
			filepath.Join(directory, "tls.key"))
		requireNoError(t, err)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &certificate, nil
		}
	}
	return config
}

func (c *testCluster) listRoleConfigs(t *testing.T) map[string]*tls.Config {
	configs := map[string]*tls.Config{}
	for _, role := range security.Roles {
		configs[string(role)] = c.newTLSConfig(t, c.GetCertificateDirectory(role))
	}
	return configs
}

// listUntrustedConfigs claims the node role, which every service permits.
func (c *testCluster) listUntrustedConfigs(t *testing.T) map[string]*tls.Config {
	return map[string]*tls.Config{
		"no certificate": c.newTLSConfig(t, ""),
		"another cluster": c.newTLSConfig(t,
			issueCertificate(t, t.TempDir(), "other", security.RoleNode, time.Hour)),
		"another CA with the cluster ID": c.newTLSConfig(t,
			issueCertificate(t, t.TempDir(), c.GetClusterID(), security.RoleNode, time.Hour)),
		"expired": c.newTLSConfig(t,
			issueCertificate(t, c.getAuthorityDirectory(), c.GetClusterID(), security.RoleNode, time.Nanosecond)),
	}
}

func openConnection(
	t *testing.T, address string, transportCredentials credentials.TransportCredentials,
) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy())
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// callMethod sends an empty request with a peer's headers. isSent is false if no connection was established.
func (c *testCluster) callMethod(t *testing.T, connection *grpc.ClientConn, method string) (isSent bool, err error) {
	nodes := c.GetNodes()
	node := nodes[slices.IndexFunc(nodes,
		func(node localcluster.Node) bool { return connection.Target() == "passthrough:///"+node.Address })]
	target := transport.Config{ClusterID: c.GetClusterID()}.NewTarget(clusterpb.NewPeerAddress(node.Group,
		node.ID, node.Address))
	ctx, cancel := context.WithCancel(newStepContext(t))
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method,
		grpc.PerRPCCredentials(grpcpeer.CallTarget(target)))
	if err != nil {
		return false, err
	}
	_, _ = stream.SendMsg(&bulkmoverpb.Empty{}), stream.CloseSend() // RecvMsg returns the status.
	return true, stream.RecvMsg(&bulkmoverpb.Empty{})
}

func TestEachServiceChecksTheCertificate(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	untrusted := map[string]credentials.TransportCredentials{"plaintext": insecure.NewCredentials()}
	for name, config := range c.listUntrustedConfigs(t) {
		untrusted[name] = credentials.NewTLS(config)
	}
	oldVersion := c.listRoleConfigs(t)["node"]
	oldVersion.MaxVersion = tls.VersionTLS12
	untrusted["TLS 1.2"] = credentials.NewTLS(oldVersion)

	// Every node is called, so that leaders, followers and forwarding nodes are all covered.
	for _, node := range c.GetNodes() {
		for name, transportCredentials := range untrusted {
			connection := openConnection(t, node.Address, transportCredentials)
			for method := range permittedRoles {
				if isSent, err := c.callMethod(t, connection, method); isSent || status.Code(err) != codes.Unavailable {
					t.Errorf("node %d, %s, %s: got %v; expected a refused connection", node.ID, name, method, err)
				}
			}
		}
		for role, config := range c.listRoleConfigs(t) {
			connection := openConnection(t, node.Address, credentials.NewTLS(config))
			for method, roles := range permittedRoles {
				isSent, err := c.callMethod(t, connection, method)
				// Only the control group serves ProgressRecorder and SpareRegistry.
				isServed := node.Group == 0 || !strings.Contains(method, "ProgressRecorder") && !strings.Contains(method, "SpareRegistry")
				isMissing := isServed && status.Code(err) == codes.Unimplemented
				isDenied := status.Code(err) == codes.PermissionDenied
				if !isSent || isMissing || isDenied == slices.Contains(roles, role) {
					t.Errorf("node %d, role %s, %s: got %v; the permitted roles are %v",
						node.ID, role, method, err, roles)
				}
			}
		}
	}

	connection := openConnection(t, c.GetEndpoints()[0], credentials.NewTLS(c.listRoleConfigs(t)["client"]))
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(newStepContext(t))
	requireNoError(t, err)
	requireNoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	}))
	response, err := stream.Recv()
	requireNoError(t, err)
	services, coveredServices := map[string]bool{}, map[string]bool{}
	for _, service := range response.GetListServicesResponse().GetService() {
		services[service.GetName()] = true
	}
	for method := range permittedRoles {
		coveredServices[strings.Split(method, "/")[1]] = true
	}
	if !maps.Equal(services, coveredServices) {
		t.Errorf("the node has the services %v; permittedRoles covers %v", services, coveredServices)
	}
}

func TestForwardedAdminActionKeepsItsCaller(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	dataNode, configs := c.GetNodes()[3], c.listRoleConfigs(t)
	ctx := metadata.AppendToOutgoingContext(newStepContext(t), "bulkmover-caller-bin", "claimed-name")
	createPartition := func(role, name string) error {
		admin := bulkmoverpb.NewAdminClient(openConnection(t, dataNode.Address, credentials.NewTLS(configs[role])))
		_, err := admin.CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: name, Group: 1})
		return err
	}
	if err := createPartition("client", "denied"); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a client's forwarded CreatePartition gave %v; expected PermissionDenied", err)
	}
	requireFailure(t, "does not exist", c.addClientFlags("partition", "show", "denied")...)
	requireNoError(t, createPartition("admin", "forwarded"))
	_, err := c.client.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "direct", Group: 1})
	requireNoError(t, err)

	logs := c.readLogs(t)
	for _, pattern := range []string{
		`forwarded.*caller="admin at [\d.:]+ through node at [\d.:]+"`, `direct.*caller="admin at [\d.:]+"`,
	} {
		if !regexp.MustCompile(pattern).MatchString(logs) || strings.Contains(logs, "claimed-name") {
			t.Errorf("the logs lack %s, or have the name that the caller claimed:\n%s", pattern, logs)
		}
	}
}

func TestHTTPPathsCheckTheCertificate(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	configs := c.listRoleConfigs(t)
	for name, config := range c.listUntrustedConfigs(t) {
		configs[name] = config
	}
	administrators, monitors := []string{"admin", "node"}, []string{"monitor", "admin", "node"}
	for path, roles := range map[string][]string{
		"/healthz": nil, "/readyz": nil, "/metrics": monitors, "/": monitors, "/static/refresh.js": monitors,
		"/debug/pprof/": administrators, "/debug/pprof/heap": administrators,
		"/healthz/../debug/pprof/": administrators,
	} {
		for name, config := range configs {
			httpClient := &http.Client{
				Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: stepTimeout,
			}
			response, err := httpClient.Get("https://" + c.GetNodes()[3].HTTPAddress + path)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
			if isPermitted := roles == nil ||
				slices.Contains(roles, name); isPermitted == (response.StatusCode == http.StatusForbidden) {
				t.Errorf("%s, %s: got %s %.200q; the permitted roles are %v", name, path, response.Status, body, roles)
			}
		}
	}
}

func TestCommandsNameTheCauseOfARefusal(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	plaintext, err := localcluster.Start(t.Context(),
		localcluster.Config{Binary: binaryPath, Directory: t.TempDir(), GroupCount: 1})
	requireNoError(t, err)
	defer func() { requireNoError(t, plaintext.Stop()) }()
	for flag, cause := range map[string]string{
		"--certs=":               "the client needs certificates (--certs",
		"--certs=" + t.TempDir(): "ca.crt: no such file",
		"--certs=" + c.GetCertificateDirectory(
			security.RoleClient): `certificate "client" has role client; role monitor is required`,
		"--certs=" + issueCertificate(t, t.TempDir(), "other", security.RoleAdmin,
			time.Hour): fmt.Sprintf(`belongs to cluster \"%s\", not \"other\"`, c.GetClusterID()),
		"--certs=" + issueCertificate(t, t.TempDir(), c.GetClusterID(), security.RoleAdmin,
			time.Hour): "signed by unknown authority",
		"--certs=" + issueCertificate(t, c.getAuthorityDirectory(), c.GetClusterID(), security.RoleAdmin,
			time.Nanosecond): `certificate "tester" expired at`,
		"--endpoints=" + plaintext.GetEndpoints()[0]: "the node does not use TLS",
	} {
		requireFailure(t, cause, c.addClientFlags("status", flag)...)
	}

	monitor, err := c.NewClient(client.WithCertificates(c.GetCertificateDirectory(security.RoleMonitor)))
	requireNoError(t, err)
	defer monitor.Close()
	if err := monitor.Put(newStepContext(t), "p", []byte("key"), nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a denied write gave %v; expected ErrInvalid", err)
	}
}

func TestMonitorReadsStatusAndChangesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	asMonitor := func(command string) []string {
		return c.addClientFlags(append(strings.Fields(command),
			"--certs="+c.GetCertificateDirectory(security.RoleMonitor))...)
	}
	for _, command := range []string{"status", "top", "partition list", "partition show p", "move list"} {
		if output, err := exec.Command(binaryPath, asMonitor(command)...).CombinedOutput(); err != nil {
			t.Errorf("%q failed: %v: %s", command, err, output)
		}
	}
	for _, command := range []string{"partition verify p", "move cancel 1", "leader transfer 1"} {
		requireFailure(t, "role admin is required", asMonitor(command)...)
	}
	requireFailure(t, "role client is required", asMonitor("get p key")...)
}

func TestNodeRefusesAnUnsafeStart(t *testing.T) {
	t.Parallel()
	authority, dataDirectory := t.TempDir(), filepath.Join(t.TempDir(), "data")
	nodeCertificate := issueCertificate(t, authority, "c", security.RoleNode, time.Hour)
	for _, test := range []struct{ flags, cause string }{
		{"--listen=0.0.0.0:0", "--listen: listen tcp 0.0.0.0:0: an address beyond loopback requires TLS"},
		{"--listen=:0", "beyond loopback requires TLS"},
		{"--listen=[::]:0", "beyond loopback requires TLS"},
		{"--http-listen=:0", "--http-listen: listen tcp :0: an address beyond loopback requires TLS"},
		{"--insecure --certs=" + nodeCertificate, "--insecure conflicts with --certs"},
		{"--cluster-id=d --certs=" + nodeCertificate, `belongs to cluster "c", not "d"`},
		{"--peers=2=127.0.0.2:0 --id=2 --certs=" + nodeCertificate, "valid for 127.0.0.1, not 127.0.0.2"},
		{"--certs=" + issueCertificate(t, authority, "c", security.RoleAdmin,
			time.Hour), "has role admin; role node is required"},
	} {
		arguments := []string{
			"node", "--cluster-id=c", "--id=1", "--peers=1=127.0.0.1:0", "--control=127.0.0.1:0",
			"--data-directory=" + dataDirectory,
		}
		requireFailure(t, test.cause, append(arguments, strings.Fields(test.flags)...)...)
	}
	if _, err := os.Stat(dataDirectory); err == nil {
		t.Error("a refused start created the data directory")
	}
}
