package clusterpb

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// protocolVersion changes when nodes of two releases can no longer interoperate.
const protocolVersion = 4

// Target is the node that a peer call is meant for. An address does not identify a node: another one, of any
// group or cluster, can take it over while callers still have it. See journal/call-targets.md.
type Target struct {
	ProtocolVersion uint64
	ClusterID       string
	Group, NodeID   uint64
}

// NewTarget returns the target of a call from this binary to address.
func NewTarget(clusterID string, address PeerAddress) Target {
	return Target{ProtocolVersion: protocolVersion, ClusterID: clusterID, Group: address.group, NodeID: address.nodeID}
}

// CheckCall returns a refusal with REASON_WRONG_NODE unless called is t, which is the receiving node. Every transport
// must call it before it acts on a peer's request.
func (t Target) CheckCall(called Target) error {
	if called.ProtocolVersion != t.ProtocolVersion {
		return messagepb.NewWrongNode(t.ClusterID, "the caller has protocol version %d; this node has %d",
			called.ProtocolVersion, t.ProtocolVersion)
	}
	if called != t {
		return messagepb.NewWrongNode(t.ClusterID, "the call is for %v; this is %v", called, t)
	}
	return nil
}

func (t Target) String() string {
	return fmt.Sprintf("node %d of group %d in cluster %q", t.NodeID, t.Group, t.ClusterID)
}
