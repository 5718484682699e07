// Package logprogress keeps the control group's record of how far each data group's log has advanced.
package logprogress

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// MaxAdmissionWaitReportAge is several times the interval at which a fenced node reports.
	MaxAdmissionWaitReportAge = 3 * time.Second
	// maxSupersededIncarnations bounds the record of a group that is rebuilt again and again.
	maxSupersededIncarnations = 256
)

// Recorder records how far each data group's logs have advanced, so that a starting node can tell that its disk
// is old even while its peers are down. It learns most of that from the polls. See journal/old-disks.md.
type Recorder struct {
	mutex sync.Mutex
	// progress has an immutable record by group ID. That of a removed group stays, for nodes that are restored later.
	progress map[uint64]*clusterpb.GroupProgress
	// saved is the part of progress that is known to be durable. A record that is in both is the same pointer.
	saved map[uint64]*clusterpb.GroupProgress
	// admissionWaitReports has the latest request of each node that is fenced, by group ID and node ID.
	admissionWaitReports map[uint64]map[uint64]AdmissionWaitReport
}

// AdmissionWaitReport is the latest request of a node that waits for its admission.
type AdmissionWaitReport struct {
	*clusterpb.GetGroupProgressRequest
	receivedAt time.Time
}

// NewRecorder takes the stored records, by group ID.
func NewRecorder(loaded map[uint64]*clusterpb.GroupProgress) *Recorder {
	return &Recorder{progress: loaded, saved: maps.Clone(loaded), admissionWaitReports: map[uint64]map[uint64]AdmissionWaitReport{}}
}

// GetProgress returns an empty record for a group that has not reported.
func (w *Recorder) GetProgress(groupID uint64) *clusterpb.GroupProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.progress[groupID], &clusterpb.GroupProgress{Group: groupID})
}

// EditProgress replaces a group's record by an edited copy, unless that is equal.
func (w *Recorder) EditProgress(groupID uint64, edit func(*clusterpb.GroupProgress)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := cmp.Or(w.progress[groupID], &clusterpb.GroupProgress{Group: groupID})
	edited := proto.CloneOf(previous)
	edit(edited)
	if !proto.Equal(edited, previous) {
		w.progress[groupID] = edited
	}
}

// RaiseCommittedIndex records an index that a group has reported as committed. A change of ownership is
// recorded this way before it is acknowledged, because the next poll can come too late.
func (w *Recorder) RaiseCommittedIndex(groupID, index uint64) {
	w.EditProgress(groupID, func(progress *clusterpb.GroupProgress) {
		if progress.MembersIndex > 0 {
			progress.CommittedIndex = max(progress.CommittedIndex, index)
		}
	})
}

// HasCheckedLeader reports whether the leader that sent status has checked its disk against the record. Until then
// it could be running on an old disk, and its report would overwrite the evidence.
func HasCheckedLeader(status *bulkmoverpb.GroupStatus) bool { return GetCheckedTerm(status) > 0 }

// GetCheckedTerm returns the term of the leader that sent status, which reports 0 until it has checked its disk.
func GetCheckedTerm(status *bulkmoverpb.GroupStatus) uint64 {
	for _, node := range status.GetNodes() {
		if node.Id == status.LeaderNodeId {
			return node.SyncedTerm
		}
	}
	return 0
}

// RecordStatus merges the answer to a poll into its group's record.
func (w *Recorder) RecordStatus(status *bulkmoverpb.GroupStatus) {
	w.EditProgress(status.Id, func(progress *clusterpb.GroupProgress) {
		switch {
		case status.Incarnation == 0 || slices.Contains(progress.SupersededIncarnations, status.Incarnation):
			return
		case !HasCheckedLeader(status):
			// Such a leader acknowledges writes too, and its check does not use the committed index.
			if progress.MembersIndex > 0 && status.Incarnation == progress.Incarnation && status.RestoreCount == progress.RestoreCount {
				progress.CommittedIndex = max(progress.CommittedIndex, status.CommittedIndex)
			}
			return
		case status.Incarnation != progress.Incarnation || status.RestoreCount > progress.RestoreCount:
			ResetProgress(progress, status.Incarnation, status.RestoreCount)
		case status.RestoreCount < progress.RestoreCount || status.CommittedIndex < progress.MembersIndex:
			return
		}
		states := map[uint64]*clusterpb.AcknowledgedState{}
		for _, node := range status.Nodes {
			if previous := progress.AcknowledgedStates[node.ReplicaId]; node.ReplicaId != 0 {
				states[node.ReplicaId] = &clusterpb.AcknowledgedState{
					Term:       max(previous.GetTerm(), node.SyncedTerm),
					MatchIndex: max(previous.GetMatchIndex(), node.SyncedIndex),
				}
			}
		}
		progress.AcknowledgedStates, progress.MembersIndex = states, status.CommittedIndex
		progress.CommittedIndex = max(progress.CommittedIndex, status.CommittedIndex)
	})
}

// RecordIndirectStatus is RecordStatus for a status that no poll has checked. It ignores one from another history.
func (w *Recorder) RecordIndirectStatus(status *bulkmoverpb.GroupStatus) {
	if HasHistory(status, w.GetLogHistory(status.Id)) && !IsForcedRecoveryInProgress(w.GetProgress(status.Id)) {
		w.RecordStatus(status)
	}
}

// ResetProgress makes progress the empty record of incarnation, which supersedes every other one.
func ResetProgress(progress *clusterpb.GroupProgress, incarnation, restoreCount uint64) {
	superseded := slices.DeleteFunc(append(progress.SupersededIncarnations, progress.Incarnation),
		func(other uint64) bool { return other == 0 || other == incarnation })
	progress.SupersededIncarnations = superseded[max(0, len(superseded)-maxSupersededIncarnations):]
	progress.Incarnation, progress.RestoreCount, progress.RestoredNodeIds = incarnation, restoreCount, nil
	progress.AcknowledgedStates, progress.MembersIndex, progress.CommittedIndex = nil, 0, 0
}

// RecordAdmissionWaitReport keeps request if its node is fenced, and otherwise forgets that node's earlier one.
func (w *Recorder) RecordAdmissionWaitReport(request *clusterpb.GetGroupProgressRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.admissionWaitReports[request.Group], request.NodeId)
	if request.FenceReason == "" {
		return
	}
	if w.admissionWaitReports[request.Group] == nil {
		w.admissionWaitReports[request.Group] = map[uint64]AdmissionWaitReport{}
	}
	w.admissionWaitReports[request.Group][request.NodeId] = AdmissionWaitReport{request, time.Now()}
}

// ListAdmissionWaitReports returns the recent reports of a group's fenced nodes, by node ID.
func (w *Recorder) ListAdmissionWaitReports(groupID uint64) map[uint64]AdmissionWaitReport {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reports := w.admissionWaitReports[groupID]
	maps.DeleteFunc(reports, func(_ uint64, report AdmissionWaitReport) bool {
		return time.Since(report.receivedAt) > MaxAdmissionWaitReportAge
	})
	return maps.Clone(reports)
}

// AddAdmissionWaitReasons returns status, or a copy of it that has the reason of each fenced node.
func (w *Recorder) AddAdmissionWaitReasons(status *bulkmoverpb.GroupStatus) *bulkmoverpb.GroupStatus {
	reports := w.ListAdmissionWaitReports(status.Id)
	if len(reports) > 0 {
		status = proto.CloneOf(status)
		for _, node := range status.Nodes {
			node.FenceReason = reports[node.Id].GetFenceReason()
		}
	}
	return status
}

// ListUnsavedProgress returns the records that have changed since they were stored.
func (w *Recorder) ListUnsavedProgress() (records []*clusterpb.GroupProgress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for groupID, progress := range w.progress {
		if w.saved[groupID] != progress {
			records = append(records, progress)
		}
	}
	return records
}

// GetUnsavedHistories returns the records of the groups whose present history has no durable report yet. They are stored
// with a move, whose witnessed indexes would otherwise count for nothing after a change of the control leader.
func (w *Recorder) GetUnsavedHistories() map[uint64]*clusterpb.GroupProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records := maps.Clone(w.progress)
	maps.DeleteFunc(records, func(groupID uint64, progress *clusterpb.GroupProgress) bool {
		saved := w.saved[groupID]
		return saved == progress || saved.GetMembersIndex() > 0 && saved.Incarnation == progress.Incarnation &&
			saved.RestoreCount == progress.RestoreCount
	})
	return records
}

// ReplaceProgress replaces a group's record by progress, which is durable. It does nothing for nil.
func (w *Recorder) ReplaceProgress(progress *clusterpb.GroupProgress) {
	if progress != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.progress[progress.Group], w.saved[progress.Group] = progress, progress
	}
}

// MarkSaved notes that records are durable.
func (w *Recorder) MarkSaved(records ...*clusterpb.GroupProgress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, progress := range records {
		w.saved[progress.Group] = progress
	}
}
