package endtoend

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// requireNodeFailure runs node's command with flags that override its own.
func (u user) requireNodeFailure(node localcluster.Node, expectedCause string, flags ...string) {
	u.t.Helper()
	command := u.newCommand()
	command.Args = append(append(command.Args, node.Command[1:]...), flags...)
	u.requireExit(command, 1, expectedCause)
}

func TestDevRestartsOnItsDataAndRefusesConflicts(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	u := startOwnCluster(t, directory, 2)
	expected := u.createPartition("p", 1, 2000)
	id := u.fetchObject("move", "start", "p", "--to", 2, "--max-rate", "10kB/s", "--detach").getInteger("id")

	node, freePorts := u.Nodes[3], []string{"--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0"}
	unusedDirectory := filepath.Join(t.TempDir(), "unused")
	u.requireNodeFailure(node, "address already in use", "--data-directory", unusedDirectory)
	_, err := os.Stat(unusedDirectory)
	requireEqual(t, "the data directory of a node that cannot listen is absent", os.IsNotExist(err), true)
	u.requireNodeFailure(node, "in use by another process", freePorts...)
	u.requireFailure("in use by another local cluster", "dev", "--dir", directory, "--base-port", 0)
	address, err := net.ResolveTCPAddr("tcp", node.Address)
	requireNoError(t, err)
	u.requireFailure("address already in use", "dev", "--dir", t.TempDir(), "--base-port", address.Port-1)

	requireNoError(t, u.stop())
	u.requireNodeFailure(node, "belongs to cluster", append(freePorts, "--cluster-id", "another")...)
	u.requireNodeFailure(node, "belongs to node 4", append(freePorts, "--id", "5")...)

	u = startOwnCluster(t, directory, 2)
	u.requireExport("p", expected)
	u.runCommand("move", "set-rate", id, 0)
	u.requireFields(u.fetchObject("move", "wait", id), object{"state": "completed"})
	u.requireExport("p", expected)
}
