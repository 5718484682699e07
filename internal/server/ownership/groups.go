package ownership

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A catalog is authoritative while its log is proven current. A catalog in a forced recovery yields to confirmed records;
// see recovery.go. Old records cannot say who owns a key, and no records can if a rollback went unnoticed. The groups are
// then compared with each other. See journal/bugs/ownership.md#two-owners-after-control-and-data-restore.

func (d *decision) reconcileGroups() Actions {
	survey := d.readSurvey(0)
	var waitingIDs []uint64
	for _, id := range slices.Sorted(maps.Keys(survey)) {
		if !d.Groups.GetGroup(id).AwaitsDirectory(survey[id]) {
			continue
		}
		if actions := d.suspendMoves(id, survey[id]); actions.HasChanges() {
			return actions
		}
		waitingIDs = append(waitingIDs, id)
	}
	if actions := d.adoptSplit(survey); actions.HasChanges() {
		return actions
	}
	switch {
	case d.replayLostSplits(survey), d.IsOld && d.inferLostSplits(survey, waitingIDs):
	case len(waitingIDs) > 0 && len(d.groupIDs) == 1 && d.AreConfirmed():
		d.recoverFromDirectory(waitingIDs[0], survey[waitingIDs[0]])
	case len(waitingIDs) > 0 && d.IsOld && len(d.groupIDs) >= len(d.Groups.ListGroupIDs()):
		d.recoverFromGroups(waitingIDs)
	case (len(d.groupIDs) > 1 || len(waitingIDs) == 0) && slices.ContainsFunc(d.groupByConflict(survey.listClaims()), hasConflict):
		return d.resolveConflicts()
	case d.IsRebuilding && len(waitingIDs) == 0 && len(d.groupIDs) >= len(d.Groups.ListGroupIDs()):
		return d.rebuildRecords()
	}
	return Actions{}
}

func hasConflict(cluster []Claim) bool { return len(cluster) > 1 }

// groupByConflict is groupByOverlap. Old records can lack a drop, so under them the claims of a name that are from
// different creations form one set.
func (d *decision) groupByConflict(claims []Claim) (clusters [][]Claim) {
	if !d.IsOld {
		return groupByOverlap(claims)
	}
	byPartition := map[string][]Claim{}
	for _, claim := range slices.Concat(groupByOverlap(claims)...) {
		byPartition[claim.Partition] = append(byPartition[claim.Partition], claim)
	}
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		if ranges := byPartition[partition]; newCreationSpan(ranges...).isMixed() {
			clusters = append(clusters, ranges)
		} else {
			clusters = append(clusters, groupByOverlap(ranges)...)
		}
	}
	return clusters
}

func (s Survey) listClaims() (claims []Claim) {
	for _, inventory := range s {
		claims = append(claims, inventory.Claims...)
	}
	return claims
}

// listStableClaims returns the claims that are in both surveys.
func (d *decision) listStableClaims() []Claim {
	first := d.readSurvey(0)
	return slices.DeleteFunc(d.readSurvey(1).listClaims(), func(claim Claim) bool {
		return !first[claim.GroupID].hasClaim(claim) || d.Groups.GetGroup(claim.GroupID).Record == nil
	})
}

// isUndecided reports whether the group of claim, which is in the second survey, has not served it since a restore.
func (d *decision) isUndecided(claim Claim) bool {
	inventory := d.readSurvey(1)[claim.GroupID]
	return inventory.IsRecovering || inventory.History.RestoreCount < d.Groups.GetGroup(claim.GroupID).History.RestoreCount ||
		slices.Contains(inventory.SuspendedNames, claim.Name)
}

// resolveConflicts leaves each key at most one serving owner. Unless the records are old, it first records that owner.
func (d *decision) resolveConflicts() Actions {
	claims := d.listStableClaims()
	if !d.IsOld {
		// The directory decides about a restored copy, and the admission of its nodes about an unchecked one.
		claims = slices.DeleteFunc(claims, func(claim Claim) bool {
			return d.isUndecided(claim) || !d.readSurvey(1)[claim.GroupID].IsChecked
		})
	}
	var quarantines []Proposal
	for _, cluster := range slices.DeleteFunc(d.groupByConflict(claims), func(cluster []Claim) bool { return !hasConflict(cluster) }) {
		owners, superseded := d.selectOwners(cluster)
		for _, owner := range owners {
			if actions := d.recordOwner(owner); actions.HasChanges() {
				return actions
			}
		}
		quarantines = append(quarantines, superseded...)
	}
	_ = d.proposeAll(quarantines...) // The next round repeats one that has failed.
	return Actions{}
}

// The ranks order the groups that claim one key. The highest keeps it.
const (
	// rankDeclaredLost is that of a group whose writes the operator has given up.
	rankDeclaredLost = iota
	// rankRestored is that of a copy that has not served since its restore, in a group that had confirmed the records, or
	// during a rebuild. A serving copy is then newer.
	rankRestored
	rankServing
)

func (d *decision) getRank(claim Claim) int {
	switch record := d.Groups.GetGroup(claim.GroupID).Record; {
	case record.IsDeclaredLost:
		return rankDeclaredLost
	case d.isUndecided(claim) && (d.IsRebuilding || record.ReportedStartId >= d.Groups.GetUnprovenStartID()):
		return rankRestored
	}
	return rankServing
}

// selectOwners returns the claims of cluster that keep their keys, and a quarantine for each other one. A claim loses all
// of its keys to any better claim that has one of them, even if that loses too, because it is older there. Under old
// records it also loses to a better claim from another creation.
func (d *decision) selectOwners(cluster []Claim) (owners []Claim, quarantines []Proposal) {
	var candidates, losers []Claim
	for _, claim := range cluster {
		if d.isUndecided(claim) && (d.isCopyObsolete(claim.GroupID, claim.Name, claim.OperationID) ||
			d.readSurvey(1).hasLaterMove(claim) || d.readSurvey(1).hasLaterCreation(claim)) {
			losers = append(losers, claim)
		} else {
			candidates = append(candidates, claim)
		}
	}
	slices.SortStableFunc(candidates, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(d.getRank(b), d.getRank(a)), cmp.Compare(b.OperationID, a.OperationID), cmp.Compare(b.Epoch, a.Epoch))
	})
	for index, claim := range candidates {
		if slices.ContainsFunc(candidates[:index], claim.overlaps) || d.IsOld && newCreationSpan(owners...).extend(claim).isMixed() {
			losers = append(losers, claim)
		} else {
			owners = append(owners, claim)
		}
	}
	for _, loser := range losers {
		quarantines = append(quarantines, d.newRedirectingQuarantine(loser, owners))
	}
	return owners, quarantines
}

// newRedirectingQuarantine redirects the clients of loser to the one of owners that has all of its keys, if any.
func (d *decision) newRedirectingQuarantine(loser Claim, owners []Claim) Proposal {
	proposal := newQuarantine(loser)
	for _, owner := range owners {
		if command := proposal.Command.GetQuarantinePartition(); loser.isWithin(owner.Bounds) {
			command.Owner, command.OwnerEpoch = d.getAddress(owner.GroupID), owner.Epoch
			if entry := d.Entries[loser.Name]; entry.GetGroup() != owner.GroupID {
				// A client follows only a redirect above the epoch of its route, which can belong to another creation.
				command.OwnerEpoch = max(owner.Epoch, entry.GetEpoch()+1, loser.Epoch+1)
			}
		}
	}
	return proposal
}

// newQuarantine ends claim, and keeps its store. No creation or move replaces that, even at cluster version 4.
func newQuarantine(claim Claim) Proposal {
	return newProposal(claim.GroupID, "quarantine", claim.Name, &clusterpb.Command{Kind: &clusterpb.Command_QuarantinePartition{
		QuarantinePartition: &clusterpb.QuarantinePartition{
			Partition: claim.Name, OperationId: claim.OperationID, ProtectedThroughId: math.MaxUint64,
		},
	}})
}

// recordOwner completes the move that has made the group of owner the owner, which its rolled-back source can have
// reported as aborted. If the records have no such move, or have gone on from its abort, they count as old.
func (d *decision) recordOwner(owner Claim) Actions {
	entry, id := d.Entries[owner.Name], owner.OperationID
	switch record := d.Moves[id]; {
	case d.IsOld, entry.GetGroup() == owner.GroupID:
		return Actions{}
	case record.GetMove().GetPartition() == owner.Name && record.Move.DestinationGroup == owner.GroupID &&
		d.isLatestOperation(record.Move) && !record.IsAbortPending:
		return d.completeMove(record, owner.Epoch, func(edited *clusterpb.MoveRecord) {
			progress := edited.Move.Progress
			edited.AbortReason, progress.AbortReason, progress.CopiedBytes = "", "", progress.TotalBytes
		})
	}
	edited := proto.CloneOf(d.Groups.GetGroup(owner.GroupID).Record)
	edited.UnknownOperationId = id
	return Actions{Groups: []*clusterpb.GroupRecord{edited}}
}
