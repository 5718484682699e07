package admission

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// MaxControlAnswerAge is the age from which the control group counts as down, in the reason of a wait.
const MaxControlAnswerAge = 4 * time.Second

// answers summarizes the latest exchange of status with each other member.
type answers struct {
	// pendingNodeID is a member whose first exchange has not ended, or that has yet to adopt a restore; 0 if none.
	pendingNodeID uint64
	// absentNodeID is a voter that does not answer, has lost its log or is fenced; 0 if none.
	absentNodeID uint64
	// absentLearnerID is a learner that has joined and does not answer; 0 if none. If the voters' disks are old, it can
	// have become a voter since, and be the only node with the later entries.
	absentLearnerID uint64
	// hasMajority and hasCopiedMajority count this replica too. A copy is no evidence of what a majority has committed.
	hasMajority, hasCopiedMajority, hasLeader bool
	// hasIndependentLeader is whether a majority without this replica follows one leader, which answers too.
	hasIndependentLeader bool
	// lastIndex is the end of the longest log among the answers, and term their highest term.
	lastIndex, term uint64
	// latestLogEnd is that of the most up-to-date voter.
	latestLogEnd   *clusterpb.LogEnd
	initialMembers []*clusterpb.Member
}

// getUsableStatus returns the status of member if it answers with the log that the group knows, and otherwise nil.
func (e *Evidence) getUsableStatus(member *clusterpb.Member) *clusterpb.ReplicaStatus {
	if peer := e.Peers[member.NodeId]; peer.IsLive && peer.Status.ReplicaId == member.ReplicaId && !peer.Status.Fenced {
		return peer.Status
	}
	return nil
}

func (e *Evidence) summarizeAnswers() (summary answers) {
	members := e.Metadata.Members
	for _, member := range members {
		if member.NodeId == e.NodeID {
			continue
		}
		peer, status := e.Peers[member.NodeId], e.getUsableStatus(member)
		if !peer.HasEnded || peer.IsLive && !peer.Status.Fenced && peer.Status.RestoreCount < e.Metadata.RestoreCount {
			summary.pendingNodeID = member.NodeId
		}
		if len(peer.Status.GetInitialMembers()) > 0 && !e.IsFromForgottenGroup(peer.Status) {
			summary.initialMembers = peer.Status.InitialMembers
		}
		if status == nil {
			if member.Voter {
				summary.absentNodeID = member.NodeId
			} else if member.ReplicaId != 0 && !peer.IsLive {
				summary.absentLearnerID = member.NodeId
			}
			continue
		}
		if member.Voter {
			summary.latestLogEnd = SelectLaterLogEnd(summary.latestLogEnd, status)
		}
		summary.term, summary.lastIndex = max(summary.term, status.Term), max(summary.lastIndex, status.LastLogIndex)
		if status.LeaderNodeId == member.NodeId {
			summary.hasLeader = true
			summary.hasIndependentLeader = summary.hasIndependentLeader || catalog.HasMajority(members, func(other *clusterpb.Member) bool {
				follower := e.getUsableStatus(other)
				return follower.GetLeaderNodeId() == member.NodeId && follower.GetTerm() == status.Term
			})
		}
	}
	summary.hasMajority = catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return member.NodeId == e.NodeID || e.getUsableStatus(member) != nil
	})
	summary.hasCopiedMajority = catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return member.NodeId == e.NodeID && e.Proof.IsCopied || e.getUsableStatus(member).GetIsLogCopied()
	})
	if len(e.Metadata.InitialMembers) > 0 {
		summary.initialMembers = e.Metadata.InitialMembers
	}
	return summary
}

func (e *Evidence) decideStarting() Decision {
	if e.hasRecoveryOfLostGroup() {
		return Decision{Action: ActionForgetRecovery}
	}
	summary := e.summarizeAnswers()
	if summary.pendingNodeID != 0 {
		return newWait("node %d has not answered", summary.pendingNodeID)
	}
	if decision := e.checkLog(); decision.Action != ActionNone {
		return decision
	}
	isChecked := IsStartChecked(e.Metadata)
	switch {
	case !isChecked && !e.Control.HasCallEnded:
		return newWait("the control group has not answered")
	case !e.Log.HasCatalog && e.hasEveryVoterLostItsLog():
		return Decision{Action: ActionForgetGroup}
	case !isChecked && summary.absentNodeID != 0:
		return newWait("neither the control group nor node %d answers, so an old disk could go unnoticed", summary.absentNodeID)
	case !e.Log.HasCatalog && summary.initialMembers == nil:
		return e.admit(ActionFormGroup, summary)
	case !summary.hasMajority:
		return newWait("no majority of the group answers")
	}
	if wait := e.checkProof(summary); wait.Reason != "" {
		return wait
	}
	// Some log of a majority has every committed entry. If none reaches the committed index, a disk is old.
	lastIndex, progress := max(e.Log.LastIndex, summary.lastIndex), e.Control.Progress
	switch {
	case !e.Log.HasCatalog && catalog.FindMember(summary.initialMembers, e.NodeID).GetReplicaId() == e.Metadata.ReplicaId:
		return e.admit(ActionBootstrap, summary)
	case !e.Log.HasCatalog:
		return e.admit(ActionJoin, summary)
	case !summary.hasLeader && HasRecordedHistory(e.Metadata, progress) && lastIndex < progress.GetCommittedIndex():
		return newReportedWait("a disk of the group is old: the control group saw index %d committed, and the logs end at %d",
			progress.CommittedIndex, lastIndex)
	}
	return e.admit(ActionResume, summary)
}

// admit returns action, or a step of the shutdown token that must precede it.
func (e *Evidence) admit(action Action, summary answers) Decision {
	if nodeID := e.findUnspentToken(); nodeID != 0 {
		return Decision{Action: ActionSpendToken, Reason: fmt.Sprintf("node %d has not spent this node's shutdown token", nodeID)}
	}
	if !e.Proof.IsProven && e.isProvenByToken() {
		return Decision{Action: ActionMarkProven}
	}
	start := Start{InitialMembers: summary.initialMembers, IsLeaderless: action == ActionResume && !summary.hasLeader}
	start.NeedsUnusedTerm = start.IsLeaderless && (summary.absentNodeID != 0 || e.Log.IsInForcedRecovery || !e.Proof.IsProven)
	if !e.Proof.IsProven {
		start.IsUnconfirmed, start.VoteFloor, start.SpentTerm = !summary.hasIndependentLeader, summary.latestLogEnd, summary.term
		if accepted := e.Metadata.AcceptedRecovery.GetVoteFloor(); ComparePositions(accepted.GetPosition(), start.VoteFloor.GetPosition()) > 0 {
			start.VoteFloor = accepted
		}
	}
	return Decision{Action: action, Start: start}
}

// checkProof returns a wait if the answers could lack an entry that the log has lost, and otherwise the zero Decision.
func (e *Evidence) checkProof(summary answers) (wait Decision) {
	// A replica ID that the group has yet to add has acknowledged nothing.
	if catalog.FindMember(e.Metadata.Members, e.NodeID).GetReplicaId() != e.Metadata.ReplicaId || e.Metadata.AcceptedRecovery != nil {
		return Decision{}
	}
	if nodeID := e.findMissingHolder(); nodeID != 0 {
		return newReportedWait("it was stopped while it depended on node %d for a majority, and waits for that node, which can "+
			"otherwise vouch for an outdated image of its disk. %s", nodeID, e.describeOverride())
	}
	if e.Proof.IsProven || summary.hasIndependentLeader || e.isProvenByToken() {
		return Decision{}
	}
	const format = "it cannot prove that its disk is current, as after a restart of its host, and waits because %s. %s"
	awaitedIDs := e.Control.Progress.GetAwaitedGroups()
	switch {
	case summary.absentNodeID != 0:
		wait = newReportedWait(format, fmt.Sprintf("node %d is down or has lost its log", summary.absentNodeID), e.describeOverride())
	case summary.absentLearnerID != 0:
		wait = newReportedWait(format, fmt.Sprintf("node %d, which was joining the group, is down", summary.absentLearnerID), e.describeOverride())
	case e.Control.IsWaived:
	case !IsStartChecked(e.Metadata) || len(awaitedIDs) > 0 && e.ControlAnswerAge > MaxControlAnswerAge:
		// Every disk of the group can be old.
		wait = newReportedWait(format, "the control group does not answer; a command then needs this group's nodes as its --endpoints",
			e.describeOverride())
		wait.IsWaitingForControl = true
	case summary.hasCopiedMajority:
		wait = newReportedWait("a majority of the group's disks hold copied files, as after a restore from backups. "+
			"Start the nodes with their original disks. %s", e.describeOverride())
	case len(awaitedIDs) > 0:
		wait = newWitnessWait(awaitedIDs)
	}
	wait.MayLackEntries = summary.absentNodeID != 0 || summary.absentLearnerID != 0 || summary.hasCopiedMajority
	return wait
}

// newWitnessWait returns the wait for GroupProgress.awaited_groups. No timeout ends it, because only those groups may
// know that the disks of this one are old.
func newWitnessWait(groupIDs []uint64) Decision {
	var ids []string
	for _, id := range groupIDs {
		ids = append(ids, strconv.FormatUint(id, 10))
	}
	wait := newReportedWait("it cannot prove that its disk is current, as after a restart of its host, and waits for group %[1]s, "+
		"which shares a move with its group. Start those nodes. To go on without them, run "+
		"'bulkmover group accept-restore 0 --yes --lost-groups %[1]s'. If the running nodes' disks are older copies, "+
		"that loses acknowledged writes, and can serve a partition that has been moved away", strings.Join(ids, ","))
	wait.IsWaitingForControl = true
	return wait
}

func (e *Evidence) describeOverride() string {
	return fmt.Sprintf("To go on regardless, run 'bulkmover group accept-restore %d --yes', which loses "+
		"acknowledged writes if the running nodes' disks are older copies", e.GroupID)
}

// hasEveryVoterLostItsLog reports whether every voter runs without the log that it had. Stale members would then keep
// the nodes from forming their group again.
func (e *Evidence) hasEveryVoterLostItsLog() bool {
	return e.HasCommittedMembers && !slices.ContainsFunc(e.Metadata.Members, func(member *clusterpb.Member) bool {
		if member.NodeId == e.NodeID {
			return member.ReplicaId == e.Metadata.ReplicaId
		}
		peer := e.Peers[member.NodeId]
		return member.Voter && (!peer.IsLive || peer.Status.LastLogIndex > 0 || peer.Status.ReplicaId == member.ReplicaId)
	})
}

// hasRecoveryOfLostGroup holds only once every member has forgotten that group, so that none passes the restore on again.
func (e *Evidence) hasRecoveryOfLostGroup() bool {
	return e.Metadata.RestoreCount > 0 && e.Log.LastIndex == 0 && len(e.Metadata.InitialMembers) == 0 &&
		!slices.ContainsFunc(e.Metadata.Members, func(member *clusterpb.Member) bool {
			peer := e.Peers[member.NodeId]
			return member.NodeId != e.NodeID && (!peer.IsLive || !IsUninitialized(peer.Status))
		})
}
