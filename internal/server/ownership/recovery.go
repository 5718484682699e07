package ownership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A group in a forced recovery serves nothing until it has applied an ApplyDirectoryOwnership. Each claim that it may not
// keep is quarantined before that command, which would delete the store at cluster version 4.

// AwaitsDirectory reports whether the group, which has reported inventory, needs an ApplyDirectoryOwnership: to complete
// its forced recovery, or to end a suspension. The inventory needs no claims.
func (g Group) AwaitsDirectory(inventory *Inventory) bool {
	if g.Record != nil && inventory.History.RestoreCount < g.History.RestoreCount {
		return g.IsRecovering && inventory.IsChecked && inventory.History.Incarnation == g.History.Incarnation
	}
	return g.Record != nil && inventory.History.RestoreCount == g.History.RestoreCount && len(inventory.SuspendedNames) > 0
}

// recoverFromDirectory gives the group with groupID and inventory the claims that the confirmed records assign to it.
func (d *decision) recoverFromDirectory(groupID uint64, inventory *Inventory) {
	command := d.newDirectoryOwnership(groupID)
	command.SuspendedPartitions = append(command.SuspendedPartitions, d.listBlockedClaimNames(inventory)...)
	command.SuspendedPartitions = append(command.SuspendedPartitions, d.listUnsurveyedParts(groupID, inventory)...)
	isRecovering := inventory.History.RestoreCount < command.RestoreCount
	isCovered := func(name string) bool {
		return (isRecovering || slices.Contains(inventory.SuspendedNames, name)) && !slices.Contains(command.SuspendedPartitions, name)
	}
	if !isRecovering && !slices.ContainsFunc(inventory.SuspendedNames, isCovered) {
		return
	}
	if inventory.ClusterVersion < clusterpb.ClusterVersion5 {
		revokeUnassignedCopies(command, inventory)
	}
	var quarantines []Proposal
	var assigned []Claim
	for _, claim := range inventory.Claims {
		id := claim.OperationID
		if isCovered(claim.Name) && d.isAssigned(claim) {
			assigned = append(assigned, claim)
		}
		if isCovered(claim.Name) && !d.isAssigned(claim) && id <= d.LastID &&
			!slices.Contains(command.IncomingMoveIds, id) && !slices.Contains(command.RevokedMoveIds, id) {
			// A later restore can bring back the same store with wider bounds.
			quarantine := newQuarantine(claim)
			quarantine.ExpectedHistory = d.Groups.GetGroup(groupID).History.Encode()
			quarantines = append(quarantines, quarantine)
		}
	}
	if d.proposeAll(quarantines...) != nil || !d.repeatDeclarations("declare prefix", assigned) {
		return
	}
	if d.findings.HasAppliedDirectory = d.proposeAll(d.newOwnershipProposal(groupID, command)) == nil; d.findings.HasAppliedDirectory {
		// A store rejects the declaration during a move out of the group, which that command has now ended.
		d.repeatDeclarations("declare prefix again", slices.DeleteFunc(assigned, func(claim Claim) bool {
			return d.outcomes[proposalKey{groupID, "declare prefix", claim.Name}] == nil
		}))
	}
}

// revokeUnassignedCopies makes command revoke the incoming copies in inventory that it would otherwise delete at cluster
// version 4. Each can be its partition's only copy. Its source's abort or ListGarbage frees it.
func revokeUnassignedCopies(command *clusterpb.ApplyDirectoryOwnership, inventory *Inventory) {
	for _, name := range slices.Sorted(maps.Keys(inventory.IncomingMoveIDs)) {
		id := inventory.IncomingMoveIDs[name]
		creationID, hasEntry := command.CreationIds[name]
		if (!hasEntry || id < creationID) && id <= command.LastId && !slices.Contains(command.IncomingMoveIds, id) {
			command.RevokedMoveIds = append(command.RevokedMoveIds, id)
		}
	}
}

// isAssigned reports whether the directory assigns every key of claim to its group, and not only those of a later
// partition of the same name.
func (d *decision) isAssigned(claim Claim) bool {
	entry := d.Entries[claim.Name]
	return entry.GetGroup() == claim.GroupID && claim.OperationID >= d.getMinStoreOperationID(entry) &&
		claim.isWithin(toKeyRange(entry.Bounds)) && !d.isRangeOfOtherCreation(claim)
}

// listUnsurveyedParts returns the names of the ranges of groupID that a split since inventory can have made from a store of
// another creation. They are suspended, so that the next round decides about each.
func (r *Records) listUnsurveyedParts(groupID uint64, inventory *Inventory) (names []string) {
	for _, claim := range inventory.Claims {
		if !r.isRangeOfOtherCreation(claim) {
			continue
		}
		for _, entry := range r.Ranges[claim.Partition] {
			isSurveyed := slices.ContainsFunc(inventory.Claims, func(other Claim) bool { return other.Name == entry.Name })
			if entry.Group == groupID && !isSurveyed {
				names = append(names, entry.Name)
			}
		}
	}
	return names
}

// isRangeOfOtherCreation reports whether claim is from another creation than the split partition that the directory has.
// An unfinished split can apply to a restored range of an earlier one, and a rebuild can have missed a later one.
func (r *Records) isRangeOfOtherCreation(claim Claim) bool {
	lowest := r.Entries[claim.Partition]
	if len(r.Ranges[claim.Partition]) == 0 || claim.CreationID == 0 || lowest == nil || lowest.State != clusterpb.DirectoryEntry_STATE_ACTIVE {
		return false
	}
	knownID := claim.getKnownCreationID()
	return claim.CreationID < r.getMinStoreOperationID(lowest) || knownID > lowest.OperationId && knownID <= r.Rebuild.GetReport().GetLastId()
}

// getMinStoreOperationID returns the lowest ID of a creation or move whose store can belong to entry.
func (r *Records) getMinStoreOperationID(entry *clusterpb.DirectoryEntry) uint64 {
	switch {
	case entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE:
		return entry.OperationId
	case !r.Groups.GetGroup(entry.Group).Record.HasCheckedEntries:
		return 0 // The directory of an earlier release can be wrong about the ID.
	}
	// A range that was merged can have been split off again, so any store of its partition counts.
	return cmp.Or(entry.ServedOperationId, entry.PartitionCreationId, entry.OperationId)
}

func (d *decision) newDirectoryOwnership(groupID uint64) *clusterpb.ApplyDirectoryOwnership {
	command := &clusterpb.ApplyDirectoryOwnership{
		RestoreCount: d.Groups.GetGroup(groupID).History.RestoreCount, LastId: d.LastID,
		Epochs: map[string]uint64{}, CreationIds: map[string]uint64{}, Bounds: map[string]*messagepb.RangeBounds{},
		EndsOutgoingMoves: true, PreservesQuarantined: true, RemovedGroupIds: slices.Sorted(maps.Keys(d.RemovedGroupIDs)),
	}
	for name, entry := range d.Entries {
		if entry.Group == groupID {
			command.Epochs[name], command.CreationIds[name] = entry.Epoch, d.getMinStoreOperationID(entry)
			if entry.Bounds != nil {
				command.Bounds[name] = entry.Bounds
			}
		}
	}
	for _, record := range d.ListMovesOfGroup(groupID) {
		switch move := record.Move; {
		case move.SourceGroup == groupID && IsRunning(record) && record.IsSuspended:
			command.SuspendedPartitions = append(command.SuspendedPartitions, move.Partition)
		case move.SourceGroup == groupID && IsRunning(record):
			command.ContinuedMoveIds = append(command.ContinuedMoveIds, move.Id)
		case move.DestinationGroup != groupID:
		case record.IsAbortPending:
			command.RevokedMoveIds = append(command.RevokedMoveIds, move.Id)
		case !HasEnded(record):
			command.IncomingMoveIds = append(command.IncomingMoveIds, move.Id)
		}
	}
	return command
}

// newOwnershipProposal names the group's history, because a later restore can bring back a store that no quarantine has
// preceded the command for.
func (d *decision) newOwnershipProposal(groupID uint64, command *clusterpb.ApplyDirectoryOwnership) Proposal {
	proposal := newProposal(groupID, "apply directory", "",
		&clusterpb.Command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{ApplyDirectoryOwnership: command}})
	proposal.ExpectedHistory = d.Groups.GetGroup(groupID).History.Encode()
	return proposal
}

// recoverFromGroups lets the groups with waitingIDs keep each claim that no better one overlaps. They serve only once
// every group that is not declared lost has reported the same claims twice, every other claim is quarantined, and no move
// that they can have committed before their restore can be activated.
func (d *decision) recoverFromGroups(waitingIDs []uint64) {
	first, second, claims := d.readSurvey(0), d.readSurvey(1), d.listStableClaims()
	isStable := len(claims) == len(first.listClaims()) && len(claims) == len(second.listClaims())
	for _, id := range d.Groups.ListGroupIDs() {
		isStable = isStable && (first[id] != nil && second[id] != nil || d.Groups.GetGroup(id).Record.IsDeclaredLost)
	}
	var quarantines, revocations, completions []Proposal
	for _, cluster := range d.groupByConflict(claims) {
		owners, superseded := d.selectOwners(cluster)
		quarantines = append(quarantines, superseded...)
		for _, owner := range owners {
			if d.isUndecided(owner) {
				revocations = append(revocations, second.listRevocations(owner)...)
			}
		}
	}
	for _, id := range waitingIDs {
		revocations = append(revocations, second.listSupersededMoves(id)...)
	}
	// A group refuses a revocation if it has activated the move since the survey. The next round has that claim.
	if d.proposeAll(quarantines...) != nil || !isStable || d.proposeAll(revocations...) != nil {
		return
	}
	for _, id := range waitingIDs {
		// This command covers no operation. A move that it continued could have completed already, in disks of its
		// destination that a later restore brings back.
		command := &clusterpb.ApplyDirectoryOwnership{
			RestoreCount: d.Groups.GetGroup(id).History.RestoreCount, AbortsUndecidedMoves: first[id].ClusterVersion >= clusterpb.ClusterVersion6,
		}
		completions = append(completions, d.newOwnershipProposal(id, command))
	}
	d.findings.HasAppliedDirectory = d.proposeAll(completions...) == nil
}

// listRevocations returns a revocation of each incoming move that has a key of claim.
func (s Survey) listRevocations(claim Claim) (revocations []Proposal) {
	for _, groupID := range slices.Sorted(maps.Keys(s)) {
		for _, name := range s[groupID].listIncomingNames(claim) {
			revocations = append(revocations, newRevocation(groupID, name, s[groupID].IncomingMoveIDs[name]))
		}
	}
	return revocations
}

// listSupersededMoves returns a revocation of each move into groupID whose keys a later operation has given to a group, or
// is bringing to one. A restore has brought such a copy back, and its source can still deliver the commit.
func (s Survey) listSupersededMoves(groupID uint64) (revocations []Proposal) {
	destination := s[groupID]
	if destination == nil {
		return nil
	}
	operations := s.listClaims()
	for _, inventory := range s {
		for name := range inventory.IncomingMoveIDs {
			operations = append(operations, inventory.describeIncoming(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(destination.IncomingMoveIDs)) {
		incoming := destination.describeIncoming(name)
		if slices.ContainsFunc(operations, func(other Claim) bool { return other.OperationID > incoming.OperationID && other.overlaps(incoming) }) {
			revocations = append(revocations, newRevocation(groupID, name, incoming.OperationID))
		}
	}
	return revocations
}
