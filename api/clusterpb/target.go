package clusterpb

import (
	"fmt"
	"math"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Target is the node that a peer call is meant for. An address does not identify a node: another one, of any
// group or cluster, can take it over while callers still have it. See journal/call-targets.md.
type Target struct {
	// ProtocolVersion is the caller's ActiveVersion, and MaxProtocolVersion the highest that its binary supports. The first
	// release sends no MaxProtocolVersion, and accepts only its own ProtocolVersion.
	ProtocolVersion, MaxProtocolVersion uint64
	ClusterID                           string
	Group, NodeID                       uint64
}

// NoGroup is the group of a spare, which takes the calls that name its node ID in any group.
const NoGroup uint64 = math.MaxUint64

// NewTarget returns the target of a call from this binary to address, at MinClusterVersion.
func NewTarget(clusterID string, address PeerAddress) Target {
	return Target{
		ProtocolVersion: uint64(MinClusterVersion), MaxProtocolVersion: uint64(MaxClusterVersion),
		ClusterID: clusterID, Group: address.group, NodeID: address.nodeID,
	}
}

// CheckCall returns a refusal with REASON_WRONG_NODE unless called is t, which is the receiving node, and each
// end supports the other's active version. Every transport must call it before it acts on a peer's request.
func (t Target) CheckCall(called Target) error {
	if called.ProtocolVersion < uint64(MinClusterVersion) || called.ProtocolVersion > t.MaxProtocolVersion ||
		max(called.ProtocolVersion, called.MaxProtocolVersion) < t.ProtocolVersion {
		return messagepb.NewWrongNode(t.ClusterID, "the caller has protocol version %d; this node has %d",
			called.ProtocolVersion, t.ProtocolVersion)
	}
	if called.ClusterID != t.ClusterID || called.Group != t.Group && t.Group != NoGroup || called.NodeID != t.NodeID {
		return messagepb.NewWrongNode(t.ClusterID, "the call is for %v; this is %v", called, t)
	}
	return nil
}

func (t Target) String() string {
	if t.Group == NoGroup {
		return fmt.Sprintf("spare %d in cluster %q", t.NodeID, t.ClusterID)
	}
	return fmt.Sprintf("node %d of group %d in cluster %q", t.NodeID, t.Group, t.ClusterID)
}
