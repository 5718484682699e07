package control

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A restore is a creation whose store begins as an incoming one without a source. A client fills it, and then commits it.
//
// Invariant: the store is activated only after the entry has is_restore_committed. Until then the partition does not
// exist, and deleting the entry ends the restore: ListGarbage finds the store. From then on it is an ordinary intent.

const (
	defaultRestoreTimeout, maxRestoreTimeout = 10 * time.Minute, 7 * 24 * time.Hour
	// A restore that has had no request for idleRestoreAge yields its name to another creation. A client renews every second.
	idleRestoreAge      = 4 * time.Second
	restorePollInterval = 50 * time.Millisecond
)

// restoreLease is the leader's memory of a restore that is not committed. A new leader starts it again.
type restoreLease struct {
	// isBegun is true once the group has the incoming store.
	isBegun, isAborted atomic.Bool

	mutex     sync.Mutex
	renewedAt time.Time
	timeout   time.Duration
}

// renew keeps the previous timeout if timeoutMs is 0.
func (l *restoreLease) renew(timeoutMs uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timeout := time.Duration(min(timeoutMs, uint64(maxRestoreTimeout.Milliseconds()))) * time.Millisecond
	l.renewedAt, l.timeout = time.Now(), cmp.Or(timeout, l.timeout, defaultRestoreTimeout)
}

// isOlderThan is true for an age above maxAge or above the timeout.
func (l *restoreLease) isOlderThan(maxAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.renewedAt.IsZero() && time.Since(l.renewedAt) > min(maxAge, l.timeout)
}

func isUncommittedRestore(entry *clusterpb.DirectoryEntry) bool {
	return entry.GetState() == clusterpb.DirectoryEntry_STATE_CREATING && entry.RestoreContent != nil && !entry.IsRestoreCommitted
}

// BeginRestore returns once the group has the restore's incoming store.
func (s *Service) BeginRestore(ctx context.Context, request *bulkmoverpb.BeginRestoreRequest) (*bulkmoverpb.Restore, error) {
	if err := validateWholePartition(request.Name); err != nil {
		return nil, err
	}
	if _, err := clusterpb.NewRestoredSummary(request.Content); err != nil {
		return nil, err
	}
	return runOrderedAction(ctx, s, "BeginRestore", controlrecord.FormatEntryKey(request.Name), request, (*orderedAction).beginRestore)
}

func (a *orderedAction) beginRestore(ctx context.Context, request *bulkmoverpb.BeginRestoreRequest) (*bulkmoverpb.Restore, error) {
	if err := cmp.Or(a.checkClusterVersion(clusterpb.ClusterVersion5, "restoring a partition"), a.checkRecordsCurrent(ctx)); err != nil {
		return nil, err
	}
	groupID, err := a.findRestoreGroup(request)
	if err != nil {
		return nil, err
	}
	owner, err := a.getGroup(groupID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := a.newCallContext(ctx, callTimeout)
	defer cancel()
	poll := owner.waitForPoll(ctx, time.Now().Add(-maxPollAge))
	var intent *partitionIntent
	var entry *clusterpb.DirectoryEntry
	err = a.commitChanges(func(changes *changeSet) (err error) {
		entry = a.entries[request.Name]
		if entry.GetState() == clusterpb.DirectoryEntry_STATE_CREATING && entry.Group == groupID &&
			isSameContent(entry.RestoreContent, request.Content) {
			intent = a.intents[entry.OperationId]
			return nil
		}
		if err := cmp.Or(a.checkDataGroup(groupID), a.checkNameIsFree(request.Name, groupID)); err != nil {
			return err
		}
		planned := &bulkmoverpb.Move{Partition: request.Name, DestinationGroup: groupID, RequiredDiskBytes: getRestoreDiskBytes(request.Content)}
		if err := a.checkDiskSpace(planned, poll); err != nil {
			return err
		}
		entry = changes.EditEntry(&clusterpb.DirectoryEntry{
			Name: request.Name, Group: groupID, Epoch: 1,
			AtomicPrefix: request.Content.AtomicPrefix, RestoreContent: request.Content, RestoreTimeoutMs: request.TimeoutMs,
		})
		intent, err = a.beginIntent(changes, entry, clusterpb.DirectoryEntry_STATE_CREATING)
		return err
	})
	if err != nil {
		return nil, err
	}
	for intent.restore.renew(request.TimeoutMs); !intent.restore.isBegun.Load() && !entry.IsRestoreCommitted; {
		select {
		case <-intent.finished:
			return nil, cmp.Or(intent.err, bulkmoverpb.NewUnavailable("the restore of partition %q has just ended", entry.Name))
		case <-ctx.Done():
			return nil, bulkmoverpb.NewUnavailable("group %d has not confirmed the restore of partition %q", entry.Group, entry.Name)
		case <-time.After(restorePollInterval / 10):
		}
	}
	return a.describeRestore(entry, owner), nil
}

// isSameContent ignores StoredBytes, which depends on the boundaries of the chunks. begun can be nil.
func isSameContent(begun, requested *bulkmoverpb.RestoreContent) bool {
	requested = proto.CloneOf(requested)
	requested.StoredBytes = begun.GetStoredBytes()
	return proto.Equal(begun, requested)
}

func getRestoreDiskBytes(content *bulkmoverpb.RestoreContent) uint64 {
	return bulkmoverpb.GetRequiredDiskBytes(content.StoredBytes, content.LogicalBytes, content.KeyCount)
}

func (s *session) describeRestore(entry *clusterpb.DirectoryEntry, owner *group) *bulkmoverpb.Restore {
	return &bulkmoverpb.Restore{Id: entry.OperationId, Group: entry.Group, Nodes: s.getGroupRecord(owner).Nodes, ClusterId: s.ClusterID}
}

// displaceRestore returns the refusal of another creation for the name of an uncommitted restore. That is retryable: the
// restore is aborted unless its client shows that it is alive. It requires mutex.
func (s *session) displaceRestore(entry *clusterpb.DirectoryEntry) error {
	if lease := &s.intents[entry.OperationId].restore; lease.isOlderThan(idleRestoreAge) {
		lease.isAborted.Store(true)
	}
	return bulkmoverpb.NewUnavailable("partition %q is being restored or loaded into group %d; 'bulkmover partition drop' ends that",
		entry.Name, entry.Group)
}

// UpdateRestore renews, commits or aborts a restore.
func (s *Service) UpdateRestore(ctx context.Context, request *bulkmoverpb.UpdateRestoreRequest) (*bulkmoverpb.Restore, error) {
	current, err := s.getConfirmedSession(ctx)
	if request.Action != bulkmoverpb.UpdateRestoreRequest_ACTION_RENEW {
		current, err = s.beginAction(ctx, "UpdateRestore", request)
	}
	if err != nil {
		return nil, err
	}
	// Each pass ends with the restore in a later state.
	for {
		current.mutex.RLock()
		entry, intent := current.entries[request.Name], current.intents[request.Id]
		owner, incompleteError := current.groups[entry.GetGroup()], current.checkDirectoryComplete()
		current.mutex.RUnlock()
		isAbort := request.Action == bulkmoverpb.UpdateRestoreRequest_ACTION_ABORT
		switch hasEnded := entry == nil || entry.OperationId != request.Id; {
		case hasEnded && incompleteError != nil:
			return nil, incompleteError
		case hasEnded && isAbort:
			return &bulkmoverpb.Restore{Id: request.Id}, nil
		case hasEnded:
			return nil, newNotFound("the restore of partition %q has ended: it was dropped, replaced or idle for too long, or its group was rebuilt", request.Name)
		case isAbort && !isUncommittedRestore(entry):
			return nil, bulkmoverpb.NewInvalid("the restore of partition %q is committed", request.Name)
		case entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE:
			return current.describeRestore(entry, owner), nil
		case request.Action == bulkmoverpb.UpdateRestoreRequest_ACTION_RENEW:
			intent.restore.renew(request.TimeoutMs)
			return current.describeRestore(entry, owner), nil
		case isAbort:
			intent.restore.isAborted.Store(true)
			err = current.waitForIntent(ctx, intent, "abort of the restore", request.Name)
		case isUncommittedRestore(entry):
			err = current.commitRestore(ctx, entry, owner)
		default:
			err = current.waitForIntent(ctx, intent, "restore", request.Name)
		}
		if err != nil {
			return nil, err
		}
	}
}

// fetchStoreReports returns the reports of those replicas of owner that have the store of the restore of entry.
func (s *session) fetchStoreReports(ctx context.Context, entry *clusterpb.DirectoryEntry, owner *group) <-chan *clusterpb.StoreReport {
	addresses := (&clusterpb.GroupAddress{Id: owner.id, Nodes: s.getGroupRecord(owner).Nodes}).ListAddresses()
	reports := make(chan *clusterpb.StoreReport, len(addresses))
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			connection, err := s.Pool.Get(address, transport.ClassControl)
			if err != nil {
				return
			}
			report, err := clustergrpc.NewPeerClient(connection).WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: entry.Name})
			if err == nil && report.Partition.GetIncoming().GetId() == entry.OperationId {
				reports <- report
			}
		})
	}
	go func() {
		calls.Wait()
		cancel()
		close(reports)
	}()
	return reports
}

// commitRestore stores the decision to activate, if a replica has every key range and the expected records. Its summary
// is the sum of those that nodes have computed from the uploaded files, and every replica reaches it.
func (s *session) commitRestore(ctx context.Context, entry *clusterpb.DirectoryEntry, owner *group) error {
	expected, err := clusterpb.NewRestoredSummary(entry.RestoreContent)
	if err != nil {
		return err
	}
	for report := range s.fetchStoreReports(ctx, entry, owner) {
		if !keyrange.IsFull(report.State.GetCoverage()) {
			continue
		}
		if actual := report.State.Summary; !actual.HasSameRecords(expected) {
			return bulkmoverpb.NewInvalid("the files have %d keys with digest %s, expected %d keys with digest %s",
				actual.KeyCount, actual.FormatDigest(), expected.KeyCount, expected.FormatDigest())
		}
		return s.decideRestore(entry, true)
	}
	return bulkmoverpb.NewUnavailable("no replica of group %d has reported all keys of partition %q", owner.id, entry.Name)
}

// decideRestore commits or deletes entry, unless it has been replaced.
func (s *session) decideRestore(entry *clusterpb.DirectoryEntry, isCommitted bool) error {
	return s.runTransaction(func(changes *changeSet) error {
		switch {
		case s.entries[entry.Name] != entry:
		case isCommitted:
			changes.EditEntry(entry).IsRestoreCommitted = true
		default:
			changes.Entries[entry.Name] = nil
		}
		return nil
	})
}

// runRestore is runIntent for an uncommitted restore. It creates the store, and ends the restore once that is aborted or
// has expired, or its group is rebuilt.
func (s *session) runRestore(entry *clusterpb.DirectoryEntry, owner *group, intent *partitionIntent) {
	lease := &intent.restore
	lease.renew(entry.RestoreTimeoutMs)
	s.waitForNameReuse(entry.Name)
	begin := &clusterpb.BeginIncoming{
		MoveId: entry.OperationId, Partition: entry.Name, Epoch: entry.Epoch, ReservedBytes: getRestoreDiskBytes(entry.RestoreContent),
	}
	if s.getClusterVersion() >= clusterpb.ClusterVersion6 {
		begin.CreationId = entry.OperationId
	}
	if prefix := entry.RestoreContent.AtomicPrefix; prefix != nil {
		begin.Range = &clusterpb.RangeDescriptor{AtomicPrefix: prefix, AtomicPrefixId: entry.OperationId}
	}
	var rejection error
	// The first answer precedes any deletion: it shows whether the store is active.
	for begunHistory := (ownership.History{}); rejection == nil; {
		history := logprogress.GetHistory(s.recorder.GetProgress(owner.id))
		isRebuilt := begunHistory.Incarnation != 0 && history.Incarnation != begunHistory.Incarnation
		if lease.isBegun.Load() && (isRebuilt || s.getEntry(entry.Name) != entry || lease.isAborted.Load() || lease.isOlderThan(maxRestoreTimeout)) {
			break
		}
		// The disks of a forced recovery can lack the store, so each history needs the command.
		if !lease.isBegun.Load() || history != begunHistory {
			rejection = s.proposeUntilAnswered(entry, owner, &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}})
			begunHistory = history
			lease.isBegun.Store(rejection == nil)
		}
		if notify.Sleep(s.ctx, restorePollInterval) != nil {
			return
		}
	}
	isActivated := false
	if rejection != nil {
		// Records from old disks can lack the commit.
		if isActivated = s.waitForOwnership(entry, owner); s.ctx.Err() != nil {
			return
		}
		intent.err = convertReadError(owner.id, rejection)
	}
	if s.decideRestore(entry, isActivated) != nil {
		return
	}
	if s.getEntry(entry.Name) == nil {
		// It frees the space before the abort returns. A later poll repeats it.
		_ = s.proposeInStart(s.ctx, owner, ownership.NewDiscardCommand(entry.Name, entry.OperationId))
	}
	close(intent.finished)
}

// waitForOwnership reports whether owner has activated the restore of entry. It repeats a linearizable read until that is
// answered, owner is removed, or the session ends.
func (s *session) waitForOwnership(entry *clusterpb.DirectoryEntry, owner *group) (isActivated bool) {
	for {
		ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
		status, err := owner.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true, OmitsRegistryGroups: true})
		cancel()
		if err == nil {
			return status.Inventory.GetOwnedPartitions()[entry.Name].GetOperationId() == entry.OperationId
		}
		if _, err := s.getGroup(owner.id); err != nil || notify.Sleep(s.ctx, retryInterval) != nil {
			return false
		}
	}
}

// proposeActivation is proposeCreation for a committed restore. Its last change batch has no record. It gives the store
// its version, and a write position that no earlier partition has had.
func (s *session) proposeActivation(entry *clusterpb.DirectoryEntry, owner *group) error {
	name, id, position := entry.Name, entry.OperationId, storemachine.NewWritePosition(entry.OperationId)
	summary, err := clusterpb.NewRestoredSummary(entry.RestoreContent)
	if err != nil {
		return err
	}
	summary.Results = &clusterpb.ResultTable{Floor: position, Split: position, End: position}
	// After the activation this command is rejected. If the cause is another, so is the activation.
	_ = s.proposeUntilAnswered(entry, owner, &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{
		MoveId: id, Partition: name, PrepareAttempt: 1,
		Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{ExporterSummary: summary, ResultsFrom: position}},
	}}})
	return s.proposeUntilAnswered(entry, owner, &clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: id, Partition: name, Summary: summary, Attempt: 1},
	}})
}
