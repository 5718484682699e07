package deploymenttest

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func TestNodeExportReturnsKeptCopy(t *testing.T) {
	c := startCluster(t, localcluster.Config{GroupCount: 2})
	c.writeRecords(t, 0, 20)
	expected := requireSuccess(t, c.addClientFlags("export", "p")...)
	requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "2", "--keep-source", "7d")...)
	c.writeRecords(t, 20, 20)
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
	if len(listed.Partitions) != 2 || listed.Partitions[0].KeptMoveID == 0 {
		t.Fatalf("the node lists %v; expected the kept copy of p, and q", listed.Partitions)
	}
	moveID := fmt.Sprint(listed.Partitions[0].KeptMoveID)
	for _, flags := range [][]string{nil, {"--kept-by", moveID}} {
		exported := requireSuccess(t, append([]string{"node", "export", node.DataDirectory, "p"}, flags...)...)
		if exported != expected {
			t.Errorf("with flags %q the export has %d bytes, which differ from the expected %d",
				flags, len(exported), len(expected))
		}
	}
	requireFailure(t, "no complete copy", "node", "export", node.DataDirectory, "q", "--kept-by", moveID)
}
