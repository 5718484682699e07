package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// Empty disks look like disks that are not mounted. A registered group therefore forms only as the incarnation that its
// GroupProgress names, and only RebuildGroup names one that has yet to form. An incarnation is the random replica ID on
// the disk of the group's lowest node, so the permission covers no other disks. See journal/group-rebuild.md.

// formationTimeout is how long RebuildGroup waits for nodes that have just been started to find each other.
// A node that has met a survivor can first spend 5 s on an attempt to join it.
const formationTimeout = 10 * time.Second

// formationRequest is the latest request of a group's recorded voters to form it from empty disks, or the latest poll
// that shows that they have done so without a permission.
type formationRequest struct {
	incarnation uint64
	receivedAt  time.Time
	// isForeign means that the group has the operations or the cluster version of another control group.
	isForeign bool
}

func (r *formationRequest) isRecent() bool {
	return r != nil && time.Since(r.receivedAt) < logprogress.MaxAdmissionWaitReportAge
}

// CheckFormation returns nil if the nodes with nodeIDs, in order, may form incarnation of a data group from empty disks.
// progress is the answer to GetGroupProgress.
func CheckFormation(progress *clusterpb.GroupProgress, nodeIDs []uint64, incarnation uint64) error {
	if len(progress.Voters) == 0 {
		return nil
	}
	if voterIDs := listNodeIDs(progress.Voters); !slices.Equal(voterIDs, nodeIDs) {
		return fmt.Errorf("group %d exists on nodes %v; add this node with `bulkmover node replace` or `node add`",
			progress.Group, voterIDs)
	}
	if !isRebuildPending(progress, incarnation) {
		return errors.New(describeRebuildWait(progress.Group))
	}
	return nil
}

func listNodeIDs(nodes []*bulkmoverpb.NodeAddress) []uint64 {
	return (&clusterpb.GroupAddress{Nodes: nodes}).NewRoute().NodeIds
}

// isRebuildPending reports whether incarnation is permitted, and has yet to report.
func isRebuildPending(progress *clusterpb.GroupProgress, incarnation uint64) bool {
	return progress.Incarnation == incarnation && progress.MembersIndex == 0 && progress.RestoreCount == 0
}

func describeRebuildWait(groupID uint64) string {
	return fmt.Sprintf("group %[1]d has run before, and all of its nodes have empty data directories. Restart them with their volumes "+
		"mounted. If those are lost, run 'bulkmover group rebuild %[1]d --yes', which starts the group without its partitions", groupID)
}

// describe says why the group with groupID does not serve, and what ends that.
func (r *formationRequest) describe(groupID uint64) string {
	if !r.isForeign {
		return describeRebuildWait(groupID)
	}
	return fmt.Sprintf("group %[1]d has formed from empty data directories under another control group. Restart its nodes with their "+
		"volumes mounted. If those are lost, empty the data directories, and run 'bulkmover group rebuild %[1]d --yes'. "+
		"'bulkmover node export' first saves what was written to them", groupID)
}

// checkFormationPermitted refuses a status from an incarnation that no rebuild has permitted. Nodes of the previous release
// form one by themselves, and any nodes do beside an empty control group. Old records can lack the permission, which the
// group's registry then proves.
func (s *session) checkFormationPermitted(target *group, status *bulkmoverpb.GroupStatus) error {
	recorded, registry := s.recorder.GetProgress(target.id).Incarnation, status.Inventory.GetRegistry()
	if recorded == 0 || status.Incarnation == 0 || status.Incarnation == recorded || s.isOwnRegistry(registry) {
		return nil
	}
	if s.rebuild.GetReport() != nil && s.isAdoptedRegistry(registry) {
		// These nodes run without a start, as after a revert of their machines. The next poll stops them.
		s.recorder.EditProgress(target.id, func(progress *clusterpb.GroupProgress) {
			if progress.Incarnation != status.Incarnation && checkNotSuperseded(progress, status.Incarnation) == nil {
				progress.SupersededIncarnations = append(progress.SupersededIncarnations, status.Incarnation)
			}
		})
		return checkNotSuperseded(s.recorder.GetProgress(target.id), status.Incarnation)
	}
	request := &formationRequest{status.Incarnation, time.Now(), registry != nil || status.GetActiveVersion() > s.getClusterVersion()}
	s.storeFormationRequest(target, request)
	return errors.New(request.describe(target.id))
}

func (s *session) storeFormationRequest(target *group, request *formationRequest) {
	if !target.formation.Swap(request).isRecent() && !isRebuildPending(s.recorder.GetProgress(target.id), request.incarnation) {
		s.Logger.Error(request.describe(target.id))
	}
}

// checkNotSuperseded refuses the disks of an incarnation that a rebuild has replaced.
func checkNotSuperseded(progress *clusterpb.GroupProgress, incarnation uint64) error {
	if slices.Contains(progress.SupersededIncarnations, incarnation) {
		return bulkmoverpb.NewInvalid("the disks of group %d are from before its rebuild, and serve only after "+
			"'bulkmover group accept-restore'; 'bulkmover node export' saves their partitions", progress.Group)
	}
	return nil
}

// isIncarnationExcluded reports whether a starting log of incarnation counts as superseded, although progress does not list it.
// Rebuilt or restored records lack the data group's rebuilds that they have missed, so the absence proves nothing. Only restored
// records that the group has yet to confirm admit such a log, since it can be from a later rebuild.
func (s *session) isIncarnationExcluded(record *clusterpb.GroupRecord, progress *clusterpb.GroupProgress, incarnation uint64) bool {
	if incarnation == 0 || progress.Incarnation == 0 || incarnation == progress.Incarnation {
		return false
	}
	startID := s.getUnprovenStartID()
	return s.rebuild != nil || startID != 0 && ownership.HasReported(record, startID)
}

// recordFormationRequest precedes the answer to a request with a forming_incarnation.
func (s *session) recordFormationRequest(ctx context.Context, request *clusterpb.GetGroupProgressRequest) error {
	target, err := s.getGroup(request.Group)
	if err != nil {
		// Old records can lack the group until the polls bring a registry. Groups that do not answer delay no new group.
		_, _ = s.waitForDirectoryValidation(ctx)
		if err := checkNotInterrupted(ctx); err != nil {
			return err
		}
		// The control group can have lost its volumes together with this group.
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return s.checkHasDirectory()
	}
	if slices.Equal(listNodeIDs(nodelist.ListVoters(s.getGroupRecord(target))), request.FormingNodeIds) {
		s.storeFormationRequest(target, &formationRequest{incarnation: request.FormingIncarnation, receivedAt: time.Now()})
	}
	return nil
}

// describeFormationConflict returns a conflict for status, which is that of target, or "". It requires mutex.
func (s *session) describeFormationConflict(target *group, status *bulkmoverpb.GroupStatus) string {
	if err := s.checkHasDirectory(); err != nil && target.id == controlGroupID && (!errors.Is(err, s.permit.refusal) || s.permit.isMissing) {
		return "No partition can be found or created, because " + getMessage(err) + "."
	}
	if request := target.formation.Load(); request.isRecent() && status.LeaderNodeId == 0 &&
		request.incarnation != s.recorder.GetProgress(target.id).Incarnation {
		return "The group is unavailable, because " + request.describe(target.id) + "."
	}
	return ""
}

// RebuildGroup lets the voters of a data group, which run with empty disks, form it again. It returns once the group
// serves. The group's earlier disks then count as old.
func (s *Service) RebuildGroup(
	ctx context.Context, request *bulkmoverpb.RebuildGroupRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "RebuildGroup", controlrecord.FormatProgressKey(request.Group), request, (*orderedAction).rebuildGroup)
}

func (a *orderedAction) rebuildGroup(
	ctx context.Context, request *bulkmoverpb.RebuildGroupRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.Group == controlGroupID {
		return nil, bulkmoverpb.NewInvalid("group 0 is the control group, which RebuildControlGroup rebuilds")
	}
	target, err := a.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	a.mutex.RLock()
	isRepeated := a.sequenceNumber != 0 && a.isRepeated()
	a.mutex.RUnlock()
	if !isRepeated {
		if err := a.permitRebuild(ctx, target); err != nil {
			return nil, err
		}
	}
	if err := a.waitForRebuild(ctx, target); err != nil {
		return nil, err
	}
	return a.getFreshStatus(ctx, target), nil
}

// permitRebuild stores the permission in one write with the request's sequence number, so a request grants at most one.
func (a *orderedAction) permitRebuild(ctx context.Context, target *group) error {
	incarnation, err := a.waitForFormationRequest(ctx, target)
	if err != nil {
		return err
	}
	return a.commitChanges(func(changes *changeSet) error {
		progress := proto.CloneOf(a.recorder.GetProgress(target.id))
		if a.isRepeated() || progress.Incarnation == incarnation {
			return nil
		}
		if err := cmp.Or(a.checkDataGroup(target.id), checkNotSuperseded(progress, incarnation)); err != nil {
			return err
		}
		logprogress.ResetProgress(progress, incarnation, 0)
		changes.Progress[target.id], changes.RebuiltProgress = progress, progress
		return nil
	})
}

// waitForFormationRequest returns the incarnation that target's voters ask to form after the start of the call. An earlier
// request can be from before their volumes were mounted.
func (s *session) waitForFormationRequest(ctx context.Context, target *group) (incarnation uint64, err error) {
	for startTime := time.Now(); time.Since(startTime) < formationTimeout; {
		if request := target.formation.Load(); request != nil && request.receivedAt.After(startTime) {
			if request.isForeign {
				return 0, bulkmoverpb.NewInvalid("%s", request.describe(target.id))
			}
			return request.incarnation, nil
		}
		if poll := target.getLatestPoll(); poll.hasLeader && poll.startTime.After(startTime) {
			return 0, bulkmoverpb.NewInvalid("group %d has a leader, so it needs no rebuild", target.id)
		}
		notify.Wake(target.wakeup)
		if notify.Sleep(ctx, retryInterval) != nil {
			return 0, checkNotInterrupted(ctx)
		}
	}
	return 0, bulkmoverpb.NewInvalid("the nodes of group %d do not wait for a rebuild. If a majority's disks are lost, "+
		"follow docs/lost-quorum.md, and start all of %s with empty data directories and with exactly those nodes as their peers", target.id, nodelist.FormatNodes(nodelist.ListVoters(s.getGroupRecord(target))))
}

// waitForRebuild returns once the recorded incarnation of target has answered a poll.
func (s *session) waitForRebuild(ctx context.Context, target *group) error {
	ctx, cancel := s.newCallContext(ctx, restoreTimeout)
	defer cancel()
	for {
		if target.waitForPoll(ctx, time.Now()).isAnswered && !s.getOutages().includes(target.id) {
			return nil
		}
		if notify.Sleep(ctx, retryInterval) == nil {
			continue
		}
		const format = "the rebuild of group %d is permitted for the disks that were running; it completes once all of them are up"
		if s.ctx.Err() != nil {
			return newOutcomeUnknown(format, target.id) // The client asks the next leader.
		}
		return newDeferredByOutage(format, target.id)
	}
}
