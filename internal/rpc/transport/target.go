package transport

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// protocolVersion changes when nodes of two releases can no longer interoperate.
	protocolVersion = 3

	protocolVersionHeader = "bulkmover-protocol"
	groupHeader           = "bulkmover-group"
	nodeIDHeader          = "bulkmover-node"
)

// Target is the node that a peer call is meant for. An address does not identify a node: another one, of any
// group or cluster, can take it over while callers still have it. See journal/call-targets.md.
type Target struct {
	ProtocolVersion uint64
	ClusterID       string
	Group, NodeID   uint64
}

// NewTarget returns the target of a call from this node to address.
func (c Config) NewTarget(address clusterpb.PeerAddress) Target {
	return Target{
		ProtocolVersion: protocolVersion, ClusterID: c.ClusterID, Group: address.GetGroup(),
		NodeID: address.GetNodeID(),
	}
}

// CheckTarget returns a refusal with REASON_WRONG_NODE unless target is this node. Every transport must call it
// before it acts on a peer's request.
func (c Config) CheckTarget(target Target) error {
	if target.ProtocolVersion != protocolVersion {
		return bulkmoverpb.NewWrongNode(c.ClusterID, "the caller has protocol version %d; this node has %d",
			target.ProtocolVersion, protocolVersion)
	}
	if own := c.NewTarget(c.Address); target != own {
		return bulkmoverpb.NewWrongNode(c.ClusterID, "the call is for %v; this is %v", target, own)
	}
	return nil
}

func (t Target) String() string {
	return fmt.Sprintf("node %d of group %d in cluster %q", t.NodeID, t.Group, t.ClusterID)
}

// GetRequestMetadata implements credentials.PerRPCCredentials, which adds t to every call of a connection.
func (t Target) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{
		protocolVersionHeader:       strconv.FormatUint(t.ProtocolVersion, 10),
		bulkmoverpb.ClusterIDHeader: t.ClusterID,
		groupHeader:                 strconv.FormatUint(t.Group, 10),
		nodeIDHeader:                strconv.FormatUint(t.NodeID, 10),
	}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (Target) RequireTransportSecurity() bool { return false }

// checkCallTarget applies CheckTarget to a call of a peer service. A call of a public service need name nothing,
// but is refused if it names another cluster.
func (c Config) checkCallTarget(ctx context.Context, method string) error {
	clusterIDs := metadata.ValueFromIncomingContext(ctx, bulkmoverpb.ClusterIDHeader)
	clusterID := strings.Join(clusterIDs, ",")
	if !strings.HasPrefix(method, peerServicePrefix) {
		if len(clusterIDs) > 0 && clusterID != c.ClusterID {
			return bulkmoverpb.NewWrongNode(c.ClusterID, "the call is for cluster %q; this node is in cluster %q",
				clusterID, c.ClusterID)
		}
		return nil
	}
	return c.CheckTarget(Target{
		ProtocolVersion: parseNumericHeader(ctx, protocolVersionHeader),
		ClusterID:       clusterID,
		Group:           parseNumericHeader(ctx, groupHeader),
		NodeID:          parseNumericHeader(ctx, nodeIDHeader),
	})
}

// parseNumericHeader returns math.MaxUint64, which identifies no version, group or node, for a missing or malformed
// header.
func parseNumericHeader(ctx context.Context, key string) uint64 {
	value, err := strconv.ParseUint(strings.Join(metadata.ValueFromIncomingContext(ctx, key), ","), 10, 64)
	if err != nil {
		return math.MaxUint64
	}
	return value
}
