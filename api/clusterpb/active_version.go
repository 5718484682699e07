package clusterpb

import "sync/atomic"

// ActiveVersion is the highest cluster version that a node has applied, in this process or an earlier one. It is the
// protocol version of the node's calls, so a node that uses a version never talks to a binary that lacks it. The zero
// value and a nil pointer are at MinClusterVersion. It is safe for concurrent use.
type ActiveVersion struct{ version atomic.Uint32 }

// Get returns the version.
func (v *ActiveVersion) Get() uint32 {
	if v == nil {
		return MinClusterVersion
	}
	return max(v.version.Load(), MinClusterVersion)
}

// Raise sets the version, unless it is higher already or v is nil.
func (v *ActiveVersion) Raise(version uint32) {
	for v != nil {
		if current := v.version.Load(); current >= version || v.version.CompareAndSwap(current, version) {
			return
		}
	}
}

// NewTarget returns the target of a call to address, at the present version.
func (v *ActiveVersion) NewTarget(clusterID string, address PeerAddress) Target {
	target := NewTarget(clusterID, address)
	target.ProtocolVersion = uint64(v.Get())
	return target
}
