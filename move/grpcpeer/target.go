package grpcpeer

import (
	"context"
	"math"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	protocolVersionHeader = "bulkmover-protocol"
	groupHeader           = "bulkmover-group"
	nodeIDHeader          = "bulkmover-node"
)

// CallTarget names the receiver in every call of a connection. Pass it to grpc.WithPerRPCCredentials.
type CallTarget clusterpb.Target

// CheckTarget returns a status with REASON_WRONG_NODE unless the incoming call that has ctx names own.
func CheckTarget(ctx context.Context, own clusterpb.Target) error {
	return bulkmoverpb.ConvertToStatus(own.CheckCall(clusterpb.Target{
		ProtocolVersion: parseNumericHeader(ctx, protocolVersionHeader),
		ClusterID:       strings.Join(metadata.ValueFromIncomingContext(ctx, bulkmoverpb.ClusterIDHeader), ","),
		Group:           parseNumericHeader(ctx, groupHeader),
		NodeID:          parseNumericHeader(ctx, nodeIDHeader),
	}))
}

// GetRequestMetadata implements credentials.PerRPCCredentials, which adds t to every call of a connection.
func (t CallTarget) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{
		protocolVersionHeader:       strconv.FormatUint(t.ProtocolVersion, 10),
		bulkmoverpb.ClusterIDHeader: t.ClusterID,
		groupHeader:                 strconv.FormatUint(t.Group, 10),
		nodeIDHeader:                strconv.FormatUint(t.NodeID, 10),
	}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (CallTarget) RequireTransportSecurity() bool { return false }

// parseNumericHeader returns math.MaxUint64, which identifies no version, group or node, for a missing or malformed
// header.
func parseNumericHeader(ctx context.Context, key string) uint64 {
	value, err := strconv.ParseUint(strings.Join(metadata.ValueFromIncomingContext(ctx, key), ","), 10, 64)
	if err != nil {
		return math.MaxUint64
	}
	return value
}
