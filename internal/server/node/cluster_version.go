package node

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const identityRetryInterval = 5 * time.Second

// loadActiveVersion returns the cluster version that the identity file records. The data directory must be locked.
func loadActiveVersion(config Config) (*clusterpb.ActiveVersion, error) {
	stored, err := readIdentity(config.FS, config.FS.PathJoin(config.DataDirectory, identityFile))
	activeVersion := &clusterpb.ActiveVersion{}
	activeVersion.Raise(uint32(stored.FormatVersion))
	return activeVersion, err
}

// storeActiveVersion raises the format version of the identity file once the node has applied a higher cluster version.
// Until it has done so, the log's entry or snapshot of that version stops an earlier release.
func (n *node) storeActiveVersion(ctx context.Context) {
	for storedVersion := n.loadedVersion; storedVersion < clusterpb.MaxClusterVersion; {
		if n.replica.GetMoves().WaitUntil(ctx, func() bool { return n.activeVersion.Get() > storedVersion }) != nil {
			return
		}
		version, fs := n.activeVersion.Get(), n.config.FS
		err := durablefs.WriteJSON(fs, fs.PathJoin(n.config.DataDirectory, identityFile), newIdentity(n.config, int(version)))
		if err == nil {
			storedVersion = version
			n.logger.Info("a new cluster version is active", "cluster_version", version)
			continue
		}
		n.logger.Warn("cannot store the cluster version, and will retry", "file", identityFile, "error", err)
		if notify.Sleep(ctx, identityRetryInterval) != nil {
			return
		}
	}
}
