package ownership

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Old records can lack a split that a restored group has lost too. The bounds of a later claim of another group then show
// it, and the group replays it as in split_replay.go. See journal/bug-quarantined-unmoved-range.md.

// inferLostSplits replays one such split in each group of waitingIDs, and reports whether the round must end.
func (d *decision) inferLostSplits(survey Survey, waitingIDs []uint64) (hasReplayed bool) {
	for _, groupID := range waitingIDs {
		inventory, group := survey[groupID], d.Groups.GetGroup(groupID)
		// A leader of an earlier release would not fill in the store's atomic prefix.
		if inventory.ClusterVersion < clusterpb.ClusterVersion6 {
			continue
		}
		// A lost split had an ID between the group's operations and the claim that shows it.
		id := survey.findUnusedID(max(inventory.HighestOperationID, group.Record.GetLastId()) + 1)
		claim, key := survey.findLaterBoundary(groupID, id)
		if key == nil {
			continue
		}
		split := &clusterpb.SplitPartition{
			Partition: claim.Name, Id: id, Key: key, UpperPartition: messagepb.FormatRangeName(claim.Partition, key),
			IsReplay: true, ParentOperationId: claim.OperationID,
		}
		proposal := newProposal(groupID, "infer split", claim.Name, &clusterpb.Command{Kind: &clusterpb.Command_SplitPartition{SplitPartition: split}})
		proposal.ExpectedHistory = group.History.Encode()
		hasReplayed = !isRejected(d.proposeAll(proposal)) || hasReplayed
	}
	return hasReplayed
}

// findUnusedID returns the lowest ID from firstID on that is not that of a claim or a move.
func (s Survey) findUnusedID(firstID uint64) uint64 {
	isUsed := map[uint64]bool{}
	for _, inventory := range s {
		for _, id := range inventory.OutgoingMoveIDs {
			isUsed[id] = true
		}
		for _, claim := range inventory.Claims {
			isUsed[claim.OperationID] = true
		}
	}
	for isUsed[firstID] {
		firstID++
	}
	return firstID
}

// findLaterBoundary returns a claim of groupID, and a key inside it at which a claim of the same creation starts or ends. That
// one is the earliest such claim after the operation with afterID. key is nil if there is none.
func (s Survey) findLaterBoundary(groupID, afterID uint64) (divided Claim, key []byte) {
	ownClaims := map[string][]Claim{}
	for _, claim := range s[groupID].Claims {
		ownClaims[claim.Partition] = append(ownClaims[claim.Partition], claim)
	}
	laterClaims := slices.DeleteFunc(s.listClaims(), func(other Claim) bool {
		return other.Bounds == nil || other.OperationID <= afterID || other.CreationID == 0
	})
	slices.SortFunc(laterClaims, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.OperationID, b.OperationID), cmp.Compare(a.GroupID, b.GroupID), cmp.Compare(a.Name, b.Name))
	})
	for _, later := range laterClaims {
		for _, claim := range ownClaims[later.Partition] {
			for _, key := range [][]byte{later.Bounds.Start, later.Bounds.End} {
				isInside := bytes.Compare(key, claim.Bounds.GetStart()) > 0 &&
					(len(claim.Bounds.GetEnd()) == 0 || bytes.Compare(key, claim.Bounds.GetEnd()) < 0)
				if isInside && claim.CreationID == later.CreationID {
					return claim, key
				}
			}
		}
	}
	return Claim{}, nil
}
