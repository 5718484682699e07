package deploymenttest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

const lookupMethod = "/bulkmover.v1.Directory/Lookup"

// waitForLogLine waits until the log of every node has text expectedCount times.
func (c *testCluster) waitForLogLine(t *testing.T, text string, expectedCount int) {
	t.Helper()
	waitUntil(t, func() error {
		for _, node := range c.GetNodes() {
			if log := readFile(t, node.LogFile); strings.Count(log, text) < expectedCount {
				return fmt.Errorf("the log of node %d has %q under %d times:\n%s", node.ID, text, expectedCount, log)
			}
		}
		return nil
	})
}

func (c *testCluster) waitUntilRefused(t *testing.T, connection *grpc.ClientConn) {
	t.Helper()
	waitUntil(t, func() error {
		if isSent, err := c.callMethod(t, connection, lookupMethod); isSent {
			return fmt.Errorf("the connection is still accepted; a call gave %w", err)
		}
		return nil
	})
}

func (c *testCluster) openWorkingConnection(t *testing.T, config *tls.Config) *grpc.ClientConn {
	t.Helper()
	connection := openConnection(t, c.GetEndpoints()[0], credentials.NewTLS(config))
	if isSent, err := c.callMethod(t, connection, lookupMethod); !isSent {
		t.Fatal(err)
	}
	return connection
}

// TestAuthorityRotation follows docs/security.md.
func TestAuthorityRotation(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true, GroupCount: 2})
	nodeDirectory, adminDirectory :=
		c.GetCertificateDirectory(security.RoleNode), c.GetCertificateDirectory(security.RoleAdmin)
	newAuthority := filepath.Join(t.TempDir(), "ca")
	requireSuccess(t, "certs", "create-ca", newAuthority, "--cluster-id", c.GetClusterID())
	newPEM := readFile(t, filepath.Join(newAuthority, "ca.crt"))
	bothPEM := newPEM + readFile(t, filepath.Join(nodeDirectory, "ca.crt"))
	writeTrust := func(content string, directories ...string) {
		for _, directory := range directories {
			requireNoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), []byte(content), 0o644))
		}
	}
	nodesBefore := c.GetNodes()

	writeTrust(bothPEM, nodeDirectory, adminDirectory, newAuthority)
	c.waitForLogLine(t, "certificates loaded", 2)
	oldClient := c.openWorkingConnection(t, c.newTLSConfig(t, c.GetCertificateDirectory(security.RoleClient)))
	requireNoError(t, c.client.Put(newStepContext(t), "p", []byte("before"), []byte("1")))

	requireSuccess(t, "certs", "issue", nodeDirectory, "--ca", newAuthority, "--name", "renewed")
	requireSuccess(t, "certs", "issue", adminDirectory, "--ca", newAuthority)
	c.waitForLogLine(t, "name=renewed", 1)
	if isSent, err := c.callMethod(t, oldClient, lookupMethod); !isSent {
		t.Fatalf("while both CAs are trusted: %v", err)
	}

	writeTrust(newPEM, nodeDirectory, adminDirectory)
	c.waitForLogLine(t, "name=renewed", 2)
	c.waitUntilRefused(t, oldClient)
	// c.client was created with the old certificate, and the nodes' connections were closed too.
	waitUntil(t, func() error { return c.client.Put(newStepContext(t), "p", []byte("after"), []byte("2")) })
	requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "2")...)
	if output := requireSuccess(t, c.addClientFlags("export", "p")...); strings.Count(output, "\n") != 2 {
		t.Errorf("the export is %q; expected 2 records", output)
	}
	for index, node := range c.GetNodes() {
		if node.PID != nodesBefore[index].PID {
			t.Errorf("node %d has PID %d; expected %d", node.ID, node.PID, nodesBefore[index].PID)
		}
	}
}

func TestInvalidFilesKeepThePreviousCertificate(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	nodeDirectory := c.GetCertificateDirectory(security.RoleNode)
	requireNoError(t, os.WriteFile(filepath.Join(nodeDirectory, "tls.crt"), []byte("truncated"), 0o644))
	c.waitForLogLine(t, "the previous certificates stay in use", 1)
	requireSuccess(t, "certs", "issue", nodeDirectory, "--ca", c.getAuthorityDirectory(),
		"--role", "admin", "--name", "mistake")
	c.waitForLogLine(t, "the new certificate has role admin", 1)
	requireSuccess(t, c.addClientFlags("put", "p", "key", "value")...)
}

func TestExpiryClosesAnOpenConnection(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	directory := issueCertificate(t, c.getAuthorityDirectory(), c.GetClusterID(), security.RoleClient, 10*time.Second)
	c.waitUntilRefused(t, c.openWorkingConnection(t, c.newTLSConfig(t, directory)))
}

func TestCertificateOfAnotherHostIsNotLoaded(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	requireSuccess(t, "certs", "issue", c.GetCertificateDirectory(security.RoleNode), "--ca", c.getAuthorityDirectory(),
		"--hosts", "127.0.0.99")
	c.waitForLogLine(t, "is valid for 127.0.0.99, not 127.0.0.1", 1)
	requireSuccess(t, c.addClientFlags("put", "p", "key", "value")...)
}

func TestScraperReconnectsWithItsRenewedCertificate(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	// The first connection presents an expired certificate, and the second a valid one.
	configs := make(chan *tls.Config, 2)
	configs <- c.listUntrustedConfigs(t)["expired"]
	configs <- c.listRoleConfigs(t)["monitor"]
	config := c.newTLSConfig(t, "")
	config.GetClientCertificate = func(info *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return (<-configs).GetClientCertificate(info)
	}
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: stepTimeout}
	defer scraper.CloseIdleConnections()
	for _, expectedStatus := range []int{http.StatusForbidden, http.StatusOK} {
		response, err := scraper.Get("https://" + c.GetNodes()[3].HTTPAddress + "/metrics")
		requireNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != expectedStatus {
			t.Fatalf("the status is %s; expected %d", response.Status, expectedStatus)
		}
	}
}
