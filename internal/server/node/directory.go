package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	identityFile = "node.json"
	// identityFormatVersion rises whenever an earlier release would misread anything in the directory. A node stores it
	// before it changes any other file, so that such a release refuses the directory.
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
	directory := config.DataDirectory
	if err := durablefs.CreateDirectory(fs, directory); err != nil {
		return nil, fmt.Errorf("--data-directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s; it is in use by another process or is not writable: %w",
			directory, err)
	}
	expected := identity{
		FormatVersion: identityFormatVersion, ClusterID: config.ClusterID, NodeID: config.ID, Group: config.Group,
	}
	if err := checkIdentity(fs, directory, expected); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkIdentity(fs vfs.FS, directory string, expected identity) error {
	path := fs.PathJoin(directory, identityFile)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return durablefs.WriteJSON(fs, path, expected)
	} else if err != nil {
		return err
	}
	defer file.Close()
	var stored identity
	switch err := json.NewDecoder(file).Decode(&stored); {
	case err != nil:
		return fmt.Errorf("decode %s: %w", path, err)
	case stored.FormatVersion < 1 || stored.FormatVersion > expected.FormatVersion:
		return fmt.Errorf("%s has format version %d; this binary reads versions 1 to %d",
			path, stored.FormatVersion, expected.FormatVersion)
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
