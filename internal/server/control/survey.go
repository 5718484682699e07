package control

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// ownershipVersion differs between two statuses of a group if its owned partitions do. A leader of cluster version 4's
// release sends no digest. Every rollback is followed by an election, so the other fields then show each change that matters.
type ownershipVersion struct{ digest, checkedTerm, highestOperationID, partitionCount uint64 }

func getOwnershipVersion(status *bulkmoverpb.GroupStatus) ownershipVersion {
	if digest := status.Inventory.GetOwnershipDigest(); digest != 0 {
		return ownershipVersion{digest: digest}
	}
	return ownershipVersion{0, logprogress.GetCheckedTerm(status), status.Inventory.GetHighestOperationId(), status.PartitionCount}
}

// claimCache has the claims of each data group that has a leader.
type claimCache struct {
	index ownership.ClaimIndex
	// versions has the version of each group's claims in index.
	versions map[uint64]ownershipVersion
}

// runOwnerChecks compares the groups that claim the same key, or that have lost a split. It lists a group's partitions only if a poll shows that
// they have changed. Only its goroutine completes forced recoveries while the records are old, so no group starts to
// serve between a comparison and the commands that follow from it.
func (s *session) runOwnerChecks() {
	cache := &claimCache{versions: map[uint64]ownershipVersion{}}
	for notify.Sleep(s.ctx, groupPollInterval) == nil {
		s.refreshClaims(cache)
		groupIDs := inspectRecords(s, cache.index.ListGroupsToCompare)
		if allIDs := s.listGroupsIfOldRecordsAreAwaited(); len(allIDs) > 0 {
			groupIDs = allIDs
		}
		if len(groupIDs) == 0 {
			continue
		}
		if _, err := s.reconcileGroups(groupIDs...); err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("cannot resolve the owners of the partitions", "error", err)
		}
	}
}

// listGroupsIfOldRecordsAreAwaited returns every data group if the records are old, and a forced recovery or a rebuild waits for them.
func (s *session) listGroupsIfOldRecordsAreAwaited() []uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, target := range s.groups {
		if poll := target.getLatestPoll(); s.isRebuilding() || s.oldRecordsProof != "" && poll.hasLeader && s.awaitsDirectory(poll.status) {
			return groupTable{s}.ListGroupIDs()
		}
	}
	return nil
}

// awaitsDirectory reports whether the group of status needs an ApplyDirectoryOwnership. It requires mutex.
func (s *session) awaitsDirectory(status *bulkmoverpb.GroupStatus) bool {
	return groupTable{s}.GetGroup(status.Id).AwaitsDirectory(ownership.NewInventory(status, logprogress.HasCheckedLeader(status)))
}

// refreshClaims lists the partitions of each group whose latest poll differs from cache, and returns their IDs.
func (s *session) refreshClaims(cache *claimCache) (listedIDs []uint64) {
	polledVersions := map[uint64]ownershipVersion{}
	s.mutex.RLock()
	for id, target := range s.groups {
		if poll := target.getLatestPoll(); id != controlGroupID && poll.hasLeader {
			polledVersions[id] = getOwnershipVersion(poll.status)
		}
	}
	s.mutex.RUnlock()
	for id := range cache.versions {
		if _, hasLeader := polledVersions[id]; !hasLeader {
			cache.index.SetClaims(id, nil)
			delete(cache.versions, id)
		}
	}
	maps.DeleteFunc(polledVersions, func(id uint64, version ownershipVersion) bool {
		return version == cache.versions[id]
	})
	listedIDs = slices.Sorted(maps.Keys(polledVersions))
	statuses := s.fetchInventories(s.ctx, listedIDs)
	for id, inventory := range newSurvey(statuses) {
		cache.index.SetClaims(id, inventory.Claims)
		cache.versions[id] = getOwnershipVersion(statuses[id])
	}
	return listedIDs
}

// fetchInventories returns, by ID, the status and the owned partitions of each of groupIDs that answers. The reads are linearizable.
func (s *session) fetchInventories(ctx context.Context, groupIDs []uint64) map[uint64]*bulkmoverpb.GroupStatus {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return collectStatuses(groupIDs, func(id uint64) (*bulkmoverpb.GroupStatus, error) {
		target, err := s.getGroup(id)
		if err != nil {
			return nil, err
		}
		// The poller logs the errors.
		status, err := target.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{
			ListsOwnedPartitions: true, OmitsRegistryGroups: true, IncludesCatalog: s.isRebuilding(),
		})
		target.hasMissedOwnerCheck.Store(err != nil)
		return status, err
	})
}

// collectStatuses calls fetchStatus for groupIDs concurrently, and returns the answers by ID.
func collectStatuses(groupIDs []uint64, fetchStatus func(id uint64) (*bulkmoverpb.GroupStatus, error)) map[uint64]*bulkmoverpb.GroupStatus {
	statuses := map[uint64]*bulkmoverpb.GroupStatus{}
	var resultMutex sync.Mutex
	var calls sync.WaitGroup
	for _, id := range groupIDs {
		calls.Go(func() {
			if status, err := fetchStatus(id); err == nil {
				resultMutex.Lock()
				defer resultMutex.Unlock()
				statuses[id] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

func newSurvey(statuses map[uint64]*bulkmoverpb.GroupStatus) ownership.Survey {
	survey := ownership.Survey{}
	for id, status := range statuses {
		survey[id] = ownership.NewInventory(status, logprogress.HasCheckedLeader(status))
	}
	return survey
}
