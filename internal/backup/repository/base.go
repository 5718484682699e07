package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// Base is what a run continues: the newest checkpoint of its cluster, and that cluster's newest backup.
type Base struct {
	// Ranges is disjoint. Each file of it is in the location, and is protected by the run's checkpoint.
	// Run.CheckRange tells whether their content is intact.
	Ranges []*clusterpb.BackupRange
	// finishedID is that of the backup; empty if there is none.
	finishedID string
	// entries are the manifests that Ranges is from.
	entries []Entry
}

// IsSharedWith reports whether backedUp has a file that is as old as the backup.
func (b *Base) IsSharedWith(backedUp *clusterpb.BackupRange) bool {
	return slices.ContainsFunc(backedUp.Files, func(file *clusterpb.BackupFile) bool { return file.File != nil && file.RunId <= b.finishedID })
}

var errFound = errors.New("the manifest is found")

// findNewest returns the newest intact manifest in directory that is from the run's cluster, or nil.
func (r *Run) findNewest(ctx context.Context, directory string, onNotice func(string)) (entry Entry, newest *Manifest, _ error) {
	entries, err := listEntriesTwice(ctx, r.target, r.header.Partition, directory)
	if err != nil {
		return entry, nil, err
	}
	slices.Reverse(entries)
	err = VisitManifests(ctx, r.target, entries, func(visited Entry, manifest *Manifest, err error) error {
		err = repeatFailedRead(ctx, r.target, visited.Name, err, func() (err error) {
			manifest, err = ReadManifest(ctx, r.target, visited)
			return err
		})
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case IsUnusable(err):
			onNotice(fmt.Sprintf("ignoring %v", err))
			return nil
		case err == nil && manifest.ClusterId == r.header.ClusterId && manifest.Id != r.header.Id:
			entry, newest = visited, manifest
			return errFound
		}
		return err
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return entry, newest, err
}

func (r *Run) readBase(ctx context.Context, isFull bool, onNotice func(string)) (*Base, error) {
	// A run that finishes meanwhile writes its manifest before it deletes its checkpoint.
	checkpointEntry, checkpoint, err := r.findNewest(ctx, unfinishedDirectory, onNotice)
	if err != nil {
		return nil, err
	}
	finishedEntry, finished, err := r.findNewest(ctx, finishedDirectory, onNotice)
	if err != nil {
		return nil, err
	}
	base := &Base{finishedID: finished.GetId()}
	var coverage keyrange.Set
	addRanges := func(entry Entry, manifest *Manifest) {
		base.entries = append(base.entries, entry)
		for _, backedUp := range manifest.Ranges {
			if !keyrange.Overlaps(coverage, backedUp.Bounds) && (!isFull || !base.IsSharedWith(backedUp)) {
				base.Ranges, coverage = append(base.Ranges, backedUp), keyrange.Add(coverage, backedUp.Bounds)
			}
		}
	}
	if checkpoint.GetId() > finished.GetId() {
		addRanges(checkpointEntry, checkpoint)
	}
	if finished != nil {
		addRanges(finishedEntry, finished)
	}
	return base, nil
}

// orderAfterEarlierRuns raises the run's ID above those in the location. A clock that is behind would otherwise make the
// newest backup look like the oldest, which Prune deletes and a restore ignores.
func (r *Run) orderAfterEarlierRuns(ctx context.Context) error {
	entries, err := listEntriesTwice(ctx, r.target, r.header.Partition, unfinishedDirectory, finishedDirectory)
	for _, entry := range entries {
		if startedAt, err := time.Parse(idTimeLayout, entry.ID[:len(idTimeLayout)]); err == nil && entry.ID > r.header.Id {
			r.header.Id = newID(startedAt.Add(time.Microsecond))
		}
	}
	return err
}

// Begin saves the run's first checkpoint, and returns what it can continue. With isFull that includes no file of a finished
// backup. onNotice gets a sentence for each damaged or unreadable manifest or range, which is left out.
func (r *Run) Begin(ctx context.Context, isFull bool, onNotice func(string)) (*Base, error) {
	if err := r.orderAfterEarlierRuns(ctx); err != nil {
		return nil, err
	}
	for {
		base, err := r.readBase(ctx, isFull, onNotice)
		if err == nil {
			err = r.SaveCheckpoint(ctx, base.Ranges)
		}
		if err != nil {
			return nil, err
		}
		// See prune.go for the order of these steps.
		current, err := listAllEntries(ctx, r.target, r.header.Partition)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(base.entries, func(entry Entry) bool { return !containsEntry(current, entry) }) {
			continue
		}
		if isFull && len(base.Ranges) > 0 {
			r.fullStart = &fullBackupStart{entries: current, listedAt: time.Now()}
		}
		sizes, err := listFileSizes(ctx, r.target, r.header.Partition)
		base.Ranges = slices.DeleteFunc(base.Ranges, func(backedUp *clusterpb.BackupRange) bool {
			if err != nil {
				return true
			}
			failure := sizes.checkFiles(ctx, r.target, r.header.Partition, backedUp)
			if IsUnusable(failure) {
				onNotice(fmt.Sprintf("copying partition %q in full from key %.64q: %v", r.header.Partition, backedUp.Bounds.Start, failure))
			} else {
				err = failure
			}
			return failure != nil
		})
		return base, err
	}
}

// CheckRange reads the files that backedUp has from earlier runs, and fails unless they are intact; see IsUnusable. That takes
// long, so the run must save checkpoints meanwhile. Finish makes the same check, and reads no file twice.
func (r *Run) CheckRange(ctx context.Context, backedUp *clusterpb.BackupRange) error {
	return r.checker.checkRanges(ctx, backedUp)
}
