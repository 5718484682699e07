package ownership

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// candidate is a reason for a rebuilt directory to assign a range to a group: a claim, or a committed move whose
// destination does not serve the range.
type candidate struct {
	Claim
	descriptor *clusterpb.RangeDescriptor
	// storeIDs has the ID of the store, and then those of the stores that it was split from.
	storeIDs []uint64
	// creationID is what the move that has brought the records says of the partition's creation, or 0.
	creationID uint64
	// openMoveID is the move out of the group that has not ended, and completedMoveID the one that has brought the range.
	openMoveID, completedMoveID uint64
	// isServed holds for a claim. isMissing means that the group has lost what a move has delivered.
	isServed, isMissing bool
}

// listCandidates returns the candidates of each partition, the best first.
func (p *rebuildPlan) listCandidates() map[string][]candidate {
	var served, committed []candidate
	for _, claim := range p.survey.listClaims() {
		owner := p.survey[claim.GroupID].Catalog
		record := owner.GetPartition(claim.Name)
		store := owner.GetStore(record.GetStoreId())
		found := candidate{
			Claim: claim, descriptor: store.GetRange(), storeIDs: []uint64{record.GetStoreId()}, openMoveID: record.GetOutgoingMoveId(), isServed: true,
			creationID: store.GetCreationId(),
		}
		if record.GetIncoming().GetActivatedIndex() != 0 {
			found.completedMoveID = record.Incoming.Id
		}
		for _, ancestor := range store.GetSplits().GetAncestors() {
			found.storeIDs = append(found.storeIDs, ancestor.StoreId)
		}
		served = append(served, found)
	}
	for id, move := range p.foundMoves {
		if move.Decision != catalog.Committed || move.hasArrived() || move.Finished && !move.isIncoming() {
			continue
		}
		name := move.Spec.Partition
		found := candidate{descriptor: move.Range, storeIDs: []uint64{id}, creationID: move.Spec.CreationId, isMissing: move.Delivered, Claim: Claim{
			GroupID: move.Spec.Destination.GetId(), Name: name, Partition: messagepb.ResolvePartitionName(name, move.Range.GetBounds()),
			Bounds: toKeyRange(move.Range.GetBounds()), OperationID: id, Epoch: move.Epoch,
			CreationID: move.Spec.CreationId, IsCreationKnown: move.Spec.CreationId != 0,
		}}
		if !move.Delivered {
			found.GroupID, found.Epoch, found.openMoveID = move.sourceID, move.Epoch-1, id
		}
		committed = append(committed, found)
	}
	byPartition := map[string][]candidate{}
	for _, candidates := range [][]candidate{served, committed} {
		slices.SortFunc(candidates, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(b.OperationID, a.OperationID), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.GroupID, b.GroupID))
		})
		for _, found := range candidates {
			byPartition[found.Partition] = append(byPartition[found.Partition], found)
			p.lastID = max(p.lastID, found.OperationID, found.descriptor.GetAtomicPrefixId())
		}
	}
	return byPartition
}

// adoptRanges makes the entries.
func (p *rebuildPlan) adoptRanges() {
	p.owners = map[string]candidate{}
	byPartition := p.listCandidates()
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		var owners []candidate // In key order.
		span := newCreationSpan()
		for _, found := range byPartition[partition] {
			index, _ := slices.BinarySearchFunc(owners, found.Bounds.GetStart(),
				func(owner candidate, key []byte) int { return bytes.Compare(owner.Bounds.GetStart(), key) })
			neighbors := owners[max(index-1, 0):min(index+1, len(owners))]
			extended := span.extend(found.Claim)
			if len(owners) == 0 || !extended.isMixed() && !slices.ContainsFunc(neighbors, func(owner candidate) bool { return owner.overlaps(found.Claim) }) {
				owners, p.owners[found.Name], span = slices.Insert(owners, index, found), found, extended
			} else if found.isServed { // Only a preview has conflicting claims.
				p.addFinding(messagepb.ControlRebuildReport_Finding_KIND_QUARANTINED_COPY, found.GroupID, found.Name, getBounds(found.descriptor))
			}
		}
		p.adoptPartition(partition, owners)
	}
	p.Report.PartitionCount, p.Report.RangeCount = uint64(len(byPartition)), uint64(len(p.Entries))
}

// adoptPartition makes an entry for each of owners, which are in key order, and for each gap between them.
func (p *rebuildPlan) adoptPartition(partition string, owners []candidate) {
	creationID, latest := uint64(math.MaxUint64), owners[0].descriptor
	for _, owner := range owners {
		for _, id := range owner.storeIDs {
			creationID = min(creationID, cmp.Or(owner.creationID, owner.OperationID), owner.OperationID, p.traceFirstID(id))
		}
		if owner.descriptor.GetAtomicPrefixId() > latest.GetAtomicPrefixId() {
			latest = owner.descriptor
		}
	}
	addEntry := func(entry *clusterpb.DirectoryEntry, isMissing bool) {
		entry.Name, entry.AtomicPrefix = messagepb.FormatRangeName(partition, entry.Bounds.GetStartKey()), latest.GetAtomicPrefix()
		if entry.AtomicPrefixId = latest.GetAtomicPrefixId(); entry.Name == partition {
			entry.OperationId = creationID
		} else {
			entry.PartitionCreationId = creationID
		}
		if p.Entries[entry.Name] = entry; isMissing {
			p.addFinding(messagepb.ControlRebuildReport_Finding_KIND_MISSING_RANGE, entry.Group, entry.Name, entry.Bounds)
		}
	}
	hasGap := false
	addGap := func(startKey, endKey []byte) {
		hasGap = true
		p.lastID++
		addEntry(&clusterpb.DirectoryEntry{
			Group: p.selectGroupOfGap(owners), Epoch: 1, Bounds: &messagepb.RangeBounds{StartKey: startKey, EndKey: endKey},
			// A restore of the group can bring the range back, with an earlier ID.
			OperationId: p.lastID, ServedOperationId: creationID,
		}, true)
	}
	var endKey []byte
	for _, owner := range owners {
		if !bytes.Equal(endKey, owner.Bounds.GetStart()) {
			addGap(endKey, owner.Bounds.Start)
		}
		addEntry(&clusterpb.DirectoryEntry{
			Group: owner.GroupID, Epoch: owner.Epoch, Bounds: getBounds(owner.descriptor), CompletedMoveId: owner.completedMoveID,
			OperationId: min(p.traceFirstID(owner.OperationID), p.traceFirstID(owner.storeIDs[0])),
		}, owner.isMissing)
		endKey = owner.Bounds.GetEnd()
	}
	if len(endKey) > 0 {
		addGap(endKey, nil)
	}
	p.Entries[partition].IsCreationUnknown = hasGap && !slices.ContainsFunc(owners, func(owner candidate) bool { return owner.IsCreationKnown })
}

// traceFirstID follows the sources' records back from the operation with id, to the creation or the split that began the
// range. It stops at a move that its source has forgotten, so a restore can later take an older copy for a dropped one.
func (p *rebuildPlan) traceFirstID(id uint64) uint64 {
	for {
		storeID := p.foundMoves[id].GetStoreId()
		if storeID == 0 || storeID >= id {
			return id
		}
		id = storeID
	}
}

// selectGroupOfGap returns the group that has most probably lost the keys that owners lack: one that has not answered, or
// else one without another range of the partition and with the oldest operations.
func (p *rebuildPlan) selectGroupOfGap(owners []candidate) uint64 {
	getRank := func(id uint64) uint64 {
		switch {
		case p.survey[id] == nil:
			return 0
		case slices.ContainsFunc(owners, func(owner candidate) bool { return owner.GroupID == id }):
			return math.MaxUint64
		}
		return 1 + p.survey[id].HighestOperationID
	}
	return slices.MinFunc(slices.Sorted(maps.Keys(p.Groups)), func(a, b uint64) int { return cmp.Compare(getRank(a), getRank(b)) })
}
