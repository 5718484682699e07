package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// floorReportDelay is how long a group may lack a leader before a replica reports that its vote floor is a cause.
const floorReportDelay = 10 * time.Second

// logValidationState says whether the log is known to hold all that its replica ID has acknowledged.
//
// A log is proven if this process created it, if it reaches its sync marker, or once it has reached voteFloor. Any
// other log can be an old copy. Its replica is admitted only with the answers that checkUnprovenLog demands, and then
// supports no candidate whose log is behind voteFloor. See journal/bug-old-disk-votes.md.
//
// A marker proves only the files that it has followed without interruption. So it proves no file copy, a log deletes its
// marker before it uses another, and a start that it does not prove gives the log a new generation.
type logValidationState struct {
	isProven atomic.Bool
	// isCopied holds for a file copy until it is proven. Such a log is no evidence of what a majority has committed.
	isCopied atomic.Bool
	// rollbackError is an errLostState if the log was behind its sync marker when it was opened.
	rollbackError error
	// voteFloor is the most up-to-date log among the voters at admission, which has every committed entry. It is
	// constant from then on, and nil if the log was proven.
	voteFloor *clusterpb.LogEnd
	// isWaitingForControl is set once only the control group's answer is missing, and isControlWaived by WaiveControlCheck.
	isWaitingForControl, isControlWaived atomic.Bool
	// mayLackEntries is whether the latest check of the unproven log lacked the answer of a voter, or found a majority of copies.
	mayLackEntries atomic.Bool
}

// comparePositions orders log positions as Raft orders the ends of logs. A term of 0 is unknown.
func comparePositions(a, b *clusterpb.LogPosition) int {
	if a.GetTerm() != b.GetTerm() && a.GetTerm() != 0 && b.GetTerm() != 0 {
		return cmp.Compare(a.GetTerm(), b.GetTerm())
	}
	return cmp.Compare(a.GetIndex(), b.GetIndex())
}

// selectLaterLogEnd returns the end of the log that status describes if that is later than current, or else current.
func selectLaterLogEnd(current *clusterpb.LogEnd, status *clusterpb.ReplicaStatus) *clusterpb.LogEnd {
	position := &clusterpb.LogPosition{Index: status.GetLastLogIndex(), Term: status.GetLastLogTerm()}
	if comparePositions(position, current.GetPosition()) > 0 {
		return &clusterpb.LogEnd{NodeId: status.NodeId, Position: position}
	}
	return current
}

// advanceLogGeneration gives the log a generation that no copy of it has. The clock orders it after those that an old
// disk has forgotten.
func advanceLogGeneration(metadata *clusterpb.ReplicaMetadata) {
	metadata.LogGeneration = max(metadata.LogGeneration+1, uint64(max(0, time.Now().UnixNano())))
}

// classifyOpenedLog compares a log with its origin and its sync marker. It must precede every change to the log.
func (r *Replica) classifyOpenedLog(metadata *clusterpb.ReplicaMetadata) error {
	// A volume that has moved to another machine is no copy: that is a restart of its host.
	if changes, err := r.config.LogOrigin.DetectChanges(); changes.IsCopied || err != nil {
		r.logger.Warn("the log's files are a copy, or their origin cannot be read, so they may be old", "error", err)
		r.proof.isCopied.Store(true)
	}
	isSameMarker, err := r.config.SyncMarker.Supersede(string(metadata.SyncMarkerPath))
	if err != nil {
		return err
	}
	metadata.SyncMarkerPath = []byte(r.config.SyncMarker.GetPath())
	generation := metadata.LogGeneration
	marked, err := r.config.SyncMarker.ReadPosition()
	switch {
	case err != nil:
		return err
	case generation < marked.Generation || generation == marked.Generation && r.log.GetSyncedOffset() < marked.Offset:
		r.proof.rollbackError = fmt.Errorf("%w: its log lacks records that this node has synced since its host started",
			errLostState)
		// The log can grow past the marker's offset before its fence is stored, so its first write lowers its generation.
		metadata.LogGeneration = min(generation, marked.Generation-1)
	case generation != 0 && generation == marked.Generation && isSameMarker && !r.proof.isCopied.Load():
		return r.startSyncMarker(generation)
	default:
		// The log can also grow past the offset of a marker that this start cannot see.
		advanceLogGeneration(metadata)
	}
	return writeMetadata(r.log, metadata)
}

// startSyncMarker records the log as proven, and keeps the marker at its synced offset from now on.
func (r *Replica) startSyncMarker(generation uint64) error {
	err := r.log.SetSyncObserver(func(offset uint64) error {
		return r.config.SyncMarker.WritePosition(syncmarker.Position{Generation: generation, Offset: offset})
	})
	if err != nil {
		return err
	}
	// A full disk must not stop the node. With the earlier record, the next start at worst counts as one from a copy.
	if err := r.config.LogOrigin.Write(); err != nil {
		r.logger.Warn("cannot record the origin of the log's files", "error", err)
	}
	r.proof.isProven.Store(true)
	r.proof.isCopied.Store(false)
	return nil
}

// markLogProven syncs the log, and makes every earlier copy of it old.
func (r *Replica) markLogProven() error {
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		advanceLogGeneration(metadata)
		metadata.AcceptedRecovery = nil
	})
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return r.startSyncMarker(r.peers.getMetadata().LogGeneration)
}

// checkUnprovenLog returns why answers could lack an entry that an unproven log has lost, or "".
func (r *Replica) checkUnprovenLog(answers peerAnswers) (waitReason string) {
	var absent string
	// isChecked is set after the first answer is stored, so it must be read first.
	isChecked := r.control.isChecked.Load()
	witnessIDs, answeredAt := r.control.progress.Load().GetAwaitedGroups(), r.control.answeredAt.Load()
	needsNoCheck := r.proof.isProven.Load() || answers.hasIndependentLeader || r.peers.getMetadata().AcceptedRecovery != nil
	hasCopiedMajority := catalog.HasMajority(r.peers.getMembers(), func(member *clusterpb.Member) bool {
		return member.NodeId == r.config.NodeID && r.proof.isCopied.Load() || slices.Contains(answers.copiedNodeIDs, member.NodeId)
	})
	r.proof.mayLackEntries.Store(!needsNoCheck && (answers.absentNodeID != 0 || hasCopiedMajority))
	switch {
	case needsNoCheck:
		return ""
	case answers.absentNodeID != 0:
		absent = fmt.Sprintf("node %d is down or has lost its log", answers.absentNodeID)
	case r.proof.isControlWaived.Load():
		return ""
	case !isChecked || len(witnessIDs) > 0 && time.Since(*answeredAt) > 2*controlCallTimeout:
		// Every disk of the group can be old.
		r.proof.isWaitingForControl.Store(true)
		absent = "the control group does not answer; a command then needs this group's nodes as its --endpoints"
	case hasCopiedMajority:
		return r.reportWait("a majority of the group's disks hold copied files, as after a restore from backups. " +
			"Start the nodes with their original disks. " + r.describeOverride())
	case len(witnessIDs) > 0:
		r.proof.isWaitingForControl.Store(true)
		return r.reportWait(describeWitnessWait(witnessIDs))
	default:
		return ""
	}
	return r.reportWait(fmt.Sprintf("it cannot prove that its disk is current, as after a restart of its host, and "+
		"waits because %s. %s", absent, r.describeOverride()))
}

// describeWitnessWait returns the wait reason for GroupProgress.awaited_groups. No timeout ends that wait, because only
// those groups may know that the disks of this one are old.
func describeWitnessWait(groupIDs []uint64) string {
	var ids []string
	for _, id := range groupIDs {
		ids = append(ids, strconv.FormatUint(id, 10))
	}
	return fmt.Sprintf("it cannot prove that its disk is current, as after a restart of its host, and waits for group %[1]s, "+
		"which shares a move with its group. Start those nodes. To go on without them, run "+
		"'bulkmover group accept-restore 0 --yes --lost-groups %[1]s'. If the running nodes' disks are older copies, "+
		"that loses acknowledged writes, and can serve a partition that has been moved away", strings.Join(ids, ","))
}

// WaiveControlCheck lets a replica that waits only for the control group start, and reports whether it was waiting. The
// replica still checks its log once that group answers.
func (r *Replica) WaiveControlCheck() bool {
	if progress := r.control.progress.Load(); !r.proof.isWaitingForControl.Load() || progress != nil && len(progress.AwaitedGroups) == 0 {
		return false
	}
	r.logger.Warn("an operator has accepted this node's disk without the control group")
	r.proof.isControlWaived.Store(true)
	return true
}

func (r *Replica) describeOverride() string {
	return fmt.Sprintf("To go on regardless, run 'bulkmover group accept-restore %d --yes', which loses "+
		"acknowledged writes if the running nodes' disks are older copies", r.config.Group)
}

// startProof precedes the first Raft message of an admitted replica.
func (r *Replica) startProof(answers peerAnswers) error {
	if r.proof.isProven.Load() {
		// A new log replaces the marker only now, so that a start without the data's mount does no harm.
		marked, err := r.config.SyncMarker.ReadPosition()
		if err != nil || marked.Generation == r.peers.getMetadata().LogGeneration {
			return err
		}
		return r.markLogProven()
	}
	if !answers.hasIndependentLeader {
		r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
			// The clock orders the ID after those that old disks have forgotten.
			metadata.UnprovenStartId = max(metadata.UnprovenStartId+1, uint64(max(0, time.Now().UnixNano())))
		})
	}
	r.proof.voteFloor = answers.latestLogEnd
	accepted := r.peers.getMetadata().AcceptedRecovery.GetVoteFloor()
	if comparePositions(accepted.GetPosition(), answers.latestLogEnd.GetPosition()) > 0 {
		r.proof.voteFloor = accepted
	}
	// The marker of an earlier generation would prove a copy that lacks what the replica acknowledges from now on.
	if err := r.config.SyncMarker.WritePosition(syncmarker.Position{}); err != nil {
		return err
	}
	// The log can have lost a vote in any term that a peer knows. A vote for itself keeps it from casting a second.
	hardState, _, err := r.log.InitialState()
	if err != nil || hardState.GetTerm() > answers.term || hardState.GetTerm() == answers.term && hardState.GetVote() != 0 {
		return err
	}
	return r.log.Append(
		&raftpb.HardState{Term: &answers.term, Vote: new(r.peers.getReplicaID()), Commit: hardState.Commit}, nil)
}

// completeProof marks the log as proven once it has reached the vote floor, which Raft's own rule then enforces.
// leaderlessDuration is how long the replica has known no leader.
func (r *Replica) completeProof(leaderlessDuration time.Duration) error {
	if r.proof.isProven.Load() {
		return nil
	}
	isBehind := r.isBelowVoteFloor(r.log.GetLastPosition())
	if isBehind && leaderlessDuration >= floorReportDelay {
		r.reportWait(fmt.Sprintf("it cannot prove that its disk is current, and waits for the entries of node %d, "+
			"which has not been elected. Repair or stop that node. %s", r.proof.voteFloor.NodeId, r.describeOverride()))
		return nil
	}
	r.control.admissionWaitReason.Store(nil)
	if isBehind {
		return nil
	}
	return r.markLogProven()
}

func (r *Replica) isBelowVoteFloor(index, term uint64) bool {
	return comparePositions(&clusterpb.LogPosition{Index: index, Term: term}, r.proof.voteFloor.GetPosition()) < 0
}

// isVoteSafe reports whether message may be sent or received. It is false only for the vote request of a candidate
// that can lack an entry which this replica has acknowledged and lost.
func (r *Replica) isVoteSafe(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return !isVoteRequest || r.proof.isProven.Load() || !r.isBelowVoteFloor(message.GetIndex(), message.GetLogTerm())
}
