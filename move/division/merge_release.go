package division

import (
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// absentReplicaTimeout is how long the source of a merge stays for a replica that is down or lagging. That replica must
// otherwise copy the merged store in full.
const absentReplicaTimeout = 20 * time.Second

// release follows the replicas of one merge's target.
type release struct {
	proposalID uint64
	polledAt   time.Time
	replicas   map[clusterpb.PeerAddress]*mergingReplica
}

type mergingReplica struct {
	callID uint64
	// hasMerged is from the latest answer. applyingAt is when the replica last followed the log without having merged.
	hasMerged  bool
	applyingAt time.Time
}

// stepReleases releases the source of a merge once a majority has applied that merge, which is durable, and no other
// replica is about to.
func (d *Divider) stepReleases(current *catalog.Catalog, group *clusterpb.GroupAddress) {
	ids, now := current.ListMergeSources(), d.calls.Now
	maps.DeleteFunc(d.releases, func(id uint64, _ *release) bool { return !slices.Contains(ids, id) })
	for _, id := range ids {
		if d.releases[id] == nil {
			d.releases[id] = &release{replicas: map[clusterpb.PeerAddress]*mergingReplica{}}
		}
		running, source := d.releases[id], current.GetStore(id).MergeSource
		if now.Sub(running.polledAt) < pollInterval || d.calls.IsOutstanding(running.proposalID) {
			continue
		}
		running.polledAt = now
		if current.GetStore(source.TargetStoreId) == nil || d.pollMergeTarget(running, source, current.GetMembers(), group) {
			command := &clusterpb.Command{Kind: &clusterpb.Command_ReleaseMergeSource{ReleaseMergeSource: &clusterpb.ReleaseMergeSource{StoreId: id}}}
			running.proposalID = transfer.StartCall(d.calls, d.address, command, callTimeout, func(*clusterpb.ProposeResponse, error) {})
		}
	}
}

// pollMergeTarget reports whether the replicas' latest answers permit the release of source.
func (d *Divider) pollMergeTarget(running *release, source *clusterpb.MergeSource, members []*clusterpb.Member, group *clusterpb.GroupAddress) bool {
	mergedCount, isAwaited := 0, false
	for _, address := range group.ListAddresses() {
		if running.replicas[address] == nil {
			running.replicas[address] = &mergingReplica{applyingAt: d.calls.Now}
		}
		polled := running.replicas[address]
		if polled.hasMerged && catalog.FindMember(members, address.GetNodeID()).GetVoter() {
			mergedCount++
		}
		isAwaited = isAwaited || !polled.hasMerged && d.calls.Now.Sub(polled.applyingAt) < absentReplicaTimeout
		if d.calls.IsOutstanding(polled.callID) {
			continue
		}
		request := &clusterpb.WatchStoreRequest{StoreId: source.TargetStoreId}
		polled.callID = transfer.StartCall(d.calls, address, request, callTimeout, func(report *clusterpb.StoreReport, _ error) {
			polled.hasMerged = report.GetState().GetAppliedIndex() >= source.Index
			if report.GetState() != nil && !report.IsLagging {
				polled.applyingAt = d.calls.Now
			}
		})
	}
	return 2*mergedCount > catalog.CountVoters(members) && !isAwaited
}
