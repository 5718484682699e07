// Package division has the pure state machines that precede and follow a split or a merge. transfer.Run drives them.
//
// A Preparer runs before the command. A Divider runs on a group's leader afterwards. In each digest group it has two replicas
// scan the smallest store, and proposes their correction once they agree. It also releases the sources of merges. It keeps
// no durable state, and the catalog rejects an outdated correction.
package division

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	pollInterval = 50 * time.Millisecond
	callTimeout  = time.Second
	// witnessCount is the number of replicas that must agree, if the group has that many voters. One replica with wrong
	// records would otherwise give every copy a wrong digest.
	witnessCount = 2
	// replicaTimeout is how long a replica may be unable to scan before another one does. It is also the least wait for
	// a second correction.
	replicaTimeout = 2 * time.Second
	// storeTimeout is how long a store may have too few replicas that can scan, before the next one is tried.
	storeTimeout = 30 * time.Second
)

// Divider divides the digests of one group.
type Divider struct {
	calls   *transfer.Calls
	address clusterpb.PeerAddress
	// scans holds the running scans, by store ID. No two are of one digest group.
	scans map[uint64]*scan
	// abandonedAt is when the scan of a store last reached storeTimeout, by store ID.
	abandonedAt map[uint64]time.Time
	// laggingSince is zero unless a local copy has yet to apply a command that changes its provisional digest.
	laggingSince time.Time
	// releases has an element for each source of a merge, by store ID.
	releases map[uint64]*release
}

type scan struct {
	provisionalIndex, proposalID uint64
	// firstResultAt is zero until a replica has reported a correction. possibleAt is when enough replicas could last scan.
	startedAt, firstResultAt, possibleAt, polledAt time.Time
	replicas                                       map[clusterpb.PeerAddress]*replica
}

type replica struct {
	callID uint64
	// usableAt is when the replica last reported a copy that it can scan.
	usableAt   time.Time
	correction *clusterpb.DigestCorrection
}

// New returns a divider that proposes to the local node at address.
func New(calls *transfer.Calls, address clusterpb.PeerAddress) *Divider {
	return &Divider{
		calls: calls, address: address, scans: map[uint64]*scan{}, abandonedAt: map[uint64]time.Time{}, releases: map[uint64]*release{},
	}
}

// Step takes the local catalog, the group's nodes, and a function that returns the local state of a store, or nil. It
// returns true once the catalog needs no divider.
func (d *Divider) Step(
	current *catalog.Catalog, group *clusterpb.GroupAddress, getState func(storeID uint64) *clusterpb.StoreState,
) (isDone bool) {
	groupIDs := current.GetProvisionalStores()
	getProvisionalIndex := func(id uint64) uint64 { return current.GetStore(id).GetSplits().GetProvisionalIndex() }
	maps.DeleteFunc(d.scans, func(id uint64, running *scan) bool {
		if d.calls.Now.Sub(running.possibleAt) > storeTimeout {
			d.abandonedAt[id] = d.calls.Now
			return true
		}
		return running.provisionalIndex != getProvisionalIndex(id)
	})
	for _, id := range d.selectStores(groupIDs, getProvisionalIndex, getState) {
		d.scans[id] = &scan{
			provisionalIndex: getProvisionalIndex(id), startedAt: d.calls.Now, possibleAt: d.calls.Now,
			replicas: map[clusterpb.PeerAddress]*replica{},
		}
	}
	requiredCount := min(witnessCount, catalog.CountVoters(current.GetMembers()))
	for _, id := range slices.Sorted(maps.Keys(d.scans)) {
		running := d.scans[id]
		if d.calls.Now.Sub(running.polledAt) < pollInterval {
			continue
		}
		running.polledAt = d.calls.Now
		if correction := running.findAgreedCorrection(requiredCount); correction == nil {
			d.pollReplicas(id, running, group, requiredCount)
		} else if !d.calls.IsOutstanding(running.proposalID) {
			command := &clusterpb.Command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: current.NewAdjustDigest(id, correction)}}
			running.proposalID = transfer.StartCall(d.calls, d.address, command, callTimeout, func(*clusterpb.ProposeResponse, error) {})
		}
	}
	d.stepReleases(current, group)
	return !current.NeedsDivider()
}

// selectStores returns the smallest store of each digest group that has no scan. It first gives the local copies
// replicaTimeout to apply their splits, because only they know the sizes.
func (d *Divider) selectStores(
	groupIDs map[uint64]uint64, getProvisionalIndex func(uint64) uint64, getState func(uint64) *clusterpb.StoreState,
) (selectedIDs []uint64) {
	isBusy, hasLaggingCopy := map[uint64]bool{}, false
	for id, groupID := range groupIDs {
		isBusy[groupID] = isBusy[groupID] || d.scans[id] != nil
		hasLaggingCopy = hasLaggingCopy || getState(id).GetSummary().GetProvisionalIndex() != getProvisionalIndex(id)
	}
	if d.laggingSince = cmp.Or(d.laggingSince, d.calls.Now); !hasLaggingCopy {
		d.laggingSince = time.Time{}
	} else if d.calls.Now.Sub(d.laggingSince) < replicaTimeout {
		return nil
	}
	getSize := func(id uint64) uint64 { return getState(id).GetSummary().EstimateLogicalBytes() }
	for _, id := range slices.SortedFunc(maps.Keys(groupIDs), func(a, b uint64) int {
		return cmp.Or(d.abandonedAt[a].Compare(d.abandonedAt[b]), cmp.Compare(getSize(a), getSize(b)), cmp.Compare(a, b))
	}) {
		if groupID := groupIDs[id]; d.scans[id] == nil && (groupID == 0 || !isBusy[groupID]) {
			selectedIDs, isBusy[groupID] = append(selectedIDs, id), true
		}
	}
	return selectedIDs
}

// pollReplicas asks requiredCount replicas to scan store id. This node, which serves the clients, is the last choice. All
// are asked once the others are much slower than the first, or disagree with it.
func (d *Divider) pollReplicas(id uint64, running *scan, group *clusterpb.GroupAddress, requiredCount int) {
	now := d.calls.Now
	isOverdue := !running.firstResultAt.IsZero() &&
		now.Sub(running.firstResultAt) > max(replicaTimeout, running.firstResultAt.Sub(running.startedAt)/2)
	peers := slices.DeleteFunc(group.ListAddresses(), func(address clusterpb.PeerAddress) bool {
		return address.GetNodeID() == d.address.GetNodeID()
	})
	usableCount := 0
	for _, address := range append(peers, d.address) {
		if running.replicas[address] == nil {
			running.replicas[address] = &replica{usableAt: now}
		}
		polled := running.replicas[address]
		request := &clusterpb.WatchStoreRequest{StoreId: id, RequestsDigestScan: isOverdue || usableCount < requiredCount}
		if polled.correction != nil || now.Sub(polled.usableAt) < replicaTimeout {
			usableCount++
		}
		if d.calls.IsOutstanding(polled.callID) {
			continue
		}
		polled.callID = transfer.StartCall(d.calls, address, request, callTimeout, func(report *clusterpb.StoreReport, _ error) {
			if report.GetState().GetSummary().GetProvisionalIndex() != running.provisionalIndex || report.HasDamagedTable || report.IsDisputed {
				return
			}
			if polled.usableAt = d.calls.Now; report.DigestCorrection.GetProvisionalIndex() == running.provisionalIndex {
				polled.correction, running.firstResultAt = report.DigestCorrection, cmp.Or(running.firstResultAt, d.calls.Now)
			}
		})
	}
	if usableCount >= requiredCount {
		running.possibleAt = now
	}
}

// findAgreedCorrection returns the correction that requiredCount replicas have reported, or nil.
func (s *scan) findAgreedCorrection(requiredCount int) *clusterpb.DigestCorrection {
	for _, candidate := range s.replicas {
		matchCount := 0
		for _, other := range s.replicas {
			if candidate.correction != nil && proto.Equal(candidate.correction, other.correction) {
				matchCount++
			}
		}
		if matchCount >= max(requiredCount, 1) {
			return candidate.correction
		}
	}
	return nil
}
