// Package deploymenttest checks TLS, "cluster init" and the operator's procedures in docs/ on real processes.
package deploymenttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const (
	stepTimeout  = 60 * time.Second
	pollInterval = 50 * time.Millisecond
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "bulkmover-deployment-")
	if err == nil {
		defer os.RemoveAll(directory)
		binaryPath, err = localcluster.BuildBinary(context.Background(), directory)
	}
	if err := errors.Join(err, os.Setenv("GOMAXPROCS", "2"), os.Unsetenv("BULKMOVER_CERTS")); err != nil {
		panic(err)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStepContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx := newStepContext(t)
	for err := check(); err != nil; err = check() {
		if ctx.Err() != nil {
			t.Fatalf("after %v: %v", stepTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// runCommand returns the standard output of bulkmover. The error holds its standard error.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(newStepContext(t), binaryPath, arguments...).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("bulkmover %s: %w: %s", strings.Join(arguments, " "), err, exitError.Stderr)
	}
	return string(output), err
}

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runCommand(t, arguments...)
	requireNoError(t, err)
	return output
}

func requireFailure(t *testing.T, expectedCause string, arguments ...string) {
	t.Helper()
	_, err := runCommand(t, arguments...)
	if _, stderr, _ := strings.Cut(fmt.Sprint(err), "exit status"); !strings.Contains(stderr, expectedCause) {
		t.Errorf("%q gave %v; expected a failure with %q", arguments, err, expectedCause)
	}
}

// testCluster has partition "p" in group 1.
type testCluster struct {
	*localcluster.Cluster
	directory string
	client    *client.Client
}

// startCluster makes t parallel.
func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	t.Parallel()
	testslot.Acquire(t)
	config.Binary, config.Directory, config.GroupCount = binaryPath, t.TempDir(), max(config.GroupCount, 1)
	cluster, err := localcluster.Start(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	c := &testCluster{Cluster: cluster, directory: config.Directory}
	c.client, err = cluster.NewClient()
	requireNoError(t, err)
	t.Cleanup(c.client.Close)
	requireSuccess(t, c.addClientFlags("partition", "create", "p", "--group", "1")...)
	return c
}

// addClientFlags inserts the endpoints and the admin certificate before the arguments, which may override them.
func (c *testCluster) addClientFlags(arguments ...string) []string {
	return append([]string{"--endpoints=" + strings.Join(c.GetEndpoints(), ","), "--certs=" +
		c.GetCertificateDirectory(security.RoleAdmin)}, arguments...)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func (c *testCluster) readLogs(t *testing.T) (logs string) {
	for _, node := range c.GetNodes() {
		logs += readFile(t, node.LogFile)
	}
	return logs
}
