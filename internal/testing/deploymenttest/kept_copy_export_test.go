package deploymenttest

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func TestNodeExportReturnsEveryKeptCopy(t *testing.T) {
	c := startCluster(t, localcluster.Config{GroupCount: 2})
	// Group 1 keeps the copies of two moves. expected has the newer first.
	var expected []string
	for round := range 2 {
		if round > 0 {
			requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "1")...)
		}
		c.writeRecords(t, 20*round, 20)
		expected = append([]string{requireSuccess(t, c.addClientFlags("export", "p")...)}, expected...)
		requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "2", "--keep-source", "7d")...)
	}
	// A verification needs every replica, so each then has the end of the move in its log.
	requireSuccess(t, c.addClientFlags("partition", "create", "q", "--group", "1")...)
	requireSuccess(t, c.addClientFlags("partition", "verify", "q")...)
	node := c.GetNodes()[3]
	requireNoError(t, c.KillNode(node.ID))

	var listed struct {
		Partitions []struct {
			Name       string
			KeptMoveID uint64 `json:"kept_move_id"`
		}
	}
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "node", "export", node.DataDirectory, "--json")), &listed))
	if len(listed.Partitions) != 3 {
		t.Fatalf("the node lists %v; expected two copies of p, and q", listed.Partitions)
	}
	olderMoveID := fmt.Sprint(listed.Partitions[1].KeptMoveID)
	for position, flags := range [][]string{nil, {"--kept-by", olderMoveID}} {
		exported := requireSuccess(t, append([]string{"node", "export", node.DataDirectory, "p"}, flags...)...)
		if exported != expected[position] {
			t.Errorf("with flags %q the export has %d bytes, which differ from the expected %d",
				flags, len(exported), len(expected[position]))
		}
	}
	requireFailure(t, "no complete copy", "node", "export", node.DataDirectory, "q", "--kept-by", olderMoveID)
}
