package ownership

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A restore can take a declared atomic prefix from the directory or from a group. A catalog keeps the declaration with the
// higher ID, so the directory repeats its own under the original ID, and never under a new one.

// NewRepeatedDeclaration returns the command that gives the atomic prefix of entry to its store, unless that has a later one.
// The group has owned the store since the operation with owningID. It returns nil if there is nothing to repeat.
func (r *Records) NewRepeatedDeclaration(entry *clusterpb.DirectoryEntry, owningID uint64) *clusterpb.Command {
	// Records that were never restored have every declaration before that operation. Others can have started a move that has
	// carried a declaration which they lack, so only the partition's creation is known to precede theirs.
	precedingID := owningID
	if r.Groups.GetUnprovenStartID() != 0 {
		precedingID = GetCreationID(entry)
	}
	id := max(entry.GetAtomicPrefixId(), precedingID+1)
	if entry.GetAtomicPrefix() == nil || id > r.LastID {
		return nil
	}
	return NewAtomicPrefixCommand(entry.Name, id, entry.AtomicPrefix)
}

// repeatDeclarations gives each of claims, which the directory assigns to their group, its atomic prefix. It returns false
// until each command has applied or is rejected. purpose distinguishes the calls of one round.
func (d *decision) repeatDeclarations(purpose string, claims []Claim) (isComplete bool) {
	var proposals []Proposal
	for _, claim := range claims {
		if command := d.NewRepeatedDeclaration(d.Entries[claim.Name], claim.OperationID); command != nil {
			proposals = append(proposals, newProposal(claim.GroupID, purpose, claim.Name, command))
		}
	}
	_ = d.proposeAll(proposals...) // One rejection would hide the unknown outcome of another.
	for _, proposal := range proposals {
		if outcome, isKnown := d.outcomes[proposal.key]; !isKnown || outcome != nil && !isRejected(outcome) {
			return false
		}
	}
	return true
}
