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
	protocolVersionHeader    = "bulkmover-protocol"
	maxProtocolVersionHeader = "bulkmover-max-protocol"
	groupHeader              = "bulkmover-group"
	nodeIDHeader             = "bulkmover-node"
)

// CallTarget names the receiver in every call of a connection. Pass it to grpc.WithPerRPCCredentials.
type CallTarget clusterpb.Target

// VersionedCallTarget is a CallTarget whose protocol version follows ActiveVersion.
type VersionedCallTarget struct {
	CallTarget
	ActiveVersion *clusterpb.ActiveVersion
}

// CheckTarget returns a status with REASON_WRONG_NODE unless the incoming call that has ctx names own.
func CheckTarget(ctx context.Context, own clusterpb.Target) error {
	maxProtocolVersion := parseNumericHeader(ctx, maxProtocolVersionHeader)
	if maxProtocolVersion == math.MaxUint64 {
		maxProtocolVersion = 0
	}
	return bulkmoverpb.ConvertToStatus(own.CheckCall(clusterpb.Target{
		MaxProtocolVersion: maxProtocolVersion,
		ProtocolVersion:    parseNumericHeader(ctx, protocolVersionHeader),
		ClusterID:          strings.Join(metadata.ValueFromIncomingContext(ctx, bulkmoverpb.ClusterIDHeader), ","),
		Group:              parseNumericHeader(ctx, groupHeader),
		NodeID:             parseNumericHeader(ctx, nodeIDHeader),
	}))
}

// GetRequestMetadata implements credentials.PerRPCCredentials, which adds t to every call of a connection.
func (t CallTarget) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{
		protocolVersionHeader:       strconv.FormatUint(t.ProtocolVersion, 10),
		maxProtocolVersionHeader:    strconv.FormatUint(t.MaxProtocolVersion, 10),
		bulkmoverpb.ClusterIDHeader: t.ClusterID,
		groupHeader:                 strconv.FormatUint(t.Group, 10),
		nodeIDHeader:                strconv.FormatUint(t.NodeID, 10),
	}, nil
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (t VersionedCallTarget) GetRequestMetadata(ctx context.Context, uris ...string) (map[string]string, error) {
	t.ProtocolVersion = uint64(t.ActiveVersion.Get())
	return t.CallTarget.GetRequestMetadata(ctx, uris...)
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
