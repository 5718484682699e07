package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/strictjson"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	// PermitDirectoryVariable is the default of Config.PermitDirectory on the command line.
	PermitDirectoryVariable = "BULKMOVER_PERMIT_DIRECTORY"
	// NewClusterVariable sets Config.HasReusablePermit on the command line.
	NewClusterVariable = "BULKMOVER_NEW_CLUSTER"

	permitFile = "new-cluster.json"
	// permitClaimFile is separate from permitFile, so that another copy of the original files does not renew the permit.
	permitClaimFile = "claim.json"
)

// permitContent is the content of permitFile, which has no ReplicaID, and of permitClaimFile.
type permitContent struct {
	ClusterID string `json:"cluster_id"`
	NodeID    uint64 `json:"node_id"`
	// ReplicaID is random, and so identifies one data directory.
	ReplicaID uint64 `json:"replica_id,omitempty"`
}

// WriteClusterPermit creates permitDirectory with a one-time permit for the control node with nodeID.
func WriteClusterPermit(permitDirectory, clusterID string, nodeID uint64) error {
	if err := durablefs.CreateDirectory(vfs.Default, permitDirectory); err != nil {
		return err
	}
	return durablefs.WriteJSON(vfs.Default, filepath.Join(permitDirectory, permitFile), permitContent{ClusterID: clusterID, NodeID: nodeID})
}

// IsClusterPermitClaimed reports whether a data directory has used the permit in permitDirectory.
func IsClusterPermitClaimed(permitDirectory string) bool {
	_, err := os.Stat(filepath.Join(permitDirectory, permitClaimFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// claimClusterPermit returns the permit of the data directory with replicaID. It must precede the node's first answer.
func claimClusterPermit(config Config, replicaID uint64) clusterpb.ClusterPermit {
	isClaimed, err := claimOneTimePermit(config.PermitDirectory, permitContent{config.ClusterID, config.ID, replicaID})
	if err != nil {
		config.Logger.Warn("cannot use the permit for a new cluster", "permit_directory", config.PermitDirectory, "error", err)
	}
	switch {
	case isClaimed:
		return clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME
	case config.HasReusablePermit:
		return clusterpb.ClusterPermit_CLUSTER_PERMIT_REUSABLE
	}
	return clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE
}

// claimOneTimePermit reports whether permitDirectory durably holds claim. It stores claim if the permit has none yet.
func claimOneTimePermit(permitDirectory string, claim permitContent) (isClaimed bool, _ error) {
	if permitDirectory == "" {
		return false, nil
	}
	claimPath := filepath.Join(permitDirectory, permitClaimFile)
	if stored, err := readPermitContent(claimPath); !errors.Is(err, fs.ErrNotExist) {
		return err == nil && stored == claim, err
	}
	permit, err := readPermitContent(filepath.Join(permitDirectory, permitFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case permit != permitContent{ClusterID: claim.ClusterID, NodeID: claim.NodeID}:
		return false, errors.New(permitFile + " has another cluster_id or node_id than this node")
	}
	err = durablefs.WriteJSON(vfs.Default, claimPath, claim)
	return err == nil, err
}

func readPermitContent(path string) (content permitContent, _ error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return content, err
	}
	err = strictjson.Unmarshal(encoded, &content)
	return content, err
}
