package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A location can deny an object that it has: a proxy answers 404, or a file server has cached ENOENT. No single answer
// therefore proves that an object is absent.

const (
	maxReadAttemptCount = 4
	// readBackoff is multiplied by the number of repeated reads that have failed.
	readBackoff = 200 * time.Millisecond
)

// readObject is Location.ReadObject, but its error matches fs.ErrNotExist only if two reads and a listing between them lack
// the object. It calls newOutput for each attempt.
func readObject(ctx context.Context, source location.Location, name string, newOutput func() io.Writer) error {
	isListed := true
	for attempt := 0; ; attempt++ {
		err := source.ReadObject(ctx, name, newOutput())
		isNotFound := errors.Is(err, fs.ErrNotExist)
		if err == nil || errors.Is(err, ErrDamaged) || isNotFound && !isListed {
			return err
		} else if !isNotFound {
			return failedReadError{err}
		}
		if attempt == maxReadAttemptCount-1 {
			return fmt.Errorf("%w: %s lists %s, but answered %d reads with \"not found\"", errUnreadable, source, name, maxReadAttemptCount)
		}
		objects, err := source.ListObjects(ctx, path.Dir(name))
		if err != nil {
			return fmt.Errorf("%s did not find %s, and the listing that would confirm that failed: %w", source, name, hideNotExist(err))
		}
		if isListed = containsObject(objects, name); isListed {
			if err := notify.Sleep(ctx, time.Duration(attempt)*readBackoff); err != nil {
				return err
			}
		}
	}
}

// hideNotExist keeps the failure of a listing from matching fs.ErrNotExist.
func hideNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New(err.Error())
	}
	return err
}

func containsObject(objects []location.Object, name string) bool {
	return slices.ContainsFunc(objects, func(object location.Object) bool { return object.Name == name })
}

// listEntriesTwice returns the union of two listings of each of directories, ordered by directory and then by name. It can
// include an entry that has been deleted meanwhile.
func listEntriesTwice(ctx context.Context, source location.Location, partition string, directories ...string) ([]Entry, error) {
	listings := make([][]Entry, len(directories))
	for range 2 {
		for index, directory := range directories {
			entries, err := listEntries(ctx, source, directory, partition)
			if err != nil {
				return nil, err
			}
			// The later description of an entry comes first, and so remains.
			entries = append(entries, listings[index]...)
			slices.SortStableFunc(entries, compareEntries)
			listings[index] = slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name })
		}
	}
	return slices.Concat(listings...), nil
}

// classifyDamage returns ErrPruned instead of an ErrDamaged if manifest is gone too. Prune deletes that before the files.
func classifyDamage(ctx context.Context, source location.Location, manifest *Manifest, failure error) error {
	if !errors.Is(failure, ErrDamaged) {
		return failure
	}
	name := formatManifestName(finishedDirectory, manifest.Partition, manifest.Id)
	if err := readObject(ctx, source, name, func() io.Writer { return io.Discard }); errors.Is(err, fs.ErrNotExist) {
		return ErrPruned
	}
	return failure
}
