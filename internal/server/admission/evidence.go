// Package admission decides whether a replica may vote and answer. It has no clock, goroutine or I/O.
// docs/recovery.md has the states and the invariants.
//
// Raft assumes that a replica never forgets its term, its vote or an entry that it has acknowledged. A restored,
// copied, damaged or empty disk breaks that, so a log counts as old until it is proven current.
//
// A caller collects Evidence, calls DecideAdmission, performs the Decision, and repeats that for as long as the replica
// is open: the node that can expose an old disk may have been down at the start.
package admission

import (
	"cmp"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Phase only advances while a replica is open.
type Phase int

const (
	// PhaseStarting precedes the replica's first Raft message.
	PhaseStarting Phase = iota
	// PhaseRunning follows a Decision that admits the replica.
	PhaseRunning
	// PhaseExcluded follows ActionExclude, once its Exclusion is durable.
	PhaseExcluded
)

// Evidence is all that a replica knows of its log and its group. DecideAdmission does not modify it.
type Evidence struct {
	NodeID, GroupID uint64
	// StartID is random and not 0. It differs each time that the replica is opened.
	StartID uint64
	// Metadata has the newest members that the replica has heard of, and what its peers saw it acknowledge.
	Metadata *clusterpb.ReplicaMetadata
	// HasCommittedMembers is false while Metadata.Members are only the configured seeds.
	HasCommittedMembers bool
	Log                 Log
	// Peers has the exchanges of status with the other members, by node ID.
	Peers map[uint64]Peer
	Findings
	// LeaderlessDuration is how long a running replica has known no leader.
	LeaderlessDuration time.Duration
	// ExcludedDuration is the time since PhaseExcluded began, and ControlAnswerAge that since Control.Progress arrived.
	ExcludedDuration, ControlAnswerAge time.Duration
}

// Log is the replica's own log. It must be read after Evidence.Metadata, because it can only have advanced since a peer saw it.
type Log struct {
	Term, Vote          uint64
	LastIndex, LastTerm uint64
	// HasCatalog is false until the log has its first snapshot. If it is true, Evidence.Metadata includes that snapshot's members.
	HasCatalog bool
	// IsInForcedRecovery holds until the catalog has completed the restore with Metadata.RestoreCount.
	IsInForcedRecovery bool
	// Damage is the error for which the log is read-only, or empty.
	Damage string
	// HasStorePastDamage is set if a store can have applied entries that follow Damage.
	HasStorePastDamage bool
}

// Peer is the result of the exchanges of status that the replica has started with one member.
type Peer struct {
	// Status is the latest answer; nil until there is one.
	Status *clusterpb.ReplicaStatus
	// IsLive is true if the latest exchange was answered, and HasEnded once any exchange has ended.
	IsLive, HasEnded bool
}

// Findings is the part of the Evidence that a replica accumulates in memory while it is open.
type Findings struct {
	Phase    Phase
	Proof    Proof
	Control  Control
	Recovery Recovery
	// VoteFloor is the Decision.VoteFloor that admitted the replica.
	VoteFloor *clusterpb.LogEnd
	// IsSpendingToken is set by ActionSpendToken and by admission. Each status then has the StartID as its spender_start_id.
	IsSpendingToken bool
	// HasForgottenGroup is set by ActionForgetGroup.
	HasForgottenGroup bool
	// RollbackReason is the result of DescribeRollback, on this replica or a peer.
	RollbackReason string
}

// Control is a data replica's view of the control group's record of its logs. See journal/old-disks.md.
type Control struct {
	// Progress is the latest answer; nil until there is one.
	Progress *clusterpb.GroupProgress
	// HasCallEnded is set once any call has been answered or has failed.
	HasCallEnded bool
	// IsWaived is set once an operator has accepted the disk without the control group.
	IsWaived bool
}

// Recovery is the latest accepted restore that a peer or the control group has reported.
type Recovery struct {
	RestoreCount uint64
	// IsInProgress is false once the group can have acknowledged writes since, which the operator has not agreed to lose.
	IsInProgress bool
	// NodeIDs is GroupProgress.restored_node_ids.
	NodeIDs []uint64
}

// Observe replaces r by other if that is a later restore.
func (r *Recovery) Observe(other Recovery) {
	if other.RestoreCount > r.RestoreCount {
		*r = other
	}
}

// IsStartChecked reports whether the log that the replica started with includes all that the control group has
// recorded. Until then the replica reports no progress, which would overwrite the record that it is compared with.
// The control group has no record of its own replicas, or of a replica ID that was drawn at this start.
func IsStartChecked(metadata *clusterpb.ReplicaMetadata) bool { return metadata.UncheckedStart == nil }

// GetIncarnation returns a value that differs between groups that were formed separately, or 0 for no members.
func GetIncarnation(initialMembers []*clusterpb.Member) uint64 {
	if len(initialMembers) == 0 {
		return 0
	}
	return initialMembers[0].ReplicaId
}

// GetNodeID returns the node that a replica ID belongs to: its upper 32 bits.
func GetNodeID(replicaID uint64) uint64 { return replicaID >> 32 }

// IsUninitialized reports whether status is that of a node without a log that belongs to no incarnation of its group.
func IsUninitialized(status *clusterpb.ReplicaStatus) bool {
	return status.LastLogIndex == 0 && len(status.InitialMembers) == 0
}

// IsFromForgottenGroup reports whether the members in status can be those that ActionForgetGroup has discarded.
func (f *Findings) IsFromForgottenGroup(status *clusterpb.ReplicaStatus) bool {
	return f.HasForgottenGroup && status.GetLastLogIndex() == 0
}

// HasRecordedHistory reports whether the indexes and terms in progress refer to the log with metadata.
func HasRecordedHistory(metadata *clusterpb.ReplicaMetadata, progress *clusterpb.GroupProgress) bool {
	return progress.GetIncarnation() == GetIncarnation(metadata.InitialMembers) && progress.GetRestoreCount() == metadata.RestoreCount
}

// ComparePositions orders log positions as Raft orders the ends of logs. A term of 0 is unknown.
func ComparePositions(a, b *clusterpb.LogPosition) int {
	if a.GetTerm() != b.GetTerm() && a.GetTerm() != 0 && b.GetTerm() != 0 {
		return cmp.Compare(a.GetTerm(), b.GetTerm())
	}
	return cmp.Compare(a.GetIndex(), b.GetIndex())
}

// SelectLaterLogEnd returns the end of the log that status describes if that is later than current, or else current.
func SelectLaterLogEnd(current *clusterpb.LogEnd, status *clusterpb.ReplicaStatus) *clusterpb.LogEnd {
	position := &clusterpb.LogPosition{Index: status.GetLastLogIndex(), Term: status.GetLastLogTerm()}
	if ComparePositions(position, current.GetPosition()) > 0 {
		return &clusterpb.LogEnd{NodeId: status.NodeId, Position: position}
	}
	return current
}

// RaiseAcknowledgedState raises acknowledged, a lower bound on what a replica has made durable, to include seen.
func RaiseAcknowledgedState(acknowledged, seen *clusterpb.AcknowledgedState) {
	if seen.GetTerm() > acknowledged.Term || seen.GetTerm() == acknowledged.Term && acknowledged.Vote == 0 {
		acknowledged.Term, acknowledged.Vote = seen.GetTerm(), seen.GetVote()
	}
	acknowledged.MatchIndex = max(acknowledged.MatchIndex, seen.GetMatchIndex())
}
