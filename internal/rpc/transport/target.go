package transport

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

const backupServicePrefix = peerServicePrefix + "Backup/"

// NewTarget returns the target of a call from this node to address.
func (c Config) NewTarget(address clusterpb.PeerAddress) clusterpb.Target {
	return c.ActiveVersion.NewTarget(c.ClusterID, address)
}

// checkCallTarget refuses a call of a peer service unless it names this node. A call of a public service need name
// nothing, but is refused if it names another cluster.
func (c Config) checkCallTarget(ctx context.Context, method string) error {
	if strings.HasPrefix(method, peerServicePrefix) {
		own := c.NewTarget(c.Address)
		// The caller is a command, which is no member and applies no entry. That of cluster version 5 keeps working.
		if strings.HasPrefix(method, backupServicePrefix) {
			own.ProtocolVersion = min(own.ProtocolVersion, uint64(clusterpb.ClusterVersion5))
		}
		return grpcpeer.CheckTarget(ctx, own)
	}
	clusterIDs := metadata.ValueFromIncomingContext(ctx, bulkmoverpb.ClusterIDHeader)
	clusterID := strings.Join(clusterIDs, ",")
	if len(clusterIDs) > 0 && clusterID != c.ClusterID {
		return bulkmoverpb.NewWrongNode(c.ClusterID, "the call is for cluster %q; this node is in cluster %q",
			clusterID, c.ClusterID)
	}
	return nil
}
