package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// Entry is a manifest in a location that has not been read.
type Entry struct {
	location.Object
	ID string
	// PartitionKey is equal for the entries of one partition name.
	PartitionKey string
}

// ListBackups returns the finished backups of partition, or of all if that is empty. Those of each are oldest first.
func ListBackups(ctx context.Context, target location.Location, partition string) ([]Entry, error) {
	return listEntriesTwice(ctx, target, partition, finishedDirectory)
}

// HasPartialBackup reports whether target has a checkpoint or a file of partition, which an interrupted backup or copy leaves.
func HasPartialBackup(ctx context.Context, target location.Location, partition string) (bool, error) {
	checkpoints, err := listEntries(ctx, target, unfinishedDirectory, partition)
	if err != nil || len(checkpoints) > 0 {
		return err == nil, err
	}
	sizes, err := listFileSizes(ctx, target, partition)
	return len(sizes) > 0, err
}

func compareEntries(a, b Entry) int { return strings.Compare(a.Name, b.Name) }

func listEntries(ctx context.Context, target location.Location, directory, partition string) (entries []Entry, _ error) {
	if partition != "" {
		directory += "/" + formatPartitionKey(partition)
	}
	objects, err := target.ListObjects(ctx, directory)
	for _, object := range objects {
		if id, isManifest := strings.CutSuffix(path.Base(object.Name), manifestSuffix); isManifest && idPattern.MatchString(id) {
			entries = append(entries, Entry{Object: object, ID: id, PartitionKey: path.Base(path.Dir(object.Name))})
		}
	}
	return entries, err
}

// ReadManifest returns an error that matches fs.ErrNotExist if the backup has been deleted since it was listed.
func ReadManifest(ctx context.Context, target location.Location, entry Entry) (*Manifest, error) {
	var encoded bytes.Buffer
	if err := readObject(ctx, target, entry.Name, func() io.Writer {
		encoded.Reset()
		return &limitedWriter{&encoded, maxManifestBytes}
	}); err != nil {
		return nil, err
	}
	directory, _, _ := strings.Cut(entry.Name, "/")
	manifest, err := decodeManifest(encoded.Bytes(), directory == finishedDirectory)
	if err == nil && formatManifestName(directory, manifest.Partition, manifest.Id) != entry.Name {
		err = newDamageError("the manifest is that of backup %s of partition %q", manifest.Id, manifest.Partition)
	}
	if err != nil {
		return nil, fmt.Errorf("%s/%s: %w", target, entry.Name, err)
	}
	return manifest, nil
}

// VisitManifests calls visit with the result of ReadManifest for each of entries that still exists, until visit fails.
func VisitManifests(ctx context.Context, target location.Location, entries []Entry, visit func(Entry, *Manifest, error) error) error {
	for _, entry := range entries {
		manifest, err := ReadManifest(ctx, target, entry)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := visit(entry, manifest, err); err != nil {
			return err
		}
	}
	return nil
}

// limitedWriter keeps an object that is larger than its description out of memory.
type limitedWriter struct {
	output         io.Writer
	remainingBytes int64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= int64(len(data)); w.remainingBytes < 0 {
		return 0, newDamageError("the object is larger than expected")
	}
	return w.output.Write(data)
}

func sortByStart[Element any](elements []Element, getRange func(Element) *clusterpb.KeyRange) {
	slices.SortFunc(elements, func(a, b Element) int { return bytes.Compare(getRange(a).Start, getRange(b).Start) })
}
