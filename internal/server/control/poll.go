package control

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const (
	groupPollInterval      = time.Second
	leaderlessPollInterval = 200 * time.Millisecond
	// pollTimeout is long enough for a GroupCaller to pass over a silent node.
	pollTimeout = 3 * time.Second
	// maxPollAge is the age past which a call refreshes a group's status.
	maxPollAge = 250 * time.Millisecond
)

// group is a registered group and the cache of its leader's reports.
type group struct {
	id     uint64
	caller *transport.GroupCaller
	// leader calls the group's leader through caller.
	leader clustergrpc.PeerClient
	// recorder and rebuildID are the session's.
	recorder  *logprogress.Recorder
	rebuildID uint64
	// latestAnswer is the latest one that the recorder has taken from a poll, or nil.
	latestAnswer atomic.Pointer[logprogress.Answer]
	// wakeup requests an early poll.
	wakeup chan struct{}
	// record is guarded by session.mutex. That of the control group is not stored.
	record *clusterpb.GroupRecord
	probe  nodeProbe
	// assignedAt is when an entry that names the group last changed. session.mutex guards it.
	assignedAt time.Time
	// endedThroughID is that of the latest ForgetNames. Only the poller uses it.
	endedThroughID uint64
	// hasMissedOwnerCheck is whether the group failed to answer the latest call of fetchOwnershipReports.
	hasMissedOwnerCheck atomic.Bool
	// registryUpdate precedes the session's first operation on the group.
	registryUpdate sync.Once
	// appliedRegistry is nil until the group has applied an update of this session.
	appliedRegistry atomic.Pointer[appliedRegistry]
	// otherControlNodes is the result of findOtherControlGroup for the group's latest report. session.mutex guards it.
	otherControlNodes []*bulkmoverpb.NodeAddress
	// duplicate is nil until another group has announced itself with this one's ID.
	duplicate atomic.Pointer[duplicateGroup]
	// formation is nil until the voters have asked to form the group from empty disks.
	formation atomic.Pointer[formationRequest]

	// mutex guards the fields below.
	mutex  sync.Mutex
	latest groupPoll
	// polled announces each change of latest.
	polled notify.Signal
	// history has at most maxHistorySamples immutable elements, oldest first.
	history []*bulkmoverpb.LoadSample
}

// groupPoll is the result of one poll.
type groupPoll struct {
	startTime  time.Time
	isAnswered bool
	// hasLeader also holds for a group whose leader has answered, but serves nothing until its restore is complete.
	hasLeader bool
	// status is the immutable answer to this poll or else to the last answered one; nil if none.
	status *bulkmoverpb.GroupStatus
}

// applyGroup requires mutex.
func (s *session) applyGroup(record *clusterpb.GroupRecord) {
	if record.Removed {
		delete(s.groups, record.Id)
		s.removedGroupIDs[record.Id] = true
		s.applyReservedNames(record)
		return
	}
	if record.UnknownOperationId != 0 && !s.isRebuilding() {
		s.oldRecordsProof = describeOldRecords(record)
	}
	if known := s.groups[record.Id]; known != nil {
		known.record = record
		known.caller.SetAddresses(nodelist.ListCallAddresses(record))
		return
	}
	caller := s.Pool.NewGroupCaller(nodelist.ListCallAddresses(record))
	added := &group{
		id:        record.Id,
		caller:    caller,
		leader:    clustergrpc.NewPeerClient(caller),
		recorder:  s.recorder,
		rebuildID: s.rebuild.GetId(),
		wakeup:    make(chan struct{}, 1),
		record:    record,
	}
	s.groups[record.Id] = added
	s.workers.Go(func() { s.runGroupPolls(added) })
}

func (s *session) getControlRecord() *clusterpb.GroupRecord {
	return &clusterpb.GroupRecord{Id: controlGroupID, Nodes: nodelist.SortNodes(s.Store.GetMembers().GetNodes())}
}

// updateControlRecord sets the control group's record to this replica's present membership.
func (s *session) updateControlRecord() {
	record := s.getControlRecord()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !nodelist.HasSameNodes(record.Nodes, s.groups[controlGroupID].record.Nodes) {
		s.applyGroup(record)
	}
}

// runGroupPolls returns when the session ends or the group is removed.
func (s *session) runGroupPolls(target *group) {
	for {
		if _, err := s.getGroup(target.id); err != nil {
			return
		}
		startTime := time.Now()
		status, err := s.pollGroup(target)
		if s.ctx.Err() != nil {
			return
		}
		target.mutex.Lock()
		previous := target.latest
		target.latest = groupPoll{
			startTime: startTime, isAnswered: err == nil, hasLeader: status != nil, status: cmp.Or(status, previous.status),
		}
		// A waiter that this poll does not satisfy sends another wakeup.
		select {
		case <-target.wakeup:
		default:
		}
		target.mutex.Unlock()
		target.polled.Broadcast()

		interval := groupPollInterval
		if err != nil {
			if !s.isAwaitingAdmission(target) {
				interval = leaderlessPollInterval
			}
			if previous.isAnswered || previous.startTime.IsZero() {
				s.Logger.Warn("no leader answered the poll", "polled_group", target.id, "error", err)
			}
		}
		// The jitter spreads the polls of groups that were loaded or refreshed together.
		if notify.WaitForWakeup(s.ctx, target.wakeup, interval*9/10+rand.N(interval/5)) != nil {
			return
		}
	}
}

// pollGroup asks the group's leader for its status, and records its membership and progress before it returns.
func (s *session) pollGroup(target *group) (*bulkmoverpb.GroupStatus, error) {
	if target.id == controlGroupID {
		s.updateControlRecord()
		// The answer can list a node that joins during the call, and commands must accept each node that status lists.
		defer s.updateControlRecord()
	}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	if s.isAwaitingAdmission(target) {
		ctx = transport.WithSingleRound(ctx)
	}
	start, startTime, record := s.readControlStart(), time.Now(), s.getGroupRecord(target)
	status, err := target.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{
		OmitsRegistryGroups:  true,
		Control:              s.Store.GetJoinedMembers(),
		ListsOwnedPartitions: target.id != controlGroupID && (!ownership.HasReported(record, start.UnprovenStartID) || !record.HasCheckedEntries),
	})
	if err != nil {
		return nil, err
	}
	// A control group that was restored from old disks has issued numbers in terms that it has yet to reach again.
	s.sequence.raiseLast(status.Inventory.GetHighestSequenceNumber())
	if target.id == controlGroupID {
		return status, nil
	}
	if start.IsReplaced(status.Inventory) {
		s.replacingRebuildID.Store(status.Inventory.ControlRebuildId)
		return nil, s.newReplacedRefusal()
	}
	record = s.getGroupRecord(target)
	if err = checkIncarnation(status, record, s.recorder.GetProgress(target.id)); err == nil {
		err = s.checkFormationPermitted(target, status)
	}
	if err != nil {
		// The caller would keep asking the node that has answered.
		target.caller.SetAddresses(nil)
		target.caller.SetAddresses(nodelist.ListCallAddresses(record))
		return nil, err
	}
	s.alignVersions(target, status)
	s.recordAcceptedRestore(status)
	nodes, learnerIDs := nodelist.ListMembers(status), nodelist.ListLearnerIDs(status)
	if !nodelist.HasSameNodes(nodes, record.Nodes) || !slices.Equal(learnerIDs, record.LearnerIds) {
		if err := s.saveMembership(target, nodes, learnerIDs...); err != nil {
			return nil, err
		}
	}
	if err := s.resolveRegistry(ctx, target, status.Inventory); err != nil {
		return nil, err
	}
	adoption := start.NewAdoption(status)
	if err := s.compareInventory(target, status, start.UnprovenStartID, adoption == nil); err != nil {
		return nil, err
	}
	if adoption != nil && s.adoptControlStart(ctx, target, status.Inventory, adoption) {
		return s.pollGroup(target)
	}
	if err := s.checkUpgradedEntries(target, status, startTime); err != nil {
		return nil, err
	}
	clear(status.Inventory.GetOwnedPartitions())
	s.recorder.RecordStatus(status)
	target.latestAnswer.Store(logprogress.NewAnswer(status))
	if isFenced, err := s.applyDirectoryOwnership(target, status); err != nil {
		return status, err
	} else if isFenced {
		return s.pollGroup(target)
	}
	s.collectGarbage(ctx, target, status.Inventory)
	return status, nil
}

// checkIncarnation returns an error unless status is from the recorded group, or from its rebuild. Only exactly the
// recorded voters can rebuild a group: each of them has then given up its log, so the earlier group cannot continue.
func checkIncarnation(
	status *bulkmoverpb.GroupStatus, record *clusterpb.GroupRecord, progress *clusterpb.GroupProgress,
) error {
	if err := checkNotSuperseded(progress, status.Incarnation); err != nil {
		return err
	}
	nodes, voters := nodelist.ListMembers(status), nodelist.ListVoters(record)
	if status.Incarnation == progress.Incarnation && status.RestoreCount < progress.RestoreCount &&
		!logprogress.IsForcedRecoveryInProgress(progress) {
		return fmt.Errorf("nodes %s lack the completed restore of group %d, so they form a second group; stop them",
			nodelist.FormatNodes(nodes), record.Id)
	}
	if progress.Incarnation == 0 || status.Incarnation == 0 || status.Incarnation == progress.Incarnation ||
		nodelist.HasSameNodes(nodes, voters) {
		return nil
	}
	return fmt.Errorf("nodes %s have formed a second group %d, whose recorded voters are %s; "+
		"empty their data directories, and list the recorded voters in their peers",
		nodelist.FormatNodes(nodes), record.Id, nodelist.FormatNodes(voters))
}

func (g *group) fetchStatus(
	ctx context.Context, request *clusterpb.GetGroupStatusRequest,
) (*bulkmoverpb.GroupStatus, error) {
	request.Progress, request.ControlRebuildId = g.latestAnswer.Load().AddTo(g.recorder.GetProgress(g.id)), g.rebuildID
	status, err := g.leader.GetGroupStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(status.Nodes) == 0 {
		return nil, fmt.Errorf("the answer to a poll of group %d lists no node", g.id)
	}
	if g.id == controlGroupID {
		// The control partition is not a user partition.
		status.PartitionCount, status.LogicalBytes, status.HotPartitions = 0, 0, nil
	}
	return status, nil
}

// proposeCommand returns once the group has applied or rejected command, or after callTimeout.
func (g *group) proposeCommand(ctx context.Context, command *clusterpb.Command) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := g.leader.Propose(ctx, command)
	g.recorder.RaiseCommittedIndex(g.id, response.GetIndex())
	if bulkmoverpb.GetRefusal(err).GetStaleCommand() {
		notify.Wake(g.wakeup) // The next attempt needs the present term, or an adoption.
	}
	return err
}

// saveMembership persists nodes and raises the revision of each move into the group, whose source
// needs the new addresses.
func (s *session) saveMembership(target *group, nodes []*bulkmoverpb.NodeAddress, learnerIDs ...uint64) error {
	s.Logger.Info("group membership changed", "polled_group", target.id, "nodes", nodelist.FormatNodes(nodes))
	return s.runTransaction(func(changes *changeSet) error {
		if s.removedGroupIDs[target.id] {
			return nil
		}
		edited := changes.EditGroup(target.record)
		edited.Nodes, edited.LearnerIds = nodes, learnerIDs
		if nodelist.HasSameNodes(nodes, target.record.Nodes) {
			return nil
		}
		for id := range s.trackers {
			if move := s.moves[id]; move.Move.DestinationGroup == target.id {
				changes.EditMove(move).Revision++
			}
		}
		return nil
	})
}

func (s *session) getNodes(target *group) []*bulkmoverpb.NodeAddress {
	return s.getGroupRecord(target).Nodes
}

func (s *session) getGroupRecord(target *group) *clusterpb.GroupRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return target.record
}

func (g *group) getLatestPoll() groupPoll {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.latest
}

// waitForPoll returns a poll that started at or after minStartTime, or an unanswered one if ctx ends first.
func (g *group) waitForPoll(ctx context.Context, minStartTime time.Time) (poll groupPoll) {
	err := g.polled.WaitUntil(ctx, func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		poll = g.latest
		isTooOld := poll.startTime.Before(minStartTime)
		if isTooOld {
			notify.Wake(g.wakeup)
		}
		return !isTooOld
	})
	poll.isAnswered = poll.isAnswered && err == nil
	return poll
}

// refreshGroup is waitForPoll within pollTimeout and the session.
func (s *session) refreshGroup(ctx context.Context, target *group, minStartTime time.Time) groupPoll {
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	return target.waitForPoll(ctx, minStartTime)
}
