// Package ownership decides which group owns each key. It compares the control group's records with what the data
// groups' catalogs report, and has no clock, goroutine or I/O. docs/recovery.md has the states and the invariants.
//
// A caller works in rounds. It starts one with NewMoveRound or NewGroupRound, and then repeats these steps until
// Reconcile returns empty Actions:
//
//  1. Call Reconcile, while no record changes.
//  2. Store the changed records atomically, unless any record has changed since step 1, and call Round.RecordChanges.
//  3. Perform the proposals, the read or the survey, and record each result in the Round.
//
// A round can end at any step, and any request can be lost or apply late. The next round starts from the records again.
//
// Reconcile never deletes a store that a group owns: it quarantines it. It frees another copy only by ending a move,
// or because the partition has since been dropped or is served elsewhere.
package ownership

import (
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Actions is the next step of a round. It has record changes, or proposals, one read, one survey, or rebuilt records.
type Actions struct {
	// Entries, Moves and Groups replace the records with the same names and IDs.
	Entries []*clusterpb.DirectoryEntry
	Moves   []*clusterpb.MoveRecord
	Groups  []*clusterpb.GroupRecord
	// Proposals are independent of each other.
	Proposals []Proposal
	// Read is a read for the round's move.
	Read *Read
	// SurveyedGroupIDs requests a linearizable Inventory of each of these groups.
	SurveyedGroupIDs []uint64
	// Rebuilt ends a rebuild of the control group, and the round.
	Rebuilt *RebuiltRecords
}

// HasChanges reports whether a changes a record.
func (a Actions) HasChanges() bool { return len(a.Entries)+len(a.Moves)+len(a.Groups) > 0 }

// IsEmpty reports whether the round has ended.
func (a Actions) IsEmpty() bool {
	return !a.HasChanges() && a.Read == nil && a.Rebuilt == nil && len(a.Proposals)+len(a.SurveyedGroupIDs) == 0
}

// Proposal is a command for one group's log. An ApplyDirectoryOwnership must be repeated until its effect names no store.
type Proposal struct {
	GroupID uint64
	Command *clusterpb.Command
	// ExpectedHistory, if not nil, makes the group refuse the command once its own history supersedes that.
	ExpectedHistory *clusterpb.LogHistory
	key             proposalKey
}

// proposalKey identifies a proposal within its round.
type proposalKey struct {
	groupID uint64
	purpose string
	name    string
}

// Round is the subject of one reconciliation, and the evidence that it has gathered.
type Round struct {
	// UnixMs is the time at which a move that the next step ends has ended.
	UnixMs int64
	// LastProgress and CopyRate are the figures that an ending move gets if its source supplies none.
	LastProgress *messagepb.MoveProgress
	CopyRate     float64

	// move is nil in a round of groups. It and the histories of groupIDs are from before every report and survey. The
	// round ends if another writer changes either, because those can then be from before a restore.
	move      *clusterpb.MoveRecord
	groupIDs  []uint64
	histories []History
	// mergeCount is Records.MergeCount from before every survey. A survey from before a merge would show that merge as lost.
	mergeCount uint64

	reports  map[Read]*Report
	surveys  []Survey
	outcomes map[proposalKey]error
}

// NewMoveRound starts a round for the move of record, for which NeedsTracker must hold.
func NewMoveRound(records *Records, record *clusterpb.MoveRecord) *Round {
	round := NewGroupRound(records, []uint64{record.Move.SourceGroup, record.Move.DestinationGroup})
	round.move, round.reports = record, map[Read]*Report{}
	return round
}

// NewGroupRound starts a round that compares the data groups with groupIDs. Confirmed records complete a forced
// recovery in a round of that group alone, and old records in a round of all groups. So does a rebuild.
func NewGroupRound(records *Records, groupIDs []uint64) *Round {
	return &Round{
		groupIDs: groupIDs, histories: records.listHistories(groupIDs), mergeCount: records.MergeCount, outcomes: map[proposalKey]error{},
	}
}

// RecordChanges notes that the record changes of actions are durable.
func (r *Round) RecordChanges(actions Actions) {
	for _, record := range actions.Moves {
		// Only a revocation goes on from its own change, so that it does not wait for an unavailable source twice.
		if r.move != nil && IsRunning(record) && record.IsRevocationStarted && !r.move.IsRevocationStarted {
			r.move = record
		}
	}
}

// RecordOutcome takes nil if the group has applied proposal, and otherwise its messagepb.RefusalError or the cause of an
// unknown outcome.
func (r *Round) RecordOutcome(proposal Proposal, err error) { r.outcomes[proposal.key] = err }

// Findings are the conclusions of a round that no record stores. A nil field means that the round has reached none.
type Findings struct {
	// IsSourceRebuilt means that the source of a move with a pending abort answers without the partition.
	IsSourceRebuilt *bool
	// IsKeptCopyNewer means that the move has completed, and that its restored destination serves an earlier copy.
	IsKeptCopyNewer *bool
	// HasAppliedDirectory means that a group has completed its forced recovery, or ended a suspension.
	HasAppliedDirectory bool
}

// Reconcile returns the next step of round. It modifies neither argument.
func Reconcile(records *Records, round *Round) (Actions, Findings) {
	d := &decision{Records: records, Round: round}
	var actions Actions
	switch {
	case !slices.Equal(records.listHistories(round.groupIDs), round.histories):
	case round.move != nil:
		actions = d.reconcileMove()
	case records.MergeCount == round.mergeCount:
		actions = d.reconcileGroups()
	}
	if !d.request.IsEmpty() {
		return d.request, Findings{}
	}
	return actions, d.findings
}

// decision is one call of Reconcile. Its rules are written as if they performed their reads and proposals. One that the
// round lacks counts as unanswered, and the first such one replaces the result of the call.
type decision struct {
	*Records
	*Round
	request  Actions
	findings Findings
	// proposalCount is the number of proposals that the rules have passed.
	proposalCount int
}

var errNotProposed = errors.New("the round has yet to propose the command")

func (d *decision) requestOnce(request Actions) {
	if d.request.IsEmpty() {
		d.request = request
	}
}

// proposeAll returns nil if every proposal has been applied.
func (d *decision) proposeAll(proposals ...Proposal) (err error) {
	var request Actions
	for _, proposal := range proposals {
		d.proposalCount++
		outcome, isKnown := d.outcomes[proposal.key]
		if !isKnown {
			outcome, request.Proposals = errNotProposed, append(request.Proposals, proposal)
		}
		if err == nil {
			err = outcome
		}
	}
	d.requestOnce(request)
	return err
}

func newProposal(groupID uint64, purpose, name string, command *clusterpb.Command) Proposal {
	return Proposal{GroupID: groupID, Command: command, key: proposalKey{groupID, purpose, name}}
}

// isRejected reports whether err is a final refusal.
func isRejected(err error) bool {
	refusal := messagepb.GetRefusal(err)
	return refusal != nil && !refusal.IsRetryable()
}
