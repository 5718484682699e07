package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// Invariant: every file of a manifest in finishedDirectory exists, whichever processes write and prune at once.
//
//  1. A run saves a checkpoint before its first file. It protects the run's own directory, and the files that it lists.
//  2. A run uses the files of another manifest only if that still exists after the run's checkpoint lists them.
//  3. A run deletes its checkpoint after it has written its manifest, and fails if the checkpoint can have expired.
//  4. Prune deletes manifests first. It then lists the files, and after that reads all manifests and checkpoints, until their
//     list is the same before and after. It deletes the listed files that none of them protects.

const (
	// MaxCheckpointInterval is the longest time between the checkpoints of a run.
	MaxCheckpointInterval = time.Minute
	// Prune keeps a checkpoint for checkpointLifetime after its latest write. It keeps one that is newer than every backup
	// of its cluster, which a run can resume, for resumableLifetime.
	checkpointLifetime, resumableLifetime = 24 * time.Hour, 30 * 24 * time.Hour
)

// PruneOptions selects the backups to keep. They apply to each partition name and cluster ID separately.
type PruneOptions struct {
	// KeptCount is the number of newest backups to keep, and at least 1.
	KeptCount int
	// KeptAge also keeps those that began less than this long ago.
	KeptAge  time.Duration
	IsDryRun bool
}

// PruneResult describes what Prune has deleted, or would.
type PruneResult struct {
	// Deleted has manifests without their files.
	Deleted    []*Manifest
	FreedBytes uint64
}

// listAllEntries returns the checkpoints and then the backups. A run that finishes meanwhile is in at least one of the two.
func listAllEntries(ctx context.Context, target location.Location, partition string) ([]Entry, error) {
	checkpoints, err := listEntries(ctx, target, unfinishedDirectory, partition)
	if err != nil {
		return nil, err
	}
	backups, err := listEntries(ctx, target, finishedDirectory, partition)
	return append(checkpoints, backups...), err
}

func containsEntry(entries []Entry, entry Entry) bool {
	return slices.ContainsFunc(entries, func(other Entry) bool { return other.Name == entry.Name })
}

func (e Entry) isFinished() bool { return strings.HasPrefix(e.Name, finishedDirectory+"/") }

// ListPartitions returns the names of the partitions that have a readable manifest or checkpoint in target.
func ListPartitions(ctx context.Context, target location.Location) (names []string, unreadable error) {
	entries, err := listAllEntries(ctx, target, "")
	if err != nil {
		return nil, err
	}
	failures, isNamed := map[string]error{}, map[string]bool{}
	for _, entry := range slices.Backward(entries) {
		if isNamed[entry.PartitionKey] {
			continue
		}
		if manifest, err := ReadManifest(ctx, target, entry); err == nil {
			names, isNamed[entry.PartitionKey] = append(names, manifest.Partition), true
			delete(failures, entry.PartitionKey)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failures[entry.PartitionKey] = err
		}
	}
	for _, err := range failures {
		unreadable = errors.Join(unreadable, err)
	}
	slices.Sort(names)
	return names, unreadable
}

// Prune deletes the old backups of partition, and then the files that nothing needs. It deletes nothing while it cannot
// read a manifest.
func Prune(ctx context.Context, target location.Location, partition string, options PruneOptions) (*PruneResult, error) {
	result := &PruneResult{}
	expired, err := selectExpired(ctx, target, partition, options, result)
	if err != nil {
		return nil, fmt.Errorf("partition %q was not pruned: %w", partition, err)
	}
	deleteObject := func(object location.Object) error {
		if result.FreedBytes += uint64(object.SizeBytes); options.IsDryRun {
			return nil
		}
		return target.DeleteObject(ctx, object.Name)
	}
	for _, entry := range expired {
		if err := deleteObject(entry.Object); err != nil {
			return nil, err
		}
	}
	files, err := target.ListObjects(ctx, filesDirectory+"/"+formatPartitionKey(partition))
	if err != nil {
		return nil, err
	}
	if !options.IsDryRun {
		expired = nil // A run can have saved its checkpoint again.
	}
	isProtected, err := readProtectedNames(ctx, target, partition, expired)
	for _, file := range files {
		if err == nil && !isProtected[file.Name] && !isProtected[path.Dir(file.Name)] {
			err = deleteObject(file)
		}
	}
	return result, err
}

// selectExpired returns the manifests and checkpoints to delete, and adds the former to result.
func selectExpired(
	ctx context.Context, target location.Location, partition string, options PruneOptions, result *PruneResult,
) (expired []Entry, _ error) {
	entries, err := listAllEntries(ctx, target, partition)
	if err != nil {
		return nil, err
	}
	slices.Reverse(entries)
	newerCounts, newestIDs := map[string]int{}, map[string]string{}
	err = VisitManifests(ctx, target, entries, func(entry Entry, manifest *Manifest, err error) error {
		clusterID, age := manifest.GetClusterId(), time.Since(entry.ModifiedAt)
		switch {
		case !entry.isFinished() && age > resumableLifetime:
			expired = append(expired, entry)
		case err != nil:
			return err
		case !entry.isFinished():
			if age > checkpointLifetime && entry.ID <= newestIDs[clusterID] {
				expired = append(expired, entry)
			}
		default:
			newestIDs[clusterID] = max(newestIDs[clusterID], entry.ID)
			if newerCounts[clusterID] >= max(options.KeptCount, 1) && time.Since(time.UnixMilli(manifest.StartedUnixMs)) >= options.KeptAge {
				for _, backedUp := range manifest.Ranges {
					backedUp.Files = nil
				}
				expired, result.Deleted = append(expired, entry), append(result.Deleted, manifest)
			}
			newerCounts[clusterID]++
		}
		return nil
	})
	return expired, err
}

// readProtectedNames returns the files of all manifests and checkpoints but ignored, and the directories of the runs.
func readProtectedNames(ctx context.Context, target location.Location, partition string, ignored []Entry) (map[string]bool, error) {
	isProtected := map[string]bool{}
	var previous []Entry
	for isFirst := true; ; isFirst = false {
		entries, err := listAllEntries(ctx, target, partition)
		if err != nil || !isFirst && slices.EqualFunc(entries, previous, func(a, b Entry) bool { return a.Name == b.Name }) {
			return isProtected, err
		}
		previous = slices.Clone(entries)
		entries = slices.DeleteFunc(entries, func(entry Entry) bool { return containsEntry(ignored, entry) })
		err = VisitManifests(ctx, target, entries, func(entry Entry, manifest *Manifest, err error) error {
			if !entry.isFinished() {
				isProtected[formatRunDirectory(partition, entry.ID)] = true
			}
			for _, backedUp := range manifest.GetRanges() {
				for _, file := range backedUp.Files {
					if file.File != nil {
						isProtected[formatFileName(partition, file)] = true
					}
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
}
