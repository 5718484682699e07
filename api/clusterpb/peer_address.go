package clusterpb

import "fmt"

// PeerAddress names one node of a group, and the HOST:PORT at which the caller expects it. A peer call can be
// sent only to a PeerAddress, and any other node at that HOST:PORT refuses the call. The zero value names no node.
type PeerAddress struct {
	// The fields are unexported, so that NewPeerAddress is the only way to build a value and none omits one.
	group, nodeID uint64
	hostPort      string
}

// NewPeerAddress returns the address of node nodeID of group.
func NewPeerAddress(group, nodeID uint64, hostPort string) PeerAddress {
	return PeerAddress{group: group, nodeID: nodeID, hostPort: hostPort}
}

// GetGroup returns the node's group.
func (a PeerAddress) GetGroup() uint64 { return a.group }

// GetNodeID returns the node's ID.
func (a PeerAddress) GetNodeID() uint64 { return a.nodeID }

// GetHostPort returns the address to dial.
func (a PeerAddress) GetHostPort() string { return a.hostPort }

// IsZero reports whether a names no node.
func (a PeerAddress) IsZero() bool { return a == PeerAddress{} }

func (a PeerAddress) String() string {
	return fmt.Sprintf("node %d of group %d at %s", a.nodeID, a.group, a.hostPort)
}

// Encode returns a as a message.
func (a PeerAddress) Encode() *EncodedPeerAddress {
	return &EncodedPeerAddress{Group: a.group, NodeId: a.nodeID, HostPort: a.hostPort}
}

// Decode returns the address that e holds.
func (e *EncodedPeerAddress) Decode() PeerAddress {
	return NewPeerAddress(e.GetGroup(), e.GetNodeId(), e.GetHostPort())
}
