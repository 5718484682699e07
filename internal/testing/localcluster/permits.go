package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	servernode "github.com/porchester-graph/bulkmover/internal/server/node"
)

func (c *Cluster) getPermitDirectory(nodeID uint64) string {
	return filepath.Join(c.config.Directory, "permits", strconv.FormatUint(nodeID, 10))
}

// preparePermits writes the permits of a new layout, or of one whose first start ended before any node had started.
// It requires mutex.
func (c *Cluster) preparePermits(isLayoutNew bool) error {
	if !isLayoutNew && slices.ContainsFunc(c.listNodesLocked(), hasDataDirectory) {
		return nil
	}
	for id := uint64(1); id <= nodesPerGroup; id++ {
		if !isLayoutNew && servernode.IsClusterPermitClaimed(c.getPermitDirectory(id)) {
			return fmt.Errorf("the cluster in %q has run before, but no node has its data directory; "+
				"put them back, or delete that directory to start a new cluster", c.config.Directory)
		}
		if err := os.RemoveAll(c.getPermitDirectory(id)); err != nil {
			return err
		}
		if err := servernode.WriteClusterPermit(c.getPermitDirectory(id), c.layout.ClusterID, id); err != nil {
			return err
		}
	}
	return nil
}

func hasDataDirectory(node Node) bool {
	_, err := os.Stat(node.DataDirectory)
	return !errors.Is(err, fs.ErrNotExist)
}
