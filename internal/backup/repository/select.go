package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// Selection describes backups. A zero field matches any.
type Selection struct {
	Partition string
	ID        string
	Version   *uint64
}

// matchesVersion is true for a nil manifest, which could not be read.
func (s Selection) matchesVersion(manifest *Manifest) bool {
	return manifest == nil || s.Version == nil || GetSummary(manifest).Version == *s.Version
}

// VisitBackups is VisitManifests for the finished backups that match selection, those of each partition oldest first. A
// manifest that cannot be read matches any version. visit returns ErrPruned for a backup that it found deleted. A deleted
// backup has a successor, so VisitBackups then also visits those that have been finished meanwhile.
func VisitBackups(ctx context.Context, source location.Location, selection Selection, visit func(Entry, *Manifest, error) error) error {
	isVisited := map[string]bool{}
	for isListingCurrent := false; !isListingCurrent; {
		entries, err := ListBackups(ctx, source, selection.Partition)
		if err != nil {
			return err
		}
		isListingCurrent = true
		for _, entry := range entries {
			if isVisited[entry.Name] || cmp.Or(selection.ID, entry.ID) != entry.ID {
				continue
			}
			isVisited[entry.Name] = true
			manifest, err := ReadManifest(ctx, source, entry)
			if errors.Is(err, fs.ErrNotExist) {
				err = ErrPruned
			} else if selection.matchesVersion(manifest) {
				err = visit(entry, manifest, err)
			}
			if errors.Is(err, ErrPruned) {
				isListingCurrent = false
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// visitUnlistedBackups reads by name the manifest of each run after newest that has written a file, oldest first. That finds
// those which every listing has omitted.
func visitUnlistedBackups(ctx context.Context, source location.Location, newest *Manifest, visit func(Entry, *Manifest, error) error) error {
	sizes, err := listFileSizes(ctx, source, newest.Partition)
	if err != nil {
		return err
	}
	entries := map[string]Entry{}
	for name := range sizes {
		if id := path.Base(path.Dir(name)); id > newest.Id && idPattern.MatchString(id) {
			entries[id] = Entry{
				Object: location.Object{Name: formatManifestName(finishedDirectory, newest.Partition, id)},
				ID:     id, PartitionKey: formatPartitionKey(newest.Partition),
			}
		}
	}
	return VisitManifests(ctx, source, slices.SortedFunc(maps.Values(entries), compareEntries), visit)
}

// NewNotFoundError returns the error for a selection that no backup in source matches.
func (s Selection) NewNotFoundError(source location.Location) error {
	text := fmt.Sprintf("%s has no finished backup", source)
	if s.Partition != "" {
		text += fmt.Sprintf(" of partition %q", s.Partition)
	}
	if s.ID != "" {
		text += fmt.Sprintf(" with ID %q", s.ID)
	}
	if s.Version != nil {
		text += fmt.Sprintf(" at version %d", *s.Version)
	}
	return errors.New(text)
}

// FindBackup returns the newest backup that matches selection. It fails if the matches are of several partitions or
// clusters. It never falls back to an older backup because the newest is unreadable, unless that is damaged and
// selection names a version.
func FindBackup(ctx context.Context, source location.Location, selection Selection) (newest *Manifest, _ error) {
	var unreadable error
	var partitionKey string
	visit := func(entry Entry, manifest *Manifest, err error) error {
		switch partitionKey = cmp.Or(partitionKey, entry.PartitionKey); {
		case partitionKey != entry.PartitionKey:
			return fmt.Errorf("%s has backups of several partitions; select one with --partition", source)
		case err != nil:
			unreadable = err
		case newest != nil && newest.ClusterId != manifest.ClusterId:
			return fmt.Errorf("%s has backups of partition %q from the clusters %q and %q; select one with --backup",
				source, manifest.Partition, newest.ClusterId, manifest.ClusterId)
		case manifest.Id > newest.GetId():
			newest, unreadable = manifest, nil
		}
		return nil
	}
	err := VisitBackups(ctx, source, selection, visit)
	if err == nil && newest != nil && selection.ID == "" {
		err = visitUnlistedBackups(ctx, source, newest, func(entry Entry, manifest *Manifest, err error) error {
			if !selection.matchesVersion(manifest) {
				return nil
			}
			return visit(entry, manifest, err)
		})
	}
	switch {
	case err != nil:
		return nil, err
	case unreadable != nil && (newest == nil || selection.Version == nil || !errors.Is(unreadable, ErrDamaged)):
		return nil, unreadable
	case newest == nil:
		return nil, selection.NewNotFoundError(source)
	}
	return newest, nil
}
