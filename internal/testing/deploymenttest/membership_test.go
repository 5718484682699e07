package deploymenttest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func TestAddedNodeReceivesTheGroupsData(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	c.writeRecords(t, 0, 20)
	added, err := c.AddNode(1)
	requireNoError(t, err)
	address := fmt.Sprintf("%d=%s", added.ID, added.Address)
	requireFailure(t, "group 9 does not exist", c.addClientFlags("node", "add", address, "--group", "9")...)
	requireFailure(t, "node IDs start at 1", c.addClientFlags("node", "replace", "0", "--with", address)...)
	requireSuccess(t, c.addClientFlags("node", "add", address, "--group", "1")...)
	waitUntil(t, func() error {
		output, err := runCommand(t, c.addClientFlags("partition", "verify", "p")...)
		if err == nil && strings.Count(output, " ok\n") != 4 {
			err = fmt.Errorf("expected 4 verified replicas:\n%s", output)
		}
		return err
	})
}
