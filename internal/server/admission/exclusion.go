package admission

import (
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// RepairTimeout is how long a damaged log waits for its repair before an accepted restore cuts it at the damage. The
// peers that can repair it reopen for that restore too.
const RepairTimeout = 5 * time.Second

// checkLog returns ActionExclude if a peer, the sync marker or the control group shows that the replica has acknowledged
// more than its log holds, or that its ID was removed, unless an operator has accepted that. Without a finding it returns
// ActionConfirmStart or the zero Decision.
func (e *Evidence) checkLog() Decision {
	metadata := e.Metadata
	switch {
	case e.isInNewRecovery() && e.Log.Damage == "":
		return Decision{Action: ActionAdoptRecovery}
	case metadata.Fence != nil:
		return newExclusion(metadata.Fence)
	case e.Log.Damage != "":
		return ExcludeOldLog(e.Log.Damage)
	case e.Recovery.RestoreCount > metadata.RestoreCount:
		return ExcludeOldLog("the group's accepted restore goes on from a log in which this node is no member")
	}
	if detail := describeLoss(e.getLogState(), metadata.AcknowledgedStates[metadata.ReplicaId], "a peer"); detail != "" {
		return ExcludeOldLog(detail)
	}
	// A replica's first catalog lists it, so a later membership without it is a removal.
	if own := catalog.FindMember(metadata.Members, e.NodeID); e.Log.HasCatalog && own.GetReplicaId() != metadata.ReplicaId {
		// A new ID would need a leader, which the restored group cannot elect without this vote.
		if metadata.AcceptedRecovery != nil && own.GetVoter() {
			return Decision{
				Action: ActionAdoptReplicaID, ReplicaID: own.ReplicaId,
				Reason: fmt.Sprintf("the accepted restore goes on from a log in which this node is replica %x", own.ReplicaId),
			}
		}
		return ExcludeOldLog(fmt.Sprintf("replica %x is no longer a member", metadata.ReplicaId))
	}
	if e.Proof.IsBehindMarker {
		return ExcludeOldLog("its log lacks records that this node has synced since its host started")
	}
	if IsStartChecked(metadata) || e.Control.Progress == nil {
		return Decision{}
	}
	if detail := describeOldStart(metadata, e.Control.Progress); detail != "" {
		return ExcludeOldLog(detail)
	}
	return Decision{Action: ActionConfirmStart}
}

// isInNewRecovery reports whether an operator has accepted a restore that the replica has yet to adopt, and may take part in.
func (e *Evidence) isInNewRecovery() bool {
	nodeIDs := e.Recovery.NodeIDs
	return e.Recovery.RestoreCount > e.Metadata.RestoreCount &&
		(e.Log.LastIndex == 0 || len(nodeIDs) == 0 || slices.Contains(nodeIDs, e.NodeID))
}

func (e *Evidence) getLogState() *clusterpb.LogState {
	return &clusterpb.LogState{Term: e.Log.Term, Vote: e.Log.Vote, LastIndex: e.Log.LastIndex}
}

// describeLoss returns "" unless state lacks something that observer saw the replica acknowledge.
func describeLoss(state *clusterpb.LogState, acknowledged *clusterpb.AcknowledgedState, observer string) string {
	hasLostVote := state.Term == acknowledged.GetTerm() && acknowledged.GetVote() != 0 && state.Vote != acknowledged.GetVote()
	if state.Term < acknowledged.GetTerm() || state.LastIndex < acknowledged.GetMatchIndex() || hasLostVote {
		return fmt.Sprintf("its log has term %d and index %d, and %s saw term %d and index %d",
			state.Term, state.LastIndex, observer, acknowledged.GetTerm(), acknowledged.GetMatchIndex())
	}
	return ""
}

// describeOldStart returns "" unless progress, the control group's record, is ahead of metadata.UncheckedStart.
func describeOldStart(metadata *clusterpb.ReplicaMetadata, progress *clusterpb.GroupProgress) string {
	start, incarnation := metadata.UncheckedStart, GetIncarnation(metadata.InitialMembers)
	acknowledged, isMember := progress.AcknowledgedStates[metadata.ReplicaId]
	// A replica that the record lacks must have joined since. An abandoned history can be longer, but has earlier terms.
	isLaterThanRecord := start.MembersIndex > progress.MembersIndex
	for _, recorded := range progress.AcknowledgedStates {
		isLaterThanRecord = isLaterThanRecord && start.Term >= recorded.Term
	}
	switch {
	case slices.Contains(progress.SupersededIncarnations, incarnation):
		return fmt.Sprintf("group %d has since been rebuilt on empty disks", progress.Group)
	case progress.RestoreCount < metadata.RestoreCount:
		// The control group's own disks are old, and its record precedes an accepted restore.
		return ""
	case isMember:
		return describeLoss(start, acknowledged, "the control group")
	case progress.Incarnation == incarnation && start.MembersIndex > 0 && !isLaterThanRecord:
		return fmt.Sprintf("the control group knows that replica %x is no longer a member", metadata.ReplicaId)
	}
	return ""
}

// DescribeRollback returns "" unless progress, the control group's record, contradicts state. state is the log of a
// leader that a majority has confirmed since the record was made, so it holds every recorded entry, however far its
// followers lag. See journal/copied-and-reverted-disks.md.
func DescribeRollback(metadata *clusterpb.ReplicaMetadata, state *clusterpb.LogState, progress *clusterpb.GroupProgress) string {
	incarnation := GetIncarnation(metadata.InitialMembers)
	recordedTerm := progress.GetAcknowledgedStates()[metadata.ReplicaId].GetTerm()
	switch {
	case slices.Contains(progress.GetSupersededIncarnations(), incarnation):
		return "it has since been rebuilt on empty disks"
	case progress.GetIncarnation() == incarnation && progress.GetRestoreCount() > metadata.RestoreCount:
		return "an operator has since accepted a restore"
	case HasRecordedHistory(metadata, progress) && (state.LastIndex < progress.GetCommittedIndex() || state.Term < recordedTerm):
		return fmt.Sprintf("its leader's log has term %d and index %d, and the control group saw term %d and index %d",
			state.Term, state.LastIndex, recordedTerm, progress.GetCommittedIndex())
	}
	return ""
}

func (e *Evidence) decideExcluded() Decision {
	decision := Decision{Reason: e.Metadata.Fence.GetReason(), IsReported: true, MayLackEntries: true}
	// The adoption cuts a damaged log, which no operator has agreed to for a node that returns after the restore.
	mayCutLog := e.Recovery.IsInProgress && !e.Log.HasStorePastDamage && e.ExcludedDuration > RepairTimeout
	if e.isInNewRecovery() && (e.Log.Damage == "" || mayCutLog) {
		decision.Action = ActionAdoptRecovery
	} else if !e.Metadata.Fence.GetDiverged() && e.canTrustLeader() {
		decision.Action = ActionRejoin
	}
	return decision
}

// canTrustLeader reports whether an excluded replica may ask to join again. If the control group's record has shown its
// disk to be old, the leader must have passed that check. Otherwise a group whose disks are all old could give each
// replica a new ID, which the record does not cover.
func (e *Evidence) canTrustLeader() bool {
	return IsStartChecked(e.Metadata) || e.Control.Progress == nil ||
		slices.ContainsFunc(e.Metadata.Members, func(member *clusterpb.Member) bool {
			status := e.getUsableStatus(member)
			return status.GetLeaderNodeId() == member.NodeId && status.GetNode().GetSyncedTerm() > 0
		})
}
