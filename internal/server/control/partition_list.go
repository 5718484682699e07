package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const (
	// listConcurrency bounds the groups that ListPartitions reads at once, and its calls to each.
	listConcurrency = 32
	// ownerTimeout is how long a list that allows unavailable groups waits for a group's leader. It is two elections.
	ownerTimeout = 1500 * time.Millisecond
)

// ListPartitions returns the selected partitions with their owners' summaries.
func (s *Service) ListPartitions(
	ctx context.Context, request *bulkmoverpb.ListPartitionsRequest,
) (*bulkmoverpb.ListPartitionsResponse, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	if err := current.waitForCompleteDirectory(ctx); err != nil {
		return nil, err
	}
	response := &bulkmoverpb.ListPartitionsResponse{}
	var responseMutex sync.Mutex
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(listConcurrency)
	for owner, entries := range current.selectEntries(request) {
		calls.Go(func() error {
			partitions, err := current.describeGroupPartitions(callContext, owner, entries, request)
			if err != nil && request.GetAllowUnavailable() {
				for _, entry := range entries {
					partitions = append(partitions, describeUnavailablePartition(entry, err))
				}
				err = nil
			}
			responseMutex.Lock()
			defer responseMutex.Unlock()
			response.Partitions = append(response.Partitions, partitions...)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	if current.ctx.Err() != nil {
		return nil, current.newEndedRefusal()
	}
	response.Partitions, err = current.joinListedRanges(ctx, response.Partitions, request.GetAllowUnavailable())
	return response, err
}

// selectEntries returns the directory entries that request selects, by owner.
func (s *session) selectEntries(request *bulkmoverpb.ListPartitionsRequest) map[*group][]*clusterpb.DirectoryEntry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	records, entriesByOwner, partitionCount := s.getRecordsView(), map[*group][]*clusterpb.DirectoryEntry{}, 0
	for name := range s.entryIndex.ListPartitions(request.GetStartName()) {
		entries := slices.DeleteFunc(records.ListEntries(name),
			func(entry *clusterpb.DirectoryEntry) bool {
				return entry.State == clusterpb.DirectoryEntry_STATE_CREATING && !s.canCreationHaveFinished(entry)
			})
		if len(entries) == 0 {
			continue
		}
		for _, entry := range entries {
			owner := s.groups[entry.Group]
			entriesByOwner[owner] = append(entriesByOwner[owner], entry)
		}
		if partitionCount++; partitionCount == int(request.GetMaxCount()) {
			break
		}
	}
	return entriesByOwner
}

// describeGroupPartitions describes the partitions that the directory assigns to owner. It omits those
// dropped meanwhile.
func (s *session) describeGroupPartitions(
	ctx context.Context, owner *group, entries []*clusterpb.DirectoryEntry, request *bulkmoverpb.ListPartitionsRequest,
) ([]*bulkmoverpb.Partition, error) {
	if request.GetAllowUnavailable() && !s.hasLeader(ctx, owner) {
		return nil, bulkmoverpb.NewUnavailable("group %d has no leader", owner.id)
	}
	describe := s.describePartition
	if request.GetAllowUnavailable() {
		var cancel context.CancelFunc
		ctx, cancel = s.newCallContext(ctx, callTimeout)
		defer cancel()
		describe = func(ctx context.Context, name string) (*bulkmoverpb.Partition, error) {
			return s.describePartitionOnce(ctx, owner, name)
		}
	}
	owned := map[string]*bulkmoverpb.Partition{}
	// A limited list asks for each partition by name, since the group may own thousands of others. A suspended
	// partition would fail the call for all.
	if request.GetMaxCount() == 0 && len(owner.getLatestPoll().status.GetInventory().GetSuspendedPartitions()) == 0 {
		callContext, cancel := s.newCallContext(ctx, callTimeout)
		defer cancel()
		response, err := owner.leader.DescribePartitions(callContext, &clusterpb.DescribePartitionsRequest{})
		if err != nil {
			return nil, convertReadError(owner.id, err)
		}
		for _, partition := range response.Partitions {
			partition.Group = owner.id
			owned[partition.Name] = partition
		}
	}
	partitions := make([]*bulkmoverpb.Partition, len(entries))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(listConcurrency)
	for index, entry := range entries {
		calls.Go(func() (err error) {
			partition := owned[entry.Name]
			if partition == nil {
				partition, err = describe(ctx, entry.Name)
			}
			switch {
			case getReason(err) == bulkmoverpb.Refusal_REASON_NOT_FOUND:
				return nil
			case err != nil && !request.GetAllowUnavailable():
				return err
			case err != nil:
				partition = describeUnavailablePartition(entry, err)
			}
			partition.CreationId, partitions[index] = ownership.GetCreationID(entry), partition
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(partitions, func(partition *bulkmoverpb.Partition) bool { return partition == nil }), nil
}

// hasLeader reports whether target has answered a recent poll. It waits for one, unless the group has an outage.
func (s *session) hasLeader(ctx context.Context, target *group) bool {
	poll := target.getLatestPoll()
	if !poll.isAnswered && s.getOutages().includes(target.id) {
		return false
	}
	ctx, cancel := s.newCallContext(ctx, ownerTimeout)
	defer cancel()
	poll = target.waitForPoll(ctx, time.Now().Add(-maxPollAge))
	for !poll.isAnswered && ctx.Err() == nil {
		poll = target.waitForPoll(ctx, time.Now())
	}
	return poll.isAnswered
}

// describePartitionOnce follows a redirect, but does not wait for a partition that owner lacks, as after its rebuild. It
// describes such a partition as lost, unless a move or a merge can have taken it away.
func (s *session) describePartitionOnce(
	ctx context.Context, owner *group, name string,
) (*bulkmoverpb.Partition, error) {
	entry := s.getSettledEntry(name)
	partition, err := owner.describePartition(ctx, name)
	route, routeError := s.getRoute(name)
	switch refusal := bulkmoverpb.GetRefusal(err); {
	case err == nil:
		return partition, nil
	case routeError != nil:
		return nil, routeError
	case refusal.GetReason() != bulkmoverpb.Refusal_REASON_MOVED:
		return nil, convertReadError(owner.id, err)
	case entry.GetGroup() == owner.id && s.getSettledEntry(name) == entry:
		// A redirect is then from the disks of a restore.
		lost := describeUnavailablePartition(entry, s.newMissingPartitionError(owner, name))
		lost.IsLost = true
		return lost, nil
	case refusal.Route == nil && route.Group == owner.id:
		return nil, s.newMissingPartitionError(owner, name)
	}
	return s.describePartition(ctx, name)
}

func (s *session) newMissingPartitionError(owner *group, name string) error {
	return bulkmoverpb.NewUnavailable("group %d does not have the partition%s", owner.id, s.describeCopies(name))
}

// getSettledEntry returns nil unless the entry with name is active, and in no move or merge.
func (s *session) getSettledEntry(name string) *clusterpb.DirectoryEntry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry := s.entries[name]
	if entry.GetState() != clusterpb.DirectoryEntry_STATE_ACTIVE || entry.GetMergeId() != 0 || s.openMoveIDByPartition[name] != 0 {
		return nil
	}
	return entry
}

// describeCopies returns a clause for each copy of keys of the range with name that an ended move has left, which a drop deletes.
func (s *session) describeCopies(name string) (clauses string) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(s.trackers)) {
		record := s.moves[id]
		hasName := func(entry *clusterpb.DirectoryEntry) bool { return entry.Name == name }
		if !ownership.HasEnded(record) || record.Move.Partition != name && !slices.ContainsFunc(s.getRecordsView().ListMovedRanges(record.Move), hasName) {
			continue
		}
		holderID := record.Move.SourceGroup
		if record.IsAbortPending {
			holderID = record.Move.DestinationGroup
		}
		clauses += fmt.Sprintf("; 'node export' can save what move %d has left in group %d", id, holderID)
	}
	return clauses
}

func describeUnavailablePartition(entry *clusterpb.DirectoryEntry, cause error) *bulkmoverpb.Partition {
	return &bulkmoverpb.Partition{
		Name: entry.Name, Group: entry.Group, Epoch: entry.Epoch, CreationId: ownership.GetCreationID(entry),
		Bounds: entry.Bounds, AtomicPrefix: entry.AtomicPrefix, UnavailableReason: getMessage(cause),
	}
}
