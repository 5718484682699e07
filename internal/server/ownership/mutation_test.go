package ownership

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// skipProposals returns a reconciler that treats each proposal with purpose as applied, without sending it.
func skipProposals(purpose string) reconcileFunction {
	return func(records *Records, round *Round) (Actions, Findings) {
		for {
			actions, findings := Reconcile(records, round)
			if len(actions.Proposals) == 0 || actions.Proposals[0].key.purpose != purpose {
				return actions, findings
			}
			round.RecordOutcome(actions.Proposals[0], nil)
		}
	}
}

// editActions returns a reconciler whose actions pass through edit.
func editActions(edit func(*Records, *Actions)) reconcileFunction {
	return func(records *Records, round *Round) (Actions, Findings) {
		actions, findings := Reconcile(records, round)
		edit(records, &actions)
		return actions, findings
	}
}

// editOwnership returns a reconciler whose ApplyDirectoryOwnership commands pass through edit.
func editOwnership(edit func(*clusterpb.ApplyDirectoryOwnership)) reconcileFunction {
	return editActions(func(_ *Records, actions *Actions) {
		for _, proposal := range actions.Proposals {
			if command := proposal.Command.GetApplyDirectoryOwnership(); command != nil {
				edit(command)
			}
		}
	})
}

// confirmedGroups is a GroupTable in which every group has confirmed the records.
type confirmedGroups struct{ GroupTable }

func (confirmedGroups) GetUnprovenStartID() uint64 { return 0 }

// TestSimulationCatchesMutations removes one rule at a time, and requires a seed with the violation that the rule prevents.
func TestSimulationCatchesMutations(t *testing.T) {
	t.Parallel()
	for _, mutation := range []struct {
		name, expectedViolation string
		reconcile               reconcileFunction
	}{
		{"a recovery quarantines nothing", "deleted copy", func(records *Records, round *Round) (Actions, Findings) {
			actions, findings := skipProposals("quarantine")(records, round)
			for _, proposal := range actions.Proposals {
				if command := proposal.Command.GetApplyDirectoryOwnership(); command != nil {
					command.PreservesQuarantined = false // The group's leader then quarantines nothing either.
				}
			}
			return actions, findings
		}},
		{"a comparison quarantines nothing", "no convergence", skipProposals("quarantine")},
		{"an abort without the source needs no revocation", "two owners", skipProposals("revoke")},
		{"a pending abort is not delivered", "no convergence", skipProposals("abort")},
		{"a recovery suspends no partition", "two owners", editOwnership(func(command *clusterpb.ApplyDirectoryOwnership) {
			command.SuspendedPartitions = nil
		})},
		{"a recovery gives up the incoming moves", "no convergence", editOwnership(func(command *clusterpb.ApplyDirectoryOwnership) {
			command.IncomingMoveIds = nil
		})},
		{"a suspended move always continues", "two owners", func(records *Records, round *Round) (Actions, Findings) {
			if record := round.move; IsRunning(record) && record.IsSuspended && record == records.Moves[record.Move.Id] &&
				!records.Groups.GetGroup(record.Move.SourceGroup).IsRecovering {
				return editMove(record, func(edited *clusterpb.MoveRecord) { edited.IsSuspended = false }), Findings{}
			}
			return Reconcile(records, round)
		}},
		{"unconfirmed records complete a recovery", "two owners", func(records *Records, round *Round) (Actions, Findings) {
			confirmed := *records
			confirmed.IsOld, confirmed.Groups = records.IsOld && round.move != nil, confirmedGroups{records.Groups}
			return Reconcile(&confirmed, round)
		}},
		{"a source without the partition accepts an abort", "no convergence", editActions(func(_ *Records, actions *Actions) {
			for _, proposal := range actions.Proposals {
				if abort := proposal.Command.GetAbortMove(); abort != nil {
					abort.RequiresPartition = false
				}
			}
		})},
		{"a revoked copy is discarded before a drop", "deleted copy", func(records *Records, round *Round) (Actions, Findings) {
			if round.move.GetIsAbortPending() {
				dropped := *records
				dropped.Entries = nil
				records = &dropped
			}
			return Reconcile(records, round)
		}},
		{"a completion leaves the directory unchanged", "no convergence", editActions(func(records *Records, actions *Actions) {
			actions.Entries = slices.DeleteFunc(actions.Entries, func(entry *clusterpb.DirectoryEntry) bool {
				return !proto.Equal(entry, records.Entries[entry.Name])
			})
		})},
	} {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				if violation := newSimulation(seed, mutation.reconcile).runSteps(); strings.Contains(violation, mutation.expectedViolation) {
					t.Logf("seed %d at %s", seed, violation)
					return
				}
			}
			t.Errorf("none of %d seeds has the violation %q", *seedCount, mutation.expectedViolation)
		})
	}
}
