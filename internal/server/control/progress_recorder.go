package control

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/control/registrycache"
)

const (
	// progressSaveInterval separates the writes that store the progress of all groups together.
	progressSaveInterval = time.Second
)

// runProgressSaves stores the changed records until the session ends. Unlike a transaction, a failed save does not
// end the session: each record is a lower bound, so it is correct whether or not the write applies.
func (s *session) runProgressSaves() {
	var previousError error
	for notify.Sleep(s.ctx, progressSaveInterval) == nil {
		s.writeMutex.Lock()
		err := s.saveProgress(s.recorder.ListUnsavedProgress()...)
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
		records[controlrecord.FormatProgressKey(progress.Group)] = &clusterpb.ControlRecord{Kind: kind}
	}
	mutations, err := controlrecord.EncodeRecords(records)
	if err != nil {
		return err
	}
	if err := s.writeMutations(mutations); err != nil {
		return err
	}
	s.recorder.MarkSaved(groups...)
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
	current.discoverGroups(request.Registry, nil)
	current.discovery.raiseRebuildID(request.ControlRebuildId)
	if err = current.checkOwnsCaller(request); err == nil {
		err = current.adoptReportedMembers(request)
	}
	if err == nil && request.FormingIncarnation != 0 {
		err = current.recordFormationRequest(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	isRegistryKnown, err := current.recordWaitReport(request)
	if err != nil {
		return nil, err
	}
	var awaitedIDs []uint64
	if request.IsLogUnproven {
		awaitedIDs = current.fetchObservedIndexes(ctx, request.Group)
	}
	progress := proto.CloneOf(current.recorder.GetProgress(request.Group))
	progress.AwaitedGroups, progress.ClusterVersion = awaitedIDs, current.getClusterVersion()
	if isRegistryKnown && progress.ClusterVersion >= clusterpb.ClusterVersion5 {
		progress.KnownRegistryDigest = request.RegistryDigest
	}
	if target, err := current.getGroup(request.Group); err == nil {
		record := current.getGroupRecord(target)
		progress.Voters = nodelist.ListVoters(record)
		if current.isIncarnationExcluded(record, progress, request.Incarnation) {
			progress.SupersededIncarnations = append(progress.SupersededIncarnations, request.Incarnation)
		}
		if err := current.compareWaitingLogs(target); err != nil {
			return nil, err
		}
	}
	return progress, nil
}

// recordWaitReport keeps request without the data groups of its registry. Its log counts towards the group's report only
// if the records have those groups, which isRegistryKnown reports.
func (s *session) recordWaitReport(request *clusterpb.GetGroupProgressRequest) (isRegistryKnown bool, err error) {
	inventory := &bulkmoverpb.GroupInventory{Registry: request.Registry, RegistryDigest: request.RegistryDigest}
	err = s.absorbRegistry(inventory)
	if isRegistryKnown = err == nil && s.registries.Contains(registrycache.GetState(inventory).Key); !isRegistryKnown {
		request.HighestOperationId = nil
	}
	s.recorder.RecordAdmissionWaitReport(request)
	return isRegistryKnown, err
}

// GetControlRoute gives a data node the node IDs that its calls to the control group must name.
func (s *Service) GetControlRoute(context.Context, *bulkmoverpb.Empty) (*bulkmoverpb.Route, error) {
	return s.config.Store.GetJoinedMembers().NewRoute(), nil
}
