package scenario

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// detachStore replaces the directory of a node's only store with a dangling link, so that every flush fails with
// ENOENT. The exchange is atomic, because the node repairs a store that has no entry in its parent directory.
func (c *testCluster) detachStore(nodeID uint64) (attachStore func()) {
	storeDirectory := c.listFiles(nodeID, "stores/*")[0]
	detachedPath := filepath.Join(c.getNode(nodeID).DataDirectory, "detached")
	c.requireNoError(os.Symlink("missing", detachedPath))
	exchangePaths := func() {
		c.requireNoError(unix.Renameat2(unix.AT_FDCWD, storeDirectory, unix.AT_FDCWD, detachedPath, unix.RENAME_EXCHANGE))
	}
	exchangePaths()
	return exchangePaths
}
