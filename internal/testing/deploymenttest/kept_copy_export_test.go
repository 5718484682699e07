package deploymenttest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// waitForNewScrubPass waits for a pass that begins after the call, and so flushes the store in directory.
func waitForNewScrubPass(t *testing.T, directory string) {
	for range 2 {
		startedAt := time.Now()
		waitUntil(t, func() error {
			var progress partition.ScrubProgress
			content, _ := os.ReadFile(filepath.Join(directory, "scrub.json"))
			if json.Unmarshal(content, &progress) != nil || !progress.CompletedAt.After(startedAt) {
				return fmt.Errorf("the scrub's progress is %q", content)
			}
			return nil
		})
	}
}

func TestNodeExportReturnsKeptCopy(t *testing.T) {
	c := startCluster(t, localcluster.Config{GroupCount: 2, NodeArguments: []string{"--scrub-interval", "1s"}})
	c.writeRecords(t, 0, 20)
	expected := requireSuccess(t, c.addClientFlags("export", "p")...)
	requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "2", "--keep-source", "7d")...)
	c.writeRecords(t, 20, 20)
	// A verification needs every replica, so each then has the end of the move in its log.
	requireSuccess(t, c.addClientFlags("partition", "create", "q", "--group", "1")...)
	requireSuccess(t, c.addClientFlags("partition", "verify", "q")...)
	node := c.GetNodes()[3]
	waitForNewScrubPass(t, filepath.Join(node.DataDirectory, "stores", "1"))
	requireNoError(t, c.KillNode(node.ID))

	var listed struct {
		Partitions []struct {
			Name       string
			KeptMoveID uint64 `json:"kept_move_id"`
		}
	}
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "node", "export", node.DataDirectory, "--json")), &listed))
	if len(listed.Partitions) != 1 || listed.Partitions[0].Name != "q" {
		t.Fatalf("the node lists %v; expected only q, which its group owns", listed.Partitions)
	}
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "node", "export", node.DataDirectory, "--json", "--old-copies")), &listed))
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

	// A full repair begins with this rename.
	storePaths, err := filepath.Glob(filepath.Join(node.DataDirectory, "stores", "*"))
	requireNoError(t, err)
	for _, path := range storePaths {
		requireNoError(t, os.Rename(path, path+partition.SupersededSuffix))
	}
	if exported := requireSuccess(t, "node", "export", node.DataDirectory, "p", "--superseded"); exported != expected {
		t.Errorf("the superseded copy has %d bytes, which differ from the expected %d", len(exported), len(expected))
	}
}
