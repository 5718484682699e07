package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	identityFile = "node.json"
	// identityFormatVersion is that of a directory at clusterpb.MinClusterVersion. A higher format version is the cluster
	// version that the node has applied, so that an earlier release refuses the directory.
	identityFormatVersion = 2
)

// identity binds a data directory to one node.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        uint64 `json:"node_id"`
	Group         uint64 `json:"group"`
}

// lockDataDirectory creates or claims the data directory. It fails if another process has it, or if
// it belongs to another node.
func lockDataDirectory(fs vfs.FS, config Config) (io.Closer, error) {
	lock, err := lockDirectory(fs, config.DataDirectory)
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(fs, config.DataDirectory, newIdentity(config, identityFormatVersion)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func lockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	if err := durablefs.CreateDirectory(fs, directory); err != nil {
		return nil, fmt.Errorf("--data-directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s; it is in use by another process or is not writable: %w",
			directory, err)
	}
	return lock, nil
}

func newIdentity(config Config, formatVersion int) identity {
	return identity{FormatVersion: formatVersion, ClusterID: config.ClusterID, NodeID: config.ID, Group: config.Group}
}

func readIdentity(fs vfs.FS, path string) (stored identity, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return stored, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&stored); err != nil {
		return stored, fmt.Errorf("decode %s: %w", path, err)
	}
	return stored, nil
}

func checkIdentity(fs vfs.FS, directory string, expected identity) error {
	path := fs.PathJoin(directory, identityFile)
	switch stored, err := readIdentity(fs, path); {
	case errors.Is(err, os.ErrNotExist):
		return durablefs.WriteJSON(fs, path, expected)
	case err != nil:
		return err
	case stored.FormatVersion < 1 || stored.FormatVersion > int(clusterpb.MaxClusterVersion) ||
		stored.FormatVersion > expected.FormatVersion && stored.FormatVersion <= int(clusterpb.MinClusterVersion):
		return fmt.Errorf("%s has format version %d; this binary reads versions 1, %d and %d to %d",
			path, stored.FormatVersion, expected.FormatVersion, clusterpb.ClusterVersion5, clusterpb.MaxClusterVersion)
	case stored.ClusterID != expected.ClusterID:
		return fmt.Errorf("data directory %s belongs to cluster %q, not %q",
			directory, stored.ClusterID, expected.ClusterID)
	case stored.NodeID != expected.NodeID || stored.Group != expected.Group:
		return fmt.Errorf("data directory %s belongs to node %d of group %d, not node %d of group %d",
			directory, stored.NodeID, stored.Group, expected.NodeID, expected.Group)
	case stored.FormatVersion < expected.FormatVersion:
		return durablefs.WriteJSON(fs, path, expected)
	}
	return nil
}
