package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Earlier releases open only version 1, and would misread the log that this one writes.
func TestOpenedDirectoryLeavesFormatVersion1(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), ClusterID: "graph", Group: 1}
	path := filepath.Join(config.DataDirectory, identityFile)
	if err := os.WriteFile(path, []byte(`{"format_version":1,"cluster_id":"graph","node_id":4,"group":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		nodeID          uint64
		expectedVersion int
	}{{5, 1}, {4, 2}, {4, 2}} {
		config.ID = step.nodeID
		lock, err := lockDataDirectory(vfs.Default, config)
		if err == nil {
			err = lock.Close()
		}
		var stored identity
		content, _ := os.ReadFile(path)
		if json.Unmarshal(content, &stored) != nil || stored.FormatVersion != step.expectedVersion ||
			(err == nil) != (step.nodeID == 4) {
			t.Fatalf("node %d got %v and left %s; expected version %d", step.nodeID, err, content, step.expectedVersion)
		}
	}
}
