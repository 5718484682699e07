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
//     list is the same before and after. It deletes no file that any of them has protected since Prune began.
//  5. Prune deletes a file at once only if a manifest shows that it is obsolete. prune_files.go has the rule for the others.
//  6. Prune deletes a backup only after it has read every file of PruneOptions.KeptCount newer ones, and found them intact.

const (
	// MaxCheckpointInterval is the longest time between the checkpoints of a run.
	MaxCheckpointInterval = time.Minute
	// Prune keeps a checkpoint for checkpointLifetime after its latest write. It keeps one that is newer than every backup
	// of its cluster, which a run can resume, for resumableLifetime.
	checkpointLifetime, resumableLifetime = 24 * time.Hour, 30 * 24 * time.Hour
)

// PruneOptions selects the backups to keep. They apply to each partition name and cluster ID separately.
type PruneOptions struct {
	// KeptCount is the number of newest intact backups to keep, and at least 1. Damaged ones between them are kept too.
	KeptCount int
	// KeptAge also keeps those that are younger than this, by the clocks of the processes or by that of the location.
	KeptAge  time.Duration
	IsDryRun bool
}

// PruneResult describes what Prune has deleted, or would.
type PruneResult struct {
	// Deleted has manifests without their files.
	Deleted    []*Manifest
	FreedBytes uint64
	// UnreferencedBytes is the size of the files that no manifest lists, and that only a later Prune may delete.
	UnreferencedBytes uint64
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
	entries, err := listEntriesTwice(ctx, target, "", unfinishedDirectory, finishedDirectory)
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

// pruner is one run of Prune.
type pruner struct {
	target    location.Location
	partition string
	options   PruneOptions
	result    PruneResult
	// locationTime is zero until getAge has read the location's clock. That needs a write, which a full location refuses
	// with clockError. newestManifestTime, the latest modification of a manifest or checkpoint, is an earlier reading of it.
	locationTime, newestManifestTime time.Time
	clockError                       error
	// hasUnconfirmedExpiry is true if clockError has kept an object that has expired by the local clock.
	hasUnconfirmedExpiry bool
	// protected has the files of each kept manifest and checkpoint, and the run directory of each checkpoint. released has
	// the files of each expired backup, and the run directory of each finished one. protected takes precedence.
	protected, released map[string]bool
	// isRead has the names of the finished manifests that have been added to either.
	isRead map[string]bool
	// damage has an error for each kept backup that is not intact.
	damage error
}

// Prune deletes the old backups of partition, and then the files that nothing needs. It deletes nothing while it cannot
// read a manifest. It returns both a result and an error if a kept backup is damaged or has an unreadable file, or if it
// has kept something only because it could not read the location's clock.
func Prune(ctx context.Context, target location.Location, partition string, options PruneOptions) (*PruneResult, error) {
	p := &pruner{
		target: target, partition: partition, options: options,
		protected: map[string]bool{}, released: map[string]bool{}, isRead: map[string]bool{},
	}
	expired, err := p.selectExpired(ctx)
	if err != nil {
		return nil, fmt.Errorf("partition %q was not pruned: %w", partition, err)
	}
	for _, entry := range expired {
		if err := p.deleteObject(ctx, entry.Object); err != nil {
			return nil, err
		}
	}
	files, err := target.ListObjects(ctx, filesDirectory+"/"+formatPartitionKey(partition))
	if !options.IsDryRun {
		expired = nil // A run can have saved its checkpoint again.
	}
	if err == nil {
		err = p.protectListedRuns(ctx, expired)
	}
	if err == nil {
		err = p.protectUnlistedRuns(ctx, files, expired)
	}
	if err == nil {
		err = p.deleteFiles(ctx, files)
	}
	if p.hasUnconfirmedExpiry {
		err = errors.Join(err, fmt.Errorf("some old objects of partition %q remain, because reading the location's clock needs a write; "+
			"repeat the command, and omit --keep-within if the location stays full: %w", partition, p.clockError))
	}
	return &p.result, errors.Join(err, p.damage)
}

func (p *pruner) deleteObject(ctx context.Context, object location.Object) error {
	if p.result.FreedBytes += uint64(object.SizeBytes); p.options.IsDryRun {
		return nil
	}
	return p.target.DeleteObject(ctx, object.Name)
}

func (p *pruner) isProtected(fileName string) bool {
	return p.protected[fileName] || p.protected[path.Dir(fileName)]
}

// addManifest adds the files of manifest to names, which is p.protected or p.released.
func (p *pruner) addManifest(names map[string]bool, entry Entry, manifest *Manifest) {
	for file := range iterateFiles(manifest.Ranges) {
		names[formatFileName(p.partition, file)] = true
	}
	if directory := formatRunDirectory(p.partition, entry.ID); entry.isFinished() {
		p.released[directory], p.isRead[entry.Name] = true, true
	} else {
		p.protected[directory] = true
	}
}

// selectExpired returns the manifests and checkpoints to delete, and adds the former to the result.
func (p *pruner) selectExpired(ctx context.Context) (expired []Entry, _ error) {
	entries, err := listEntriesTwice(ctx, p.target, p.partition, unfinishedDirectory, finishedDirectory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.ModifiedAt.After(p.newestManifestTime) {
			p.newestManifestTime = entry.ModifiedAt
		}
	}
	slices.Reverse(entries)
	keptCount, checker := max(p.options.KeptCount, 1), &fileChecker{source: p.target, partition: p.partition}
	hasSurplus := len(entries) > keptCount && entries[keptCount].isFinished()
	intactCounts, newestIDs := map[string]int{}, map[string]string{}
	err = VisitManifests(ctx, p.target, entries, func(entry Entry, manifest *Manifest, err error) error {
		clusterID, isExpired := manifest.GetClusterId(), false
		switch {
		case !entry.isFinished():
			isExpired, err = p.isCheckpointExpired(ctx, entry, manifest, entry.ID <= newestIDs[clusterID], err)
		case err != nil:
		case intactCounts[clusterID] >= keptCount:
			isExpired = p.options.KeptAge == 0 || p.hasReachedAge(ctx, entry, manifest, p.options.KeptAge)
		case hasSurplus:
			if err = classifyDamage(ctx, p.target, manifest, checker.checkRanges(ctx, manifest.Ranges...)); err == nil {
				intactCounts[clusterID]++
			} else if IsUnusable(err) {
				p.damage, err = errors.Join(p.damage,
					fmt.Errorf("backup %s of partition %q does not count towards --keep: %w", entry.ID, p.partition, err)), nil
			} else if errors.Is(err, ErrPruned) {
				err = nil
			}
		}
		if err != nil {
			return err
		}
		if entry.isFinished() {
			newestIDs[clusterID] = max(newestIDs[clusterID], entry.ID)
		}
		if !isExpired {
			p.addManifest(p.protected, entry, manifest)
		} else if expired = append(expired, entry); entry.isFinished() {
			p.releaseBackup(entry, manifest)
		}
		return nil
	})
	return expired, err
}

func (p *pruner) releaseBackup(entry Entry, manifest *Manifest) {
	p.addManifest(p.released, entry, manifest)
	for _, backedUp := range manifest.Ranges {
		backedUp.Files = nil
	}
	p.result.Deleted = append(p.result.Deleted, manifest)
}

// hasReachedAge reports whether entry is minAge old by the location's clock, and its run by the clocks of the processes. One
// wrong clock therefore expires nothing. manifest is nil if it is unreadable.
func (p *pruner) hasReachedAge(ctx context.Context, entry Entry, manifest *Manifest, minAge time.Duration) bool {
	if time.Since(time.UnixMilli(manifest.GetStartedUnixMs())) < minAge {
		return false
	}
	if age, isKnown := p.getAge(ctx, entry.Object); isKnown {
		return age >= minAge
	}
	isConfirmed := p.newestManifestTime.Sub(entry.ModifiedAt) >= minAge
	p.hasUnconfirmedExpiry = p.hasUnconfirmedExpiry || !isConfirmed
	return isConfirmed
}

// isCheckpointExpired returns readError unless the checkpoint is too old to be resumed. An expired checkpoint releases no
// file, because only clocks show that its run has ended.
func (p *pruner) isCheckpointExpired(ctx context.Context, entry Entry, manifest *Manifest, hasLaterBackup bool, readError error) (bool, error) {
	if readError != nil && !errors.Is(readError, ErrDamaged) {
		return false, readError
	}
	if hasLaterBackup && readError == nil {
		return p.hasReachedAge(ctx, entry, manifest, checkpointLifetime), nil
	}
	if p.hasReachedAge(ctx, entry, manifest, resumableLifetime) {
		return true, nil
	}
	return false, readError
}

// protectEntries protects the files of entries, except for those of ignored.
func (p *pruner) protectEntries(ctx context.Context, entries, ignored []Entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return p.isRead[entry.Name] || containsEntry(ignored, entry) })
	return VisitManifests(ctx, p.target, entries, func(entry Entry, manifest *Manifest, err error) error {
		if err == nil {
			p.addManifest(p.protected, entry, manifest)
		}
		return err
	})
}

// protectListedRuns reads the manifests and checkpoints until two consecutive listings of them are equal.
func (p *pruner) protectListedRuns(ctx context.Context, ignored []Entry) error {
	var previous []Entry
	for isFirst := true; ; isFirst = false {
		entries, err := listAllEntries(ctx, p.target, p.partition)
		if err != nil || !isFirst && slices.EqualFunc(entries, previous, func(a, b Entry) bool { return a.Name == b.Name }) {
			return err
		}
		if err := p.protectEntries(ctx, entries, ignored); err != nil {
			return err
		}
		previous = entries
	}
}

// protectUnlistedRuns reads by name the checkpoint and the manifest of each run that wrote one of files that no manifest
// accounts for. That finds those which every listing has omitted.
func (p *pruner) protectUnlistedRuns(ctx context.Context, files []location.Object, ignored []Entry) error {
	var entries []Entry
	for _, file := range files {
		directory := path.Dir(file.Name)
		id := path.Base(directory)
		if p.isProtected(file.Name) || p.released[file.Name] || p.released[directory] || !idPattern.MatchString(id) ||
			len(entries) > 0 && entries[len(entries)-1].ID == id {
			continue
		}
		for _, manifestDirectory := range []string{unfinishedDirectory, finishedDirectory} {
			entries = append(entries, Entry{Object: location.Object{Name: formatManifestName(manifestDirectory, p.partition, id)}, ID: id})
		}
	}
	return p.protectEntries(ctx, entries, ignored)
}
