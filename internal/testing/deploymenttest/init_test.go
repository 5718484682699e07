package deploymenttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// selectFreeAddresses returns addresses whose gRPC and HTTP ports are free. They are below the
// ephemeral range, and reserved, so no connection or other test takes one before its node starts. It first
// waits for a test slot for those nodes.
func selectFreeAddresses(t *testing.T, count int) (addresses []string) {
	testslot.Acquire(t)
	for port := 10000 + rand.IntN(20000); len(addresses) < count; port++ {
		var errs []error
		for _, candidate := range []int{port, port + 1000} {
			release, err := localcluster.ReservePort(candidate)
			if err == nil {
				t.Cleanup(release)
			}
			errs = append(errs, err)
		}
		if err := errors.Join(errs...); err == nil {
			addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
		} else if port > 31000 {
			t.Fatal(err)
		}
	}
	return addresses
}

func TestInitializedClusterRegistersItsGroupsAndUsesItsSpare(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "it's a #1 cluster")
	topologyFile, addresses := filepath.Join(t.TempDir(), "topology.txt"), selectFreeAddresses(t, 8)
	var processes []*exec.Cmd
	initializeAndStart := func(topology string, flags ...string) {
		requireNoError(t, os.WriteFile(topologyFile, []byte(topology), 0o644))
		var result struct {
			Nodes []struct {
				ConfigFile string `json:"config_file"`
			}
		}
		output := requireSuccess(t, append([]string{
			"cluster", "init", directory, "--cluster-id", "graph", "--topology", topologyFile,
			"--data-directory", filepath.Join(directory, "data"), "--json",
		}, flags...)...)
		requireNoError(t, json.Unmarshal([]byte(output), &result))
		for _, node := range result.Nodes[len(processes):] {
			process := exec.CommandContext(t.Context(), binaryPath, "node", "--config", node.ConfigFile, "--replace-after", "2s")
			process.Stderr = t.Output()
			requireNoError(t, process.Start())
			t.Cleanup(func() { _ = process.Wait() })
			processes = append(processes, process)
		}
	}
	runWithEnvironment := func(arguments ...string) error {
		script := append([]string{"-c", `. "$0" && exec "$@"`, filepath.Join(directory, "env.sh"), binaryPath},
			arguments...)
		if output, err := exec.CommandContext(newStepContext(t), "sh", script...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}

	topology := "0 " + addresses[0] + "\n1 " + strings.Join(addresses[1:4], " ") + "\n"
	initializeAndStart(topology)
	waitUntil(t, func() error { return runWithEnvironment("partition", "create", "p", "--group", "1") })
	requireNoError(t, runWithEnvironment("put", "p", "key", "value", "--certs", filepath.Join(directory, "client")))

	topology += "2 " + strings.Join(addresses[4:7], " ")
	initializeAndStart(topology)
	waitUntil(t, func() error { return runWithEnvironment("move", "start", "p", "--to", "2") })
	requireNoError(t, runWithEnvironment("get", "p", "key"))

	// A verification needs every member, so it succeeds only once the spare has replaced the dead one.
	initializeAndStart(topology, "--spares", addresses[7])
	requireNoError(t, processes[6].Process.Kill())
	waitUntil(t, func() error { return runWithEnvironment("partition", "verify", "p") })
	waitUntil(t, func() error { return runWithEnvironment("leader", "transfer", "2", "--to", "20001") })
}
