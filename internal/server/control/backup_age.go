package control

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// RecordBackup stores the time of a partition's latest backup, for monitoring. Nothing else depends on it.
func (s *Service) RecordBackup(ctx context.Context, request *bulkmoverpb.RecordBackupRequest) (*bulkmoverpb.Empty, error) {
	current, err := s.beginAction(ctx, "RecordBackup", request)
	if err != nil {
		return nil, err
	}
	if err := current.checkClusterVersion(clusterpb.ClusterVersion5, "backing up a partition"); err != nil {
		return nil, err
	}
	// A client's clock that is ahead must not hide later failures.
	startedUnixMs := min(request.StartedUnixMs, time.Now().UnixMilli())
	return &bulkmoverpb.Empty{}, current.runTransaction(func(changes *changeSet) error {
		entry := current.entries[request.Name]
		if entry != nil && entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE && entry.OperationId == request.CreationId &&
			entry.LastBackupUnixMs < startedUnixMs {
			changes.EditEntry(entry).LastBackupUnixMs = startedUnixMs
		}
		return nil
	})
}

// ListBackupTimes returns the start of the latest backup of each partition that has had one; nil unless this node leads.
func (s *Service) ListBackupTimes(ctx context.Context) map[string]time.Time {
	current, err := s.getSession(ctx)
	if err != nil {
		return nil
	}
	current.mutex.RLock()
	defer current.mutex.RUnlock()
	times := map[string]time.Time{}
	for name, entry := range current.entries {
		if entry.LastBackupUnixMs != 0 && !messagepb.IsRangeName(name) {
			times[name] = time.UnixMilli(entry.LastBackupUnixMs)
		}
	}
	return times
}
