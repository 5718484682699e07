// Package diskspace accounts for the disk space that moves can use.
//
// Each node subtracts only its own reservations from the free space that it reports. Nodes that share a file
// system would therefore promise the same space twice, so the accounting here is by file system.
package diskspace

import "github.com/porchester-graph/bulkmover/api/bulkmoverpb"

// Ledger holds the space of each file system of some groups.
type Ledger struct {
	nodesByGroup map[uint64][]nodeDisk
}

// nodeDisk is a node and its file system. Nodes that share one have the same pointer.
type nodeDisk struct {
	nodeID uint64
	*disk
}

type disk struct {
	// usableBytes is the free space beyond the margin, by the lowest report. reservedBytes can exceed it.
	usableBytes, reservedBytes uint64
}

// Space is what one more move into a group can use.
type Space struct {
	// AvailableBytes is the most that the move can write on each node.
	AvailableBytes uint64
	// NodeID is the group's node on the file system that sets AvailableBytes. Other moves hold
	// ReservedBytes of that file system.
	NodeID, ReservedBytes uint64
}

// NewLedger returns the ledger of groups. It omits the nodes that are down or have not reported.
func NewLedger(groups []*bulkmoverpb.GroupStatus) *Ledger {
	ledger, disksByID := &Ledger{nodesByGroup: map[uint64][]nodeDisk{}}, map[string]*disk{}
	for _, group := range groups {
		for _, node := range group.GetNodes() {
			if !node.Live || node.AppliedIndex == 0 && node.LogBytes == 0 && node.AvailableDiskBytes == 0 {
				continue
			}
			usableBytes := node.AvailableDiskBytes + node.ReservedDiskBytes
			shared := disksByID[node.FileSystemId]
			if shared == nil || node.FileSystemId == "" {
				shared = &disk{usableBytes: usableBytes}
				disksByID[node.FileSystemId] = shared
			}
			shared.usableBytes = min(shared.usableBytes, usableBytes)
			shared.reservedBytes += node.ReservedDiskBytes
			ledger.nodesByGroup[group.Id] = append(ledger.nodesByGroup[group.Id], nodeDisk{node.Id, shared})
		}
	}
	return ledger
}

// Reserve takes byteCount on each node of a group, for a move that the nodes' reports do not include.
func (l *Ledger) Reserve(groupID, byteCount uint64) {
	for _, each := range l.nodesByGroup[groupID] {
		each.reservedBytes += byteCount
	}
}

// Release reverts a call of Reserve.
func (l *Ledger) Release(groupID, byteCount uint64) {
	for _, each := range l.nodesByGroup[groupID] {
		each.reservedBytes -= byteCount
	}
}

// GetSpace returns the space of the group's fullest file system. isKnown is false if no node has reported.
func (l *Ledger) GetSpace(groupID uint64) (space Space, isKnown bool) {
	nodeCounts := map[*disk]uint64{}
	for _, each := range l.nodesByGroup[groupID] {
		nodeCounts[each.disk]++
	}
	for _, each := range l.nodesByGroup[groupID] {
		availableBytes := (each.usableBytes - min(each.usableBytes, each.reservedBytes)) / nodeCounts[each.disk]
		if !isKnown || availableBytes < space.AvailableBytes {
			space, isKnown = Space{
				AvailableBytes: availableBytes,
				NodeID:         each.nodeID,
				ReservedBytes:  each.reservedBytes,
			}, true
		}
	}
	return space, isKnown
}
