package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

const (
	controlCallInterval = 500 * time.Millisecond
	// controlCallTimeout covers an election in the control group. A node starts this much later without that group.
	controlCallTimeout = 2 * time.Second
)

func (r *Replica) getIncarnation() uint64 {
	return admission.GetIncarnation(r.peers.getMetadata().InitialMembers)
}

// GetIncarnation returns GroupStatus.incarnation.
func (r *Replica) GetIncarnation() uint64 { return r.getIncarnation() }

func (r *Replica) getLogState() *clusterpb.LogState {
	hardState, _, _ := r.log.InitialState() // It cannot fail.
	state := &clusterpb.LogState{Term: hardState.GetTerm(), Vote: hardState.GetVote()}
	if r.getAppliedIndex() > 0 {
		state.MembersIndex = r.peers.getMembersIndex()
	}
	state.LastIndex, _ = r.log.GetLastPosition()
	return state
}

// recordStart notes the state of the log, for the comparison with the control group's record. It must precede every
// change to the log. See admission.IsStartChecked.
func (r *Replica) recordStart() {
	if r.config.GetGroupProgress != nil && !r.isLogNew {
		start := r.getLogState()
		r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
			metadata.UncheckedStart = cmp.Or(metadata.UncheckedStart, start)
		})
	}
}

// confirmStart performs admission.ActionConfirmStart. The replica reports its progress only once that is durable, so that
// no restart compares the same start again with a record that has advanced since.
func (r *Replica) confirmStart() error {
	r.metadataMutex.Lock()
	defer r.metadataMutex.Unlock()
	metadata := r.peers.getMetadata()
	metadata.UncheckedStart = nil
	if err := writeMetadata(r.log, metadata); err != nil {
		return err
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.UncheckedStart = nil })
	return nil
}

// runControlCalls fetches the control group's record while the replica is unchecked or reports a wait. A replica in
// normal operation makes no call: its leader receives the record with each poll.
func (r *Replica) runControlCalls(ctx context.Context) {
	var summary logSummary
	_ = notify.RunPeriodically(ctx, controlCallInterval, func() error {
		decision, evidence := r.decision.Load(), r.peers.getEvidence()
		isChecked := admission.IsStartChecked(evidence.Metadata)
		// A new log needs no check, but hasFirstHistory needs one answer.
		lacksAnswer := evidence.Control.Progress == nil && r.IsRunning()
		if r.config.GetGroupProgress == nil || isChecked && !decision.IsReported && !lacksAnswer {
			return nil
		}
		request := &clusterpb.GetGroupProgressRequest{
			Group: r.config.Group, NodeId: r.config.NodeID, Incarnation: admission.GetIncarnation(evidence.Metadata.InitialMembers),
			RestoreCount: r.peers.restoreCount, IsLogUnproven: !evidence.Proof.IsProven && !r.IsRunning(),
			ReplicaId: evidence.Metadata.ReplicaId, StartId: evidence.StartID,
		}
		if decision.IsReported {
			summary = r.summarizeLog(summary)
			request.FenceReason, request.LogEnd, request.LogNodeIds = decision.Reason, summary.end, summary.nodeIDs
			request.Registry, request.WitnessedIndexes = summary.registry, summary.witnessedIndexes
			request.RegistryDigest = summary.inventory.GetRegistryDigest()
			if request.RegistryDigest == evidence.Control.Progress.GetKnownRegistryDigest() {
				request.Registry = summary.inventory.GetRegistry()
			}
			request.MayLackEntries, request.ControlRebuildId = decision.MayLackEntries, summary.inventory.GetControlRebuildId()
			request.Members = clusterpb.NewGroupAddress(r.config.Group, summary.members).Nodes
			for _, member := range summary.members {
				if !member.Voter {
					request.LearnerIds = append(request.LearnerIds, member.NodeId)
				}
			}
			// The replica has not started, although nothing shows that its log is old.
			if isChecked && request.IsLogUnproven && evidence.Metadata.Fence == nil && summary.inventory != nil {
				request.HighestOperationId, request.LatestOrigin = &summary.inventory.HighestOperationId, summary.inventory.LatestOrigin
			}
		} else if evidence.Control.HasCallEnded && evidence.Control.Progress == nil && !r.IsRunning() {
			// A control group with empty records answers only once the registry shows that the node is not an earlier one's.
			summary = r.summarizeLog(summary)
			request.LogEnd, request.Registry, request.RegistryDigest = summary.end, summary.registry, summary.inventory.GetRegistryDigest()
			request.ControlRebuildId = summary.inventory.GetControlRebuildId()
		}
		ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
		defer cancel()
		progress, err := r.config.GetGroupProgress(ctx, request)
		if err != nil {
			progress = nil
			if !evidence.Control.HasCallEnded && !errors.Is(ctx.Err(), context.Canceled) {
				r.logger.Warn("cannot check this node's disk against the control group's record; retrying", "error", err)
			}
		}
		r.peers.recordControlAnswer(progress, request.Incarnation)
		if evidence.Phase == admission.PhaseExcluded {
			r.exchangeWithUnknownVoters(ctx, progress)
		}
		return nil
	})
}

// recordControlAnswer takes the answer to a request with incarnation. progress is nil if the call has failed.
func (p *peerSet) recordControlAnswer(progress *clusterpb.GroupProgress, incarnation uint64) {
	p.updateFindings(func(findings *admission.Findings) {
		if findings.Control.HasCallEnded = true; progress == nil {
			return
		}
		findings.Control.Progress, p.controlAnsweredAt = progress, time.Now()
		if progress.Incarnation == incarnation {
			findings.Recovery.Observe(admission.Recovery{
				RestoreCount: progress.RestoreCount, IsInProgress: progress.MembersIndex == 0, NodeIDs: progress.RestoredNodeIds,
			})
		}
	})
}

// WaiveControlCheck lets a replica that waits only for the control group start, and reports whether it was waiting. The
// replica still checks its log once that group answers.
func (r *Replica) WaiveControlCheck() (isWaived bool) {
	r.peers.updateFindings(func(findings *admission.Findings) {
		control := &findings.Control
		isWaived = (control.IsWaived || r.decision.Load().IsWaitingForControl) &&
			(control.Progress == nil || len(control.Progress.AwaitedGroups) > 0)
		control.IsWaived = control.IsWaived || isWaived
	})
	if isWaived {
		r.logger.Warn("an operator has accepted this node's disk without the control group")
	}
	return isWaived
}

// fetchGroupAddress returns the voters that the control group lists for groupID, or nil if it does not answer.
func (r *Replica) fetchGroupAddress(ctx context.Context, groupID uint64) *clusterpb.GroupAddress {
	if r.config.GetGroupProgress == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	progress, err := r.config.GetGroupProgress(ctx, &clusterpb.GetGroupProgressRequest{Group: groupID})
	if err != nil {
		r.logger.Debug("cannot look up the nodes of another group", "group", groupID, "error", err)
		return nil
	}
	return &clusterpb.GroupAddress{Id: groupID, Nodes: progress.Voters}
}

// getSyncedState returns the term and the committed index for the control group to record. Both are durable in the
// log, because an entry is applied only once it is.
func (r *Replica) getSyncedState(metadata *clusterpb.ReplicaMetadata) (term, index uint64) {
	// A replica that is not running can have a new replica ID in metadata, and still hold its old log.
	if !admission.IsStartChecked(metadata) || !r.IsRunning() {
		return 0, 0
	}
	r.appliedMutex.RLock()
	defer r.appliedMutex.RUnlock()
	return max(r.appliedTerm, metadata.AcknowledgedStates[metadata.ReplicaId].GetTerm()), r.appliedIndex
}
