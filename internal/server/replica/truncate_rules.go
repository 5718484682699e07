package replica

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func (r *Replica) newStatusGetter(own *clusterpb.ReplicaStatus) catalog.StatusGetter {
	return func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
		if member.NodeId == r.config.NodeID {
			return own
		}
		return r.peers.getStatus(member)
	}
}

// IsTruncationSafe reports whether the replica with status own may truncate its log through index.
func IsTruncationSafe(
	own *clusterpb.ReplicaStatus, getStatus catalog.StatusGetter, index, logBytes, retentionBytes uint64,
) bool {
	isOverRetention := logBytes > retentionBytes
	if isOverRetention && canFollowPeerTruncation(own, getStatus, index) {
		// Over the cap, the replica truncates without waiting for its own flush. If it then crashes, the stores
		// that lose unflushed commands are repaired from a peer.
		return own.DurableIndex >= index || logBytes > LogCapFactor*retentionBytes
	}
	return own.DurableIndex >= index && canTruncate(own.Members, getStatus, index, isOverRetention)
}

// canTruncate reports whether the log through index may be deleted. Normally every replica must have made
// it durable, so that none needs repair. Past the retention a majority suffices.
func canTruncate(members []*clusterpb.Member, getStatus catalog.StatusGetter, index uint64, isOverRetention bool) bool {
	if !isOverRetention {
		return !slices.ContainsFunc(members, func(member *clusterpb.Member) bool {
			status := getStatus(member)
			return member.ReplicaId != 0 && (status.GetDurableIndex() < index || len(status.LaggingStoreIds) > 0)
		})
	}
	return catalog.IsMajorityDurable(members, getStatus, index)
}

// canFollowPeerTruncation reports whether a peer has truncated through index. That proves that a majority is
// durable through index, even if this replica cannot reach that majority or is not part of it. The proof ends
// once their stores are lost.
func canFollowPeerTruncation(own *clusterpb.ReplicaStatus, getStatus catalog.StatusGetter, index uint64) bool {
	return slices.ContainsFunc(own.Members,
		func(member *clusterpb.Member) bool { return getStatus(member).GetTruncatedIndex() >= index }) &&
		len(catalog.ListLogDependentStores(own.Members, getStatus, index)) == 0
}

// getPeerLogBytes returns an upper bound on how much of the log through index a peer still holds. A peer truncates
// later than this replica, so unless the leader counts these bytes, the peer's log can reach twice the cap. The
// result is the least among the other voters that are durable through index, so that a slow minority does not
// stop writes. It is 0 if there is no such voter.
func getPeerLogBytes(own *clusterpb.ReplicaStatus, getStatus catalog.StatusGetter, index uint64) uint64 {
	var sizes []uint64
	for _, member := range own.Members {
		status := getStatus(member)
		if !member.Voter || status == nil || status == own || status.DurableIndex < index {
			continue
		}
		if status.TruncatedIndex >= index {
			return 0
		}
		sizeBytes := status.Node.GetLogBytes()
		if own.TruncatedIndex == index && status.LastLogIndex >= own.LastLogIndex {
			// The peer's log includes all of this replica's, which starts after index.
			sizeBytes -= min(sizeBytes, own.Node.GetLogBytes())
		}
		sizes = append(sizes, sizeBytes)
	}
	if len(sizes) == 0 {
		return 0
	}
	return slices.Min(sizes)
}
