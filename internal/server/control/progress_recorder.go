package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// progressSaveInterval separates the writes that store the progress of all groups together.
	progressSaveInterval = time.Second
	// maxAdmissionWaitReportAge is several times the interval at which a fenced node reports.
	maxAdmissionWaitReportAge = 3 * time.Second
	// maxSupersededIncarnations bounds the record of a group that is rebuilt again and again.
	maxSupersededIncarnations = 256
)

func formatProgressKey(groupID uint64) string { return fmt.Sprintf("progress/%020d", groupID) }

// progressRecorder records how far each data group's logs have advanced, so that a starting node can tell that its disk
// is old even while its peers are down. It learns most of that from the polls. See journal/old-disks.md.
type progressRecorder struct {
	mutex sync.Mutex
	// progress has an immutable record by group ID. That of a removed group stays, for nodes that are restored later.
	progress map[uint64]*clusterpb.GroupProgress
	// saved is the part of progress that is known to be durable. A record that is in both is the same pointer.
	saved map[uint64]*clusterpb.GroupProgress
	// admissionWaitReports has the latest request of each node that is fenced, by node ID.
	admissionWaitReports map[uint64]admissionWaitReport
}

type admissionWaitReport struct {
	*clusterpb.GetGroupProgressRequest
	receivedAt time.Time
}

func newProgressRecorder(loaded map[uint64]*clusterpb.GroupProgress) *progressRecorder {
	return &progressRecorder{progress: loaded, saved: maps.Clone(loaded), admissionWaitReports: map[uint64]admissionWaitReport{}}
}

// getProgress returns an empty record for a group that has not reported.
func (w *progressRecorder) getProgress(groupID uint64) *clusterpb.GroupProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.progress[groupID], &clusterpb.GroupProgress{Group: groupID})
}

// editProgress replaces a group's record by an edited copy, unless that is equal.
func (w *progressRecorder) editProgress(groupID uint64, edit func(*clusterpb.GroupProgress)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := cmp.Or(w.progress[groupID], &clusterpb.GroupProgress{Group: groupID})
	edited := proto.CloneOf(previous)
	edit(edited)
	if !proto.Equal(edited, previous) {
		w.progress[groupID] = edited
	}
}

// raiseCommittedIndex records an index that a group has reported as committed. A change of ownership is
// recorded this way before it is acknowledged, because the next poll can come too late.
func (w *progressRecorder) raiseCommittedIndex(groupID, index uint64) {
	w.editProgress(groupID, func(progress *clusterpb.GroupProgress) {
		if progress.MembersIndex > 0 {
			progress.CommittedIndex = max(progress.CommittedIndex, index)
		}
	})
}

// hasCheckedLeader reports whether the leader that sent status has checked its disk against the record. Until then
// it could be running on an old disk, and its report would overwrite the evidence.
func hasCheckedLeader(status *bulkmoverpb.GroupStatus) bool { return getCheckedTerm(status) > 0 }

// getCheckedTerm returns the term of the leader that sent status, which reports 0 until it has checked its disk.
func getCheckedTerm(status *bulkmoverpb.GroupStatus) uint64 {
	for _, node := range status.GetNodes() {
		if node.Id == status.LeaderNodeId {
			return node.SyncedTerm
		}
	}
	return 0
}

// recordStatus merges the answer to a poll into its group's record.
func (w *progressRecorder) recordStatus(status *bulkmoverpb.GroupStatus) {
	w.editProgress(status.Id, func(progress *clusterpb.GroupProgress) {
		switch {
		case status.Incarnation == 0 || slices.Contains(progress.SupersededIncarnations, status.Incarnation):
			return
		case !hasCheckedLeader(status):
			// Such a leader acknowledges writes too, and its check does not use the committed index.
			if progress.MembersIndex > 0 && status.Incarnation == progress.Incarnation && status.RestoreCount == progress.RestoreCount {
				progress.CommittedIndex = max(progress.CommittedIndex, status.CommittedIndex)
			}
			return
		case status.Incarnation != progress.Incarnation || status.RestoreCount > progress.RestoreCount:
			resetProgress(progress, status.Incarnation, status.RestoreCount)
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

// recordIndirectStatus is recordStatus for a status that no poll has checked. It ignores one from another history.
func (w *progressRecorder) recordIndirectStatus(status *bulkmoverpb.GroupStatus) {
	if hasHistory(status, w.getLogHistory(status.Id)) && !isForcedRecoveryInProgress(w.getProgress(status.Id)) {
		w.recordStatus(status)
	}
}

// resetProgress makes progress the empty record of incarnation, which supersedes every other one.
func resetProgress(progress *clusterpb.GroupProgress, incarnation, restoreCount uint64) {
	superseded := slices.DeleteFunc(append(progress.SupersededIncarnations, progress.Incarnation),
		func(other uint64) bool { return other == 0 || other == incarnation })
	progress.SupersededIncarnations = superseded[max(0, len(superseded)-maxSupersededIncarnations):]
	progress.Incarnation, progress.RestoreCount, progress.RestoredNodeIds = incarnation, restoreCount, nil
	progress.AcknowledgedStates, progress.MembersIndex, progress.CommittedIndex = nil, 0, 0
}

// recordAdmissionWaitReport keeps request if its node is fenced, and otherwise forgets that node's earlier one.
func (w *progressRecorder) recordAdmissionWaitReport(request *clusterpb.GetGroupProgressRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.admissionWaitReports, request.NodeId)
	if request.FenceReason != "" {
		w.admissionWaitReports[request.NodeId] = admissionWaitReport{request, time.Now()}
	}
}

// listAdmissionWaitReports returns the recent reports of a group's fenced nodes, by node ID.
func (w *progressRecorder) listAdmissionWaitReports(groupID uint64) map[uint64]admissionWaitReport {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reports := map[uint64]admissionWaitReport{}
	for nodeID, report := range w.admissionWaitReports {
		if time.Since(report.receivedAt) > maxAdmissionWaitReportAge {
			delete(w.admissionWaitReports, nodeID)
		} else if report.Group == groupID {
			reports[nodeID] = report
		}
	}
	return reports
}

// addAdmissionWaitReasons returns status, or a copy of it that has the reason of each fenced node.
func (w *progressRecorder) addAdmissionWaitReasons(status *bulkmoverpb.GroupStatus) *bulkmoverpb.GroupStatus {
	reports := w.listAdmissionWaitReports(status.Id)
	if len(reports) > 0 {
		status = proto.CloneOf(status)
		for _, node := range status.Nodes {
			node.FenceReason = reports[node.Id].GetFenceReason()
		}
	}
	return status
}

// listUnsavedProgress returns the records that have changed since they were stored.
func (w *progressRecorder) listUnsavedProgress() (records []*clusterpb.GroupProgress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for groupID, progress := range w.progress {
		if w.saved[groupID] != progress {
			records = append(records, progress)
		}
	}
	return records
}

// getUnsavedHistories returns the records of the groups whose present history has no durable report yet. They are stored
// with a move, whose witnessed indexes would otherwise count for nothing after a change of the control leader.
func (w *progressRecorder) getUnsavedHistories() map[uint64]*clusterpb.GroupProgress {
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

// runProgressSaves stores the changed records until the session ends. Unlike a transaction, a failed save does not
// end the session: each record is a lower bound, so it is correct whether or not the write applies.
func (s *session) runProgressSaves() {
	var previousError error
	for notify.Sleep(s.ctx, progressSaveInterval) == nil {
		s.writeMutex.Lock()
		err := s.saveProgress(s.recorder.listUnsavedProgress()...)
		s.writeMutex.Unlock()
		if err != nil && previousError == nil && s.ctx.Err() == nil {
			s.Logger.Warn("cannot store the progress of the data groups", "error", err)
		}
		previousError = err
	}
}

// saveProgress stores groups in one write. It requires writeMutex.
func (s *session) saveProgress(groups ...*clusterpb.GroupProgress) error {
	if len(groups) == 0 {
		return nil
	}
	records := map[string]*clusterpb.ControlRecord{}
	for _, progress := range groups {
		kind := &clusterpb.ControlRecord_GroupProgress{GroupProgress: progress}
		records[formatProgressKey(progress.Group)] = &clusterpb.ControlRecord{Kind: kind}
	}
	mutations, err := encodeRecords(records)
	if err != nil {
		return err
	}
	if err := s.writeMutations(mutations); err != nil {
		return err
	}
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	for _, progress := range groups {
		s.recorder.saved[progress.Group] = progress
	}
	return nil
}

// RecorderServer implements clustergrpc.ProgressRecorderServer.
type RecorderServer struct {
	clustergrpc.UnsafeProgressRecorderServer
	Service *Service
}

// GetGroupProgress returns the record of the caller's group, and notes whether the caller is fenced.
func (w RecorderServer) GetGroupProgress(
	ctx context.Context, request *clusterpb.GetGroupProgressRequest,
) (*clusterpb.GroupProgress, error) {
	current, err := w.Service.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	current.mutex.RLock()
	err = current.checkNoEarlierControlGroup()
	current.mutex.RUnlock()
	if err == nil && request.FormingIncarnation != 0 {
		err = current.recordFormationRequest(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	current.recorder.recordAdmissionWaitReport(request)
	if err := current.addUnknownGroups(request.Registry); err != nil {
		return nil, err
	}
	var awaitedIDs []uint64
	if request.IsLogUnproven {
		awaitedIDs = current.fetchObservedIndexes(ctx, request.Group)
	}
	progress := proto.CloneOf(current.recorder.getProgress(request.Group))
	progress.AwaitedGroups, progress.ClusterVersion = awaitedIDs, current.getClusterVersion()
	if target, err := current.getGroup(request.Group); err == nil {
		progress.Voters = listVoters(current.getGroupRecord(target))
		if err := current.compareWaitingLogs(target); err != nil {
			return nil, err
		}
	}
	return progress, nil
}

// GetControlRoute gives a data node the node IDs that its calls to the control group must name.
func (s *Service) GetControlRoute(context.Context, *bulkmoverpb.Empty) (*bulkmoverpb.Route, error) {
	return s.config.Store.GetJoinedMembers().NewRoute(), nil
}
