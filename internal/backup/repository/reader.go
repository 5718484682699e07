package repository

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	// maxChangeBytesPerChunk bounds what the changes add to a chunk. One record can exceed it.
	maxChangeBytesPerChunk = 16 << 20
	// maxVerifiedFileCount bounds the files that Verify has in memory.
	maxVerifiedFileCount = 8
)

// A recordVisitor's arguments are valid only during the call.
type recordVisitor = func(key, value []byte) error

// Reader presents a backup as the chunks of its final records: it merges the change batches into the chunks that they
// concern, and passes the others on. Each record is then sent and stored once. It is safe for concurrent use.
type Reader struct {
	source   location.Location
	manifest *Manifest
	// parts is in key order, and covers every key once.
	parts []part
	// sortedChanges is nil if the backup has no change batch.
	sortedChanges *os.File
}

// part is all or some of the range of the chunk base.
type part struct {
	keyRange *clusterpb.KeyRange
	base     *clusterpb.BackupFile
	// changeOffset and changeBytes are the section of sortedChanges with the keys of keyRange.
	changeOffset, changeBytes int64
}

// OpenReader checks that every file of manifest exists with its size, and sorts the change batches into an unlinked
// temporary file. manifest must be from ReadManifest or Finish. The caller must close the reader.
func OpenReader(ctx context.Context, source location.Location, manifest *Manifest) (*Reader, error) {
	sizes, err := listFileSizes(ctx, source, manifest.Partition)
	if err != nil {
		return nil, err
	}
	reader := &Reader{source: source, manifest: manifest}
	if err := sizes.checkFiles(ctx, source, manifest.Partition, manifest.Ranges...); err != nil {
		return nil, classifyDamage(ctx, source, manifest, err)
	}
	for _, backedUp := range manifest.Ranges {
		for _, file := range backedUp.Files {
			if file.ChunkRange != nil {
				reader.parts = append(reader.parts, part{keyRange: file.ChunkRange, base: file})
			}
		}
	}
	sortByStart(reader.parts, func(p part) *clusterpb.KeyRange { return p.keyRange })
	if _, changeBytes := SumFileBytes(manifest.Ranges...); changeBytes > 0 {
		if err := reader.sortChanges(ctx); err != nil {
			return nil, errors.Join(err, reader.Close())
		}
	}
	return reader, nil
}

// sortChanges sets sortedChanges, and divides the parts that have many.
func (r *Reader) sortChanges(ctx context.Context) error {
	changes, err := newChangeSorter(ctx)
	if err != nil {
		return err
	}
	defer changes.sorter.Close()
	for _, backedUp := range r.manifest.Ranges {
		var coverage keyrange.Set
		for _, file := range backedUp.Files {
			if file.ChunkRange != nil {
				coverage = keyrange.Add(coverage, file.ChunkRange)
				continue
			}
			content, err := r.readFile(ctx, file)
			if err == nil {
				err = changes.addBatch(formatFileName(r.manifest.Partition, file), content, coverage)
			}
			if content.Release(); err != nil {
				return err
			}
		}
	}
	r.sortedChanges, r.parts, err = changes.writeFile(ctx, r.parts)
	return err
}

// Close frees the temporary file. No other call may be in progress.
func (r *Reader) Close() error {
	if r.sortedChanges == nil {
		return nil
	}
	return r.sortedChanges.Close()
}

// readFile returns content that matches the file's checksum, or nil if there is no file.
func (r *Reader) readFile(ctx context.Context, file *clusterpb.BackupFile) (*move.Buffer, error) {
	if file.File == nil {
		return nil, nil
	}
	content, err := readFileIntoBuffer(ctx, r.source, r.manifest.Partition, file)
	return content, classifyDamage(ctx, r.source, r.manifest, err)
}

// listPartsFrom returns the parts from the one that has key.
func (r *Reader) listPartsFrom(key []byte) []part {
	return r.parts[sort.Search(len(r.parts), func(index int) bool { return bytes.Compare(r.parts[index].keyRange.Start, key) > 0 })-1:]
}

// SplitRange divides the start of keyRange into 1 to maxCount contiguous ranges, each of which ReadChunk returns whole.
func (r *Reader) SplitRange(keyRange *clusterpb.KeyRange, maxCount int) (ranges []*clusterpb.KeyRange) {
	for _, next := range r.listPartsFrom(keyRange.GetStart()) {
		shared := keyrange.Intersect(next.keyRange, keyRange)
		if len(ranges) == maxCount || keyrange.IsEmpty(shared) {
			break
		}
		ranges = append(ranges, shared)
	}
	return ranges
}

// ReadChunk returns the chunk that starts at keyRange.Start; it can end early. The buffer is nil if the chunk has no
// record; otherwise the caller must release it. The chunk's summary is not verified.
func (r *Reader) ReadChunk(ctx context.Context, keyRange *clusterpb.KeyRange) (*clusterpb.Chunk, *move.Buffer, error) {
	source := r.listPartsFrom(keyRange.GetStart())[0]
	source.keyRange = keyrange.Intersect(source.keyRange, keyRange)
	if source.changeBytes == 0 && keyrange.Contains(keyrange.Set{source.keyRange}, source.base.ChunkRange) {
		content, err := r.readFile(ctx, source.base)
		return &clusterpb.Chunk{Range: source.keyRange, File: source.base.File, Summary: proto.CloneOf(source.base.Summary)}, content, err
	}
	builder := partition.NewChunkBuilder()
	defer builder.Discard()
	if err := r.scanPart(ctx, source, builder.AddRecord); err != nil {
		return nil, nil, err
	}
	return builder.Finish(source.keyRange)
}

func (r *Reader) scanPart(ctx context.Context, source part, visit recordVisitor) error {
	content, err := r.readFile(ctx, source.base)
	if err != nil {
		return err
	}
	defer content.Release()
	bounds := keyrange.Set{source.keyRange}
	visitInBounds := func(key, value []byte) error {
		if !keyrange.ContainsKey(bounds, key) {
			return nil
		}
		return visit(key, value)
	}
	scanBase := func(visit recordVisitor) (visitError error) {
		if content == nil {
			return nil
		}
		err := partition.ScanExternalChunk(content, content.Size(), source.base.ChunkRange, func(key, value []byte) error {
			visitError = visit(key, value)
			return visitError
		})
		if err != nil && visitError == nil {
			return newDamageError("file %s: %w", formatFileName(r.manifest.Partition, source.base), err)
		}
		return visitError
	}
	if source.changeBytes > 0 {
		return mergeRecords(io.NewSectionReader(r.sortedChanges, source.changeOffset, source.changeBytes), scanBase, visitInBounds)
	}
	return scanBase(visitInBounds)
}

// Verify reads every file, and compares the digest of each range with its records. onProgress gets the logical bytes so
// far, in one goroutine at a time.
func (r *Reader) Verify(ctx context.Context, onProgress func(logicalBytes uint64)) error {
	var mutex sync.Mutex
	var logicalBytes uint64
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(min(runtime.GOMAXPROCS(0)+2, maxVerifiedFileCount))
	remainders := make([]*clusterpb.Summary, len(r.manifest.Ranges))
	for index, backedUp := range r.manifest.Ranges {
		remainders[index] = proto.CloneOf(backedUp.Summary)
		for _, source := range r.listPartsFrom(backedUp.Bounds.Start) {
			if !keyrange.Overlaps(keyrange.Set{backedUp.Bounds}, source.keyRange) {
				break
			}
			scans.Go(func() error {
				var hasher digest.Hasher
				summary := &clusterpb.Summary{}
				err := r.scanPart(ctx, source, func(key, value []byte) error {
					hasher.HashRecord(key, value).AddTo(summary)
					return nil
				})
				mutex.Lock()
				defer mutex.Unlock()
				remainders[index].Subtract(summary)
				logicalBytes += summary.LogicalBytes
				onProgress(logicalBytes)
				return err
			})
		}
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	index := slices.IndexFunc(remainders, func(remainder *clusterpb.Summary) bool { return !remainder.HasSameRecords(nil) })
	if index < 0 {
		return nil
	}
	expected := r.manifest.Ranges[index].Summary
	actual := proto.CloneOf(expected)
	actual.Subtract(remainders[index])
	return NewDigestError(actual, expected)
}

// NewDigestError returns the error for a backup whose records have the summary actual.
func NewDigestError(actual, expected *clusterpb.Summary) error {
	return newDamageError("its files have %d keys with digest %s, and its manifest has %d keys with digest %s",
		actual.KeyCount, actual.FormatDigest(), expected.KeyCount, expected.FormatDigest())
}
