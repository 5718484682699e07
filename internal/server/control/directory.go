package control

import (
	"cmp"
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// maxIntentCount bounds the unfinished creations and drops, each of which has a worker.
const maxIntentCount = 10_000

// partitionIntent is an unfinished creation, split, merge or drop.
type partitionIntent struct {
	// finished is closed once the result is durable. It stays open if the session ends first.
	finished chan struct{}
	// err is the operation's result; it is set before finished is closed.
	err error
	// canBeOutdated means that the intent was loaded from records that can be an old copy, so it can have finished since.
	canBeOutdated bool
	// restore is used only while isUncommittedRestore holds.
	restore restoreLease
}

// Lookup returns a partition's route from memory. A stale route only causes a redirect, but
// REASON_NOT_FOUND is final, so it requires confirmed leadership and current records.
func (s *Service) Lookup(ctx context.Context, request *bulkmoverpb.LookupRequest) (*bulkmoverpb.Route, error) {
	if err := bulkmoverpb.ValidatePartitionName(request.Partition); err != nil {
		return nil, err
	}
	current, err := s.getSession(ctx)
	if err != nil {
		return nil, err
	}
	if route, err := current.getRoute(request.Partition); err == nil {
		return route, nil
	}
	if current, err = s.getConfirmedSession(ctx); err != nil {
		return nil, err
	}
	if proof, err := current.waitForDirectoryValidation(ctx); err != nil {
		return nil, err
	} else if proof != "" {
		return nil, bulkmoverpb.NewUnavailable("partition %q is not in the directory, but %s", request.Partition, proof)
	}
	if err := current.checkCreationConfirmed(request.Partition); err != nil {
		return nil, err
	}
	return current.getRoute(request.Partition)
}

// checkCreationConfirmed refuses a name whose creation is in progress. Its group may already serve it, or reject it.
func (s *session) checkCreationConfirmed(name string) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if entry := s.entries[name]; entry != nil && entry.State == clusterpb.DirectoryEntry_STATE_CREATING && !isUncommittedRestore(entry) {
		return newUnconfirmedCreationRefusal(entry)
	}
	return nil
}

func newUnconfirmedCreationRefusal(entry *clusterpb.DirectoryEntry) error {
	if ownership.IsUnfinishedSplit(entry) {
		return bulkmoverpb.NewUnavailable("group %d has not confirmed the split of partition %q at key %.64q",
			entry.Group, messagepb.GetPartitionName(entry.Name), entry.Bounds.StartKey)
	}
	return bulkmoverpb.NewUnavailable("group %d has not confirmed the creation of partition %q", entry.Group, entry.Name)
}

func (s *session) getRoute(name string) (*bulkmoverpb.Route, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry, err := s.findEntry(name)
	if err != nil {
		return nil, err
	}
	owner := s.groups[entry.Group]
	route := &bulkmoverpb.Route{Group: entry.Group, Epoch: entry.Epoch, Addresses: nodelist.ListAddresses(owner.record.Nodes)}
	route.CreationId = ownership.GetCreationID(entry)
	if entry.Bounds != nil {
		route.RangeCount = uint32(1 + len(s.ranges[messagepb.GetPartitionName(name)]))
	}
	owner.mutex.Lock()
	poll := owner.latest
	owner.mutex.Unlock()
	for _, node := range owner.record.Nodes {
		if poll.isAnswered && node.Id == poll.status.LeaderNodeId {
			route.LeaderAddress = node.Address
		}
	}
	return route, nil
}

// findEntry returns the entry of a partition whose creation has finished. It requires mutex.
func (s *session) findEntry(name string) (*clusterpb.DirectoryEntry, error) {
	entry := s.entries[name]
	if entry == nil {
		return nil, s.newUnknownPartitionError(name)
	}
	if s.canCreationHaveFinished(entry) {
		return nil, newUnconfirmedCreationRefusal(entry)
	}
	if entry.State == clusterpb.DirectoryEntry_STATE_CREATING {
		return nil, newNotFound("partition %q does not exist yet: group %d has not confirmed its creation",
			name, entry.Group)
	}
	return entry, nil
}

// canCreationHaveFinished reports whether entry, which may be nil, is a creation or a restore that a client can have seen complete.
// Its completion allocates no ID, so no report shows that the records lack it. It requires mutex.
func (s *session) canCreationHaveFinished(entry *clusterpb.DirectoryEntry) bool {
	if entry.GetState() != clusterpb.DirectoryEntry_STATE_CREATING || ownership.IsUnfinishedSplit(entry) {
		return false
	}
	intent := s.intents[entry.OperationId]
	return intent.canBeOutdated && !intent.restore.isBegun.Load()
}

// CreatePartition returns once the group serves the new, empty partition.
func (s *Service) CreatePartition(
	ctx context.Context, request *bulkmoverpb.CreatePartitionRequest,
) (*bulkmoverpb.Partition, error) {
	if err := validateWholePartition(request.Name); err != nil {
		return nil, err
	}
	return runOrderedAction(ctx, s, "CreatePartition", controlrecord.FormatEntryKey(request.Name), request,
		(*orderedAction).createPartition)
}

func (a *orderedAction) createPartition(
	ctx context.Context, request *bulkmoverpb.CreatePartitionRequest,
) (*bulkmoverpb.Partition, error) {
	if err := a.checkRecordsCurrent(ctx); err != nil {
		return nil, err
	}
	var intent *partitionIntent
	var created *clusterpb.DirectoryEntry
	err := a.commitChanges(func(changes *changeSet) (err error) {
		groupID, err := a.findCreationGroup(request)
		if err != nil {
			return err
		}
		if entry := a.entries[request.Name]; a.isRepeated() && entry == nil {
			return bulkmoverpb.NewInvalid("group %d has rejected the creation of partition %q", groupID, request.Name)
		} else if a.isRepeated() && entry.Group == groupID && entry.State != clusterpb.DirectoryEntry_STATE_DROPPING {
			created, intent = entry, a.intents[entry.OperationId]
			return nil
		}
		if err := a.checkNameIsFree(request.Name, groupID); err != nil {
			return err
		}
		created = changes.EditEntry(&clusterpb.DirectoryEntry{Name: request.Name, Group: groupID, Epoch: 1})
		intent, err = a.beginIntent(changes, created, clusterpb.DirectoryEntry_STATE_CREATING)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := a.waitForIntent(ctx, intent, "creation", request.Name); err != nil {
		return nil, err
	}
	emptyDigest := (&clusterpb.Summary{}).FormatDigest()
	return &bulkmoverpb.Partition{
		Name: request.Name, Group: created.Group, Epoch: 1, Digest: emptyDigest, CreationId: created.OperationId,
	}, nil
}

// checkNameIsFree returns a refusal unless a partition called name may be created in groupID. It requires mutex.
func (s *session) checkNameIsFree(name string, groupID uint64) error {
	entry := s.entries[name]
	if upper := s.ranges[name]; entry == nil && len(upper) > 0 {
		entry = upper[0] // Its drop is unfinished.
	}
	switch {
	case entry == nil:
	case entry.State == clusterpb.DirectoryEntry_STATE_DROPPING:
		return bulkmoverpb.NewUnavailable("partition %q may still exist: group %d has not confirmed its drop", name, entry.Group)
	case isUncommittedRestore(entry):
		return s.displaceRestore(entry)
	case entry.State == clusterpb.DirectoryEntry_STATE_CREATING:
		return newUnconfirmedCreationRefusal(entry)
	default:
		return bulkmoverpb.NewInvalid("partition %q already exists in group %d", entry.Name, entry.Group)
	}
	if err := s.checkNameNotReserved(name); err != nil {
		return err
	}
	if s.outages.includes(groupID) {
		// The intent would occupy the name until the group returns.
		return bulkmoverpb.NewUnavailable("%s", s.outages.describeGroup(groupID))
	}
	return nil
}

// DropPartition returns once neither the group nor the directory has the partition. It also releases
// the copy that the partition's last move retained.
func (s *Service) DropPartition(
	ctx context.Context, request *bulkmoverpb.PartitionRequest,
) (*bulkmoverpb.Empty, error) {
	if err := bulkmoverpb.ValidatePartitionName(request.Name); err != nil {
		return nil, err
	}
	return runOrderedAction(ctx, s, "DropPartition", controlrecord.FormatEntryKey(request.Name), request,
		(*orderedAction).dropPartition)
}

func (a *orderedAction) dropPartition(
	ctx context.Context, request *bulkmoverpb.PartitionRequest,
) (*bulkmoverpb.Empty, error) {
	if err := a.checkRecordsCurrent(ctx); err != nil {
		return nil, err
	}
	if !request.DropsIntactRanges {
		if err := a.checkNotPartlyLost(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	var intents []*partitionIntent
	err := a.commitChanges(func(changes *changeSet) error {
		entries := a.getRecordsView().ListEntries(request.Name)
		switch {
		case len(entries) == 0 && !a.isRepeated():
			return cmp.Or(validateWholePartition(request.Name), a.newUnknownPartitionError(request.Name))
		case len(a.entries[request.Name].GetBounds().GetStartKey()) > 0:
			// The name alone does not show a range: a partition of the third release can have any name.
			return validateWholePartition(request.Name)
		}
		for _, entry := range entries {
			intent, err := a.beginDrop(changes, entry)
			if err != nil {
				return err
			}
			intents = append(intents, intent)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, intent := range intents {
		if err := a.waitForIntent(ctx, intent, "drop", request.Name); err != nil {
			return nil, err
		}
	}
	return &bulkmoverpb.Empty{}, nil
}

// beginDrop returns the intent that drops the range of entry. It requires mutex.
func (s *session) beginDrop(changes *changeSet, entry *clusterpb.DirectoryEntry) (*partitionIntent, error) {
	if id, isMoving := s.openMoveIDByPartition[entry.Name]; isMoving {
		return nil, bulkmoverpb.NewInvalid("partition %q cannot be dropped during move %d; cancel the move or wait for it",
			messagepb.ResolvePartitionName(entry.Name, entry.Bounds), id)
	}
	if err := s.checkNoPendingAbort(entry); err != nil {
		return nil, err
	}
	if entry.State == clusterpb.DirectoryEntry_STATE_DROPPING {
		return s.intents[entry.OperationId], nil
	}
	return s.beginIntent(changes, changes.EditEntry(entry), clusterpb.DirectoryEntry_STATE_DROPPING)
}

// beginIntent turns entry, which is in changes, into an intent. It requires mutex.
func (s *session) beginIntent(
	changes *changeSet, entry *clusterpb.DirectoryEntry, state clusterpb.DirectoryEntry_State,
) (*partitionIntent, error) {
	if len(s.intents) >= maxIntentCount {
		return nil, newOverloaded("%d partition creations and drops are unfinished, which is the limit", len(s.intents))
	}
	entry.DroppedCreationId = entry.OperationId
	entry.State, entry.OperationId = state, s.allocateID(changes, entry.Group)
	changes.intents[entry.Name] = newPartitionIntent()
	return changes.intents[entry.Name], nil
}

func newPartitionIntent() *partitionIntent {
	return &partitionIntent{finished: make(chan struct{})}
}

// waitForIntent returns the result of intent, which is nil if the operation has already succeeded.
func (s *session) waitForIntent(ctx context.Context, intent *partitionIntent, operation, name string) error {
	if intent == nil {
		return nil
	}
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	select {
	case <-intent.finished:
		return intent.err
	case <-ctx.Done():
		newError := newDeferredByOutage
		if s.ctx.Err() != nil {
			newError = newOutcomeUnknown // The client asks the next leader.
		}
		return newError("the %s of partition %q is recorded but not confirmed; it continues when the "+
			"partition's group and the control group are available", operation, name)
	}
}

// applyEntry requires mutex. A nil entry deletes the name. intent is the handle that a caller waits
// on, or nil for a loaded entry.
func (s *session) applyEntry(name string, entry *clusterpb.DirectoryEntry, intent *partitionIntent) {
	s.entryChangedAt = time.Now()
	canBeOutdated := s.entries[name] == nil && s.getUnprovenStartID() != 0 || s.canCreationHaveFinished(s.entries[name])
	delete(s.intents, s.entries[name].GetOperationId())
	s.applyMergeIntent(s.entries[name], entry, intent)
	s.ranges.ReplaceEntry(s.entries[name], entry)
	s.entryIndex.ReplaceEntry(s.entries[name], entry)
	if entry == nil {
		delete(s.entries, name)
		s.recordDrop(messagepb.GetPartitionName(name))
		return
	}
	s.entries[name], s.groups[entry.Group].assignedAt = entry, time.Now()
	if entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE {
		if intent == nil {
			intent = newPartitionIntent()
			intent.canBeOutdated = canBeOutdated
		}
		s.intents[entry.OperationId] = intent
		owner := s.groups[entry.Group]
		s.workers.Go(func() { s.runIntent(entry, owner, intent) })
	}
}

// runIntent proposes the entry's creation or drop until its outcome is final, and persists that. owner orders the
// commands by ID, so a repeated or delayed one has no effect.
func (s *session) runIntent(entry *clusterpb.DirectoryEntry, owner *group, intent *partitionIntent) {
	if isUncommittedRestore(entry) {
		s.runRestore(entry, owner, intent)
		return
	}
	isCreation, propose := entry.State == clusterpb.DirectoryEntry_STATE_CREATING, s.proposeDrop
	if ownership.IsUnfinishedSplit(entry) {
		propose = s.proposeSplit
	} else if isCreation && entry.RestoreContent != nil {
		propose = s.proposeActivation
	} else if isCreation {
		propose = s.proposeCreation
	}
	rejection := propose(entry, owner)
	if s.ctx.Err() != nil {
		return
	}
	if rejection != nil {
		intent.err = convertWriteError(owner.id, rejection)
	}
	err := s.runTransaction(func(changes *changeSet) error {
		switch {
		case s.entries[entry.Name].GetOperationId() != entry.OperationId:
			// A drop superseded the creation.
		case isCreation && rejection == nil:
			if ownership.IsUnfinishedSplit(entry) {
				changes.EditEntry(s.getRecordsView().NarrowParent(entry))
			}
			created := changes.EditEntry(entry)
			created.State, created.RestoreContent, created.IsRestoreCommitted = clusterpb.DirectoryEntry_STATE_ACTIVE, nil, false
			created.RestoreTimeoutMs = 0
		default:
			changes.Entries[entry.Name] = nil
			s.releaseSources(changes, entry.Name)
		}
		return nil
	})
	if err == nil {
		close(intent.finished)
	}
}

func (s *session) proposeCreation(entry *clusterpb.DirectoryEntry, owner *group) error {
	s.waitForNameReuse(entry.Name)
	creation := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Partition: entry.Name, Id: entry.OperationId},
	}}
	return s.proposeOrFence(entry, owner, creation)
}

// proposeOrFence returns a rejection only once owner can never apply creation, which makes the store of entry. The first
// rejection does not show that: its cause can pass while another attempt is still in flight.
func (s *session) proposeOrFence(entry *clusterpb.DirectoryEntry, owner *group, creation *clusterpb.Command) error {
	rejection := s.proposeUntilAnswered(entry, owner, creation)
	if rejection == nil || s.fenceOperation(entry, owner, creation) {
		return nil
	}
	return rejection
}

// fenceOperation makes owner reject command, which has the ID of entry, and reports whether owner had applied it before.
func (s *session) fenceOperation(entry *clusterpb.DirectoryEntry, owner *group, command *clusterpb.Command) (isApplied bool) {
	// DiscardIncoming is never rejected. After it, the command succeeds only as a repetition.
	fence := ownership.NewDiscardCommand(entry.Name, entry.OperationId)
	return s.proposeUntilAnswered(entry, owner, fence) == nil && s.proposeUntilAnswered(entry, owner, command) == nil
}

// proposeDrop returns once owner has applied the drop. It repeats a rejected one, which could still apply later.
func (s *session) proposeDrop(entry *clusterpb.DirectoryEntry, owner *group) error {
	drop := &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
		DropPartition: &clusterpb.DropPartition{Partition: entry.Name, Id: entry.OperationId},
	}}
	for {
		if err := s.proposeUntilAnswered(entry, owner, drop); !isRejected(err) {
			return err
		}
		if err := notify.Sleep(s.ctx, groupPollInterval); err != nil {
			return err
		}
	}
}

// proposeUntilAnswered returns once owner has applied or rejected command, which belongs to the intent of entry, or
// once the session has ended.
func (s *session) proposeUntilAnswered(entry *clusterpb.DirectoryEntry, owner *group, command *clusterpb.Command) error {
	for {
		if _, err := s.getGroup(owner.id); err != nil {
			return newUnrepeatable("group %d was removed", owner.id)
		}
		history := logprogress.GetHistory(s.recorder.GetProgress(owner.id)).Encode()
		err := s.authorizeOperation(owner, entry.OperationId)
		if err == nil && entry.State == clusterpb.DirectoryEntry_STATE_CREATING && !inspectRecords(s, (*ownership.Records).AreConfirmed) {
			// Old records can repeat a creation whose partition another group owns by now.
			err = bulkmoverpb.NewUnavailable("the directory is unconfirmed")
		}
		if err == nil {
			err = s.proposeInStart(transport.AddExpectedHistory(s.ctx, history), owner, command)
		}
		switch {
		case err == nil:
			return nil
		case isRejected(err):
			s.Logger.Warn("a group rejected a partition command", "owner_group", owner.id,
				"command", command, "error", err)
			return err
		}
		if err := notify.Sleep(s.ctx, retryInterval); err != nil {
			return err
		}
	}
}

// releaseSources ends the retention of every source copy of a partition. It requires mutex.
func (s *session) releaseSources(changes *changeSet, name string) {
	for id := range s.trackers {
		if record := s.moves[id]; record.Move.Partition == name && record.Move.Options.KeepSourceMs > 0 {
			record = changes.EditMove(record)
			record.Move.Options.KeepSourceMs = 0
			record.Revision++
		}
	}
}
