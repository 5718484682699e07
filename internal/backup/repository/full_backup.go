package repository

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A full backup shares no file with another, but resumes a checkpoint like any run. The run of that checkpoint can still be
// alive, and finish with the same files. A full backup therefore rewrites them, unless no other run has written a checkpoint
// or a manifest for minIdleDuration. A run that was idle for that long does not finish once a later one has begun.
const minIdleDuration = 2 * MaxCheckpointInterval

// fullBackupStart is the location when a full backup has begun.
type fullBackupStart struct {
	entries  []Entry
	listedAt time.Time
}

// mayHaveConcurrentRun reports whether another run can have been alive since this full backup began.
func (r *Run) mayHaveConcurrentRun(ctx context.Context) (bool, error) {
	if time.Since(r.fullStart.listedAt) < minIdleDuration {
		return true, nil
	}
	entries, err := listEntriesTwice(ctx, r.target, r.header.Partition, unfinishedDirectory, finishedDirectory)
	return slices.ContainsFunc(entries, func(entry Entry) bool {
		return entry.ID != r.header.Id && !slices.ContainsFunc(r.fullStart.entries, func(earlier Entry) bool {
			return earlier.Name == entry.Name && earlier.ModifiedAt.Equal(entry.ModifiedAt)
		})
	}), err
}

// checkNotSuperseded fails if a full backup can have taken this run for dead, and kept its files. The checkpoint of a run
// without a cluster lists no files, so no backup resumes it.
func (r *Run) checkNotSuperseded(ctx context.Context) error {
	if !r.wasIdle || r.header.ClusterId == "" {
		return nil
	}
	entries, err := listEntriesTwice(ctx, r.target, r.header.Partition, unfinishedDirectory, finishedDirectory)
	if index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.ID > r.header.Id }); index >= 0 {
		return fmt.Errorf("the backup saved no checkpoint for at least %s, and the later backup %s can have taken over its files",
			minIdleDuration, entries[index].ID)
	}
	return err
}

// rewriteSharedFiles returns ranges, with a copy in the run's own directory for each file that another run may use.
func (r *Run) rewriteSharedFiles(ctx context.Context, ranges []*clusterpb.BackupRange) ([]*clusterpb.BackupRange, error) {
	if isConcurrent, err := r.mayHaveConcurrentRun(ctx); err != nil || !isConcurrent {
		return ranges, err
	}
	rewritten := make([]*clusterpb.BackupRange, len(ranges))
	for index, backedUp := range ranges {
		rewritten[index] = proto.CloneOf(backedUp)
	}
	for file := range iterateFiles(rewritten) {
		if file.RunId == r.header.Id {
			continue
		}
		content, err := readFileIntoBuffer(ctx, r.target, r.header.Partition, file)
		if err == nil {
			err = r.PutFile(ctx, file.File, content)
		}
		if content.Release(); err == nil && time.Since(r.savedAt) >= MaxCheckpointInterval {
			err = r.SaveCheckpoint(ctx, ranges)
		}
		if err != nil {
			return nil, err
		}
		file.RunId = r.header.Id
	}
	return rewritten, nil
}
