package replacement

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
)

// minFreeBytes is what a repair leaves free.
const minFreeBytes = 512 << 20

// getCopyBytes returns the disk space that a new replica of group takes.
func getCopyBytes(group *messagepb.GroupStatus) uint64 {
	return group.ReplicaBytes + group.ReplicaBytes/10
}

// deductRunningCopies lowers the free space of spares by what replacements and moves have yet to write to their file systems.
func (p *Planner) deductRunningCopies(spares []*messagepb.SpareStatus, snapshot Snapshot, reservations map[uint64]uint64) {
	for _, group := range snapshot.Groups {
		for _, node := range group.Nodes {
			pendingBytes := node.ReservedDiskBytes
			if p.isReplacing(node) && !node.Voter {
				pendingBytes += getCopyBytes(group) - min(node.ReceivedRepairBytes, group.ReplicaBytes)
			}
			if pendingBytes > 0 {
				deductFreeBytes(spares, node, pendingBytes)
			}
		}
	}
	for _, spare := range snapshot.Spares {
		if groupID, isReserved := reservations[spare.Id]; isReserved {
			if index := slices.IndexFunc(snapshot.Groups, func(group *messagepb.GroupStatus) bool { return group.Id == groupID }); index >= 0 {
				deductFreeBytes(spares, describeSpare(spare), getCopyBytes(snapshot.Groups[index]))
			}
		}
	}
}

// deductFreeBytes lowers the free space of the spares on the file system of writer. A node that has not reported its
// file system, such as a replacement that has yet to join, counts as on every one of its host.
func deductFreeBytes(spares []*messagepb.SpareStatus, writer *messagepb.NodeStatus, byteCount uint64) {
	for _, spare := range spares {
		isShared := spare.FileSystemId == writer.FileSystemId
		if spare.FileSystemId == "" || writer.FileSystemId == "" {
			isShared = failuredomain.Host.GetDomain(describeSpare(spare)) == failuredomain.Host.GetDomain(writer)
		}
		if isShared {
			spare.FreeDiskBytes -= min(spare.FreeDiskBytes, byteCount)
		}
	}
}
