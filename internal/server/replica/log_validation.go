package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// This file keeps the sync marker and the origin record that admission.Proof rests on.

// readClockValue returns the clockValue of admission.GetNextID.
func readClockValue() uint64 { return uint64(max(0, time.Now().UnixNano())) }

// advanceLogGeneration gives the log a generation that no copy of it has.
func advanceLogGeneration(metadata *clusterpb.ReplicaMetadata) {
	metadata.LogGeneration = admission.GetNextID(metadata.LogGeneration, readClockValue())
}

func (r *Replica) isLogProven() bool { return r.peers.getFindings().Proof.IsProven }

// classifyOpenedLog compares a log with its origin and its sync marker. It must precede every change to the log.
func (r *Replica) classifyOpenedLog(metadata *clusterpb.ReplicaMetadata) (proof admission.Proof, err error) {
	opened := admission.OpenedLog{Synced: syncmarker.Position{Generation: metadata.LogGeneration, Offset: r.log.GetSyncedOffset()}}
	// A volume that has moved to another machine is no copy: that is a restart of its host.
	if changes, err := r.config.LogOrigin.DetectChanges(); changes.IsCopied || err != nil {
		r.logger.Warn("the log's files are a copy, or their origin cannot be read, so they may be old", "error", err)
		opened.IsCopied = true
	}
	// A log deletes its former marker before it uses another.
	if opened.IsSameMarker, err = r.config.SyncMarker.Supersede(string(metadata.SyncMarkerPath)); err != nil {
		return proof, err
	}
	metadata.SyncMarkerPath = []byte(r.config.SyncMarker.GetPath())
	if opened.Marked, err = r.config.SyncMarker.ReadPosition(); err != nil {
		return proof, err
	}
	if proof, metadata.LogGeneration = admission.ClassifyLog(opened, readClockValue()); proof.IsProven {
		return proof, r.startSyncMarker(metadata.LogGeneration)
	}
	if !proof.IsCopied {
		if proof.IsCopied, err = r.detectCopyByFileTimes(opened.Synced.Generation); err != nil {
			return proof, err
		}
	}
	// The operator has accepted the original files, and not a backup of them.
	if proof.IsCopied && metadata.AcceptedRecovery.GetHasOriginRecord() {
		metadata.AcceptedRecovery = nil
	}
	return proof, writeMetadata(r.log, metadata)
}

// detectCopyByFileTimes takes the generation with which the log was opened, which is a time at which the log existed, or 0.
// It stores a positive result, because this start replaces that generation and modifies the files.
func (r *Replica) detectCopyByFileTimes(generation uint64) (isCopied bool, err error) {
	var existedAt time.Time
	if generation != 0 {
		existedAt = time.Unix(0, int64(generation))
	}
	if isCopied, err = r.config.LogOrigin.DetectCopyByFileTimes(existedAt); !isCopied && err == nil {
		return false, nil
	}
	r.logger.Warn("the times of the log's files do not show that they are the originals, so they may be old", "error", err)
	return true, r.config.LogOrigin.MarkCopied()
}

// startSyncMarker keeps the marker at the synced offset of the log, which is proven, from now on.
func (r *Replica) startSyncMarker(generation uint64) error {
	err := r.log.SetSyncObserver(func(offset uint64) error {
		return r.config.SyncMarker.WritePosition(syncmarker.Position{Generation: generation, Offset: offset})
	})
	if err != nil {
		return err
	}
	r.writeLogOrigin()
	return nil
}

// writeLogOrigin makes the log's files count as the originals. A full disk must not stop the node: with the earlier record,
// the next start at worst counts as one from a copy.
func (r *Replica) writeLogOrigin() (isWritten bool) {
	err := r.config.LogOrigin.Write()
	if err != nil {
		r.logger.Warn("cannot record the origin of the log's files", "error", err)
	}
	return err == nil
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
	if err := r.startSyncMarker(r.peers.getMetadata().LogGeneration); err != nil {
		return err
	}
	r.peers.updateFindings(func(findings *admission.Findings) { findings.Proof = admission.Proof{IsProven: true} })
	return nil
}

// startProof prepares the marker and the hard state of an admitted replica.
func (r *Replica) startProof(start admission.Start) error {
	if r.isLogProven() {
		// A new log replaces the marker only now, so that a start without the data's mount does no harm.
		marked, err := r.config.SyncMarker.ReadPosition()
		if err != nil || marked.Generation == r.peers.getMetadata().LogGeneration {
			return err
		}
		return r.markLogProven()
	}
	// The marker of an earlier generation would prove a copy that lacks what the replica acknowledges from now on.
	if err := r.config.SyncMarker.WritePosition(syncmarker.Position{}); err != nil {
		return err
	}
	// A vote for itself keeps the replica from casting a second one.
	hardState, _, err := r.log.InitialState()
	if err != nil || hardState.GetTerm() > start.SpentTerm || hardState.GetTerm() == start.SpentTerm && hardState.GetVote() != 0 {
		return err
	}
	return r.log.Append(&raftpb.HardState{Term: &start.SpentTerm, Vote: new(r.peers.getReplicaID()), Commit: hardState.Commit}, nil)
}

func (r *Replica) isBelowVoteFloor(index, term uint64) bool {
	findings := r.peers.getFindings()
	return findings.IsBelowVoteFloor(index, term)
}

// isVoteSafe reports whether message may be sent or received.
func (r *Replica) isVoteSafe(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return !isVoteRequest || !r.isBelowVoteFloor(message.GetIndex(), message.GetLogTerm())
}

// GetUnprovenStartID returns ReplicaMetadata.unproven_start_id.
func (r *Replica) GetUnprovenStartID() uint64 {
	r.peers.mutex.RLock()
	defer r.peers.mutex.RUnlock()
	return r.peers.metadata.UnprovenStartId
}

// HasSyncMarker reports whether the host has given the replica a sync marker.
func (r *Replica) HasSyncMarker() bool { return r.config.SyncMarker != nil }
