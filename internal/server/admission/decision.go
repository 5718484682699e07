package admission

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Action is what a replica does next.
type Action int

// After these actions the caller decides again.
const (
	// ActionNone changes nothing. A running replica goes on, and any other waits for Decision.Reason to end.
	ActionNone Action = iota
	// ActionConfirmStart durably clears Metadata.UncheckedStart.
	ActionConfirmStart
	// ActionSpendToken sets Findings.IsSpendingToken.
	ActionSpendToken
	// ActionMarkProven syncs the log under a new generation, starts its sync marker, and makes it Proof.IsProven.
	ActionMarkProven
	// ActionForgetGroup returns from Metadata.Members to the seeds, and sets Findings.HasForgottenGroup.
	ActionForgetGroup

	// These actions admit the replica if they succeed, on the terms of Decision.Start.

	// ActionResume goes on with the replica's log.
	ActionResume
	// ActionFormGroup forms a new group, if all of its nodes are empty and the cluster permits that.
	ActionFormGroup
	// ActionBootstrap writes the first snapshot of the group that another node has formed.
	ActionBootstrap
	// ActionJoin asks the leader to add the replica as a learner.
	ActionJoin

	// These actions end the replica's part in Raft.

	// ActionExclude stores Decision.Exclusion, because its evidence can be gone after a restart, and begins PhaseExcluded.
	ActionExclude
	// ActionRejoin asks for a new replica ID. The log is discarded only once the group has granted that, which proves
	// that a quorum exists without it.
	ActionRejoin
	// ActionAdoptRecovery stores Findings.Recovery without the knowledge that it voids, and reopens the replica.
	ActionAdoptRecovery
	// ActionForgetRecovery discards the restore that a node without a log has adopted from a lost group, and reopens it.
	ActionForgetRecovery
	// ActionAdoptReplicaID makes the log an accepted old disk of Decision.ReplicaID, and reopens the replica.
	ActionAdoptReplicaID
	// ActionRepeatAdmission reopens the replica.
	ActionRepeatAdmission
)

// IsAdmitting reports whether the action can begin PhaseRunning.
func (a Action) IsAdmitting() bool { return a >= ActionResume && a <= ActionJoin }

// IsStopping reports whether the action ends PhaseStarting and PhaseRunning without an admission.
func (a Action) IsStopping() bool { return a >= ActionExclude }

// Decision is the result of DecideAdmission.
type Decision struct {
	Action Action
	// Reason says why the replica waits or stops.
	Reason string
	// IsReported shows Reason in the cluster's status, which also permits an operator to accept a restore.
	IsReported bool
	// IsWaitingForControl is set if Control.IsWaived would end the wait.
	IsWaitingForControl bool
	// MayLackEntries is GetGroupProgressRequest.may_lack_entries.
	MayLackEntries bool
	Start          Start
	Exclusion      *clusterpb.ReplicaExclusion
	ReplicaID      uint64
}

// Start is what an admitted replica must make durable before its first Raft message. It also clears Metadata.ShutdownToken.
type Start struct {
	InitialMembers []*clusterpb.Member
	// IsLeaderless is set if no peer leads, so that only the peers' statuses can show which membership is committed.
	IsLeaderless bool
	// NeedsUnusedTerm is set if the log can have lost entries, whose terms the group must not use again.
	NeedsUnusedTerm bool

	// The fields below are zero for a proven log.

	// IsUnconfirmed is set unless a leader has a majority without the replica. The whole group can then be on old disks.
	IsUnconfirmed bool
	// VoteFloor is the most up-to-date log among the voters, which has every committed entry.
	VoteFloor *clusterpb.LogEnd
	// SpentTerm is the highest term in which the log can have lost a vote. The replica must not vote in it again.
	SpentTerm uint64
}

func newWait(format string, arguments ...any) Decision {
	return Decision{Reason: fmt.Sprintf(format, arguments...)}
}

func newReportedWait(format string, arguments ...any) Decision {
	return Decision{Reason: fmt.Sprintf(format, arguments...), IsReported: true}
}

func newExclusion(exclusion *clusterpb.ReplicaExclusion) Decision {
	return Decision{Action: ActionExclude, Reason: exclusion.Reason, Exclusion: exclusion}
}

// ExcludeOldLog returns the decision for a log that lacks a term, vote or entry that its replica ID has acknowledged,
// or whose ID the group has removed. detail is the evidence.
func ExcludeOldLog(detail string) Decision {
	return newExclusion(&clusterpb.ReplicaExclusion{Reason: "the disk is old or damaged: " + detail})
}

// ExcludeDivergedLog returns the decision for a log that has committed other entries than its group. Each can hold
// acknowledged writes that the other lacks, so only an operator may discard one. detail is the evidence.
func ExcludeDivergedLog(detail string) Decision {
	return newExclusion(&clusterpb.ReplicaExclusion{
		Reason: "the log has diverged from the leader's, which descends from an old disk: " + detail, Diverged: true,
	})
}

// DecideAdmission returns the replica's next action.
//
// A replica is admitted once three things hold. Nothing shows that its log is old. The log is proven, or enough
// nodes answer to make up for that. And it has a log, forms a new group, or is added as a learner.
func DecideAdmission(evidence Evidence) Decision {
	switch evidence.Phase {
	case PhaseRunning:
		return evidence.decideRunning()
	case PhaseExcluded:
		return evidence.decideExcluded()
	default:
		return evidence.decideStarting()
	}
}
