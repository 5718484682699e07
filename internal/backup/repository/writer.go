package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// Run writes one backup. PutFile is safe for concurrent use, also beside the other methods.
type Run struct {
	target       location.Location
	header       *Manifest
	checker      *fileChecker
	writtenBytes atomic.Uint64
	// hasCheckpoint is true once the run has stored one. savedAt is when it last began to.
	hasCheckpoint bool
	savedAt       time.Time
	// wasIdle is true if minIdleDuration can have passed between two of its checkpoints.
	wasIdle bool
	// fullStart is nil unless the run is a full backup that has resumed a checkpoint.
	fullStart *fullBackupStart
}

// NewRun returns a run that has written nothing. It must call SaveCheckpoint before its first PutFile, and then at least
// every MaxCheckpointInterval. clusterID is empty unless the records are read from a cluster.
func NewRun(target location.Location, partition, clusterID string) *Run {
	now := time.Now()
	return &Run{
		target: target, checker: &fileChecker{source: target, partition: partition},
		header: &Manifest{Id: newID(now), Partition: partition, ClusterId: clusterID, StartedUnixMs: now.UnixMilli()},
	}
}

// GetWrittenBytes returns the size of all objects that the run has written.
func (r *Run) GetWrittenBytes() uint64 { return r.writtenBytes.Load() }

// DescribeFile returns the entry of a chunk with chunkRange and summary or, if they are nil, of a change batch.
func (r *Run) DescribeFile(file *clusterpb.File, chunkRange *clusterpb.KeyRange, summary *clusterpb.Summary) *clusterpb.BackupFile {
	described := &clusterpb.BackupFile{ChunkRange: chunkRange, Summary: summary}
	if file != nil {
		described.File = &clusterpb.File{ChecksumHigh: file.ChecksumHigh, ChecksumLow: file.ChecksumLow, Size: file.Size}
		described.RunId = r.header.Id
	}
	return described
}

// PutFile stores content, which must match file.
func (r *Run) PutFile(ctx context.Context, file *clusterpb.File, content io.ReaderAt) error {
	if file.Size > MaxFileBytes {
		return fmt.Errorf("a file has %d bytes; the limit is %d", file.Size, MaxFileBytes)
	}
	name := formatFileName(r.header.Partition, r.DescribeFile(file, nil, nil))
	err := r.putObject(ctx, name, content, int64(file.Size))
	if err == nil {
		r.checker.results.Store(name, nil)
	}
	return err
}

func (r *Run) putObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	err := r.target.PutObject(ctx, name, content, sizeBytes)
	if err == nil {
		r.writtenBytes.Add(uint64(sizeBytes))
	}
	return err
}

func (r *Run) putManifest(
	ctx context.Context, directory string, atomicPrefix *messagepb.AtomicPrefix, ranges []*clusterpb.BackupRange,
) (*Manifest, error) {
	manifest := proto.CloneOf(r.header)
	manifest.AtomicPrefix, manifest.Ranges = atomicPrefix, slices.Clone(ranges)
	sortByStart(manifest.Ranges, (*clusterpb.BackupRange).GetBounds)
	if err := checkManifest(manifest, directory == finishedDirectory); err != nil {
		return nil, fmt.Errorf("the backup of partition %q is invalid: %w", manifest.Partition, err)
	}
	encoded, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	return manifest, r.putObject(ctx, formatManifestName(directory, manifest.Partition, manifest.Id), bytes.NewReader(encoded), int64(len(encoded)))
}

// SaveCheckpoint stores what another run needs to continue ranges, and protects their files from Prune.
func (r *Run) SaveCheckpoint(ctx context.Context, ranges []*clusterpb.BackupRange) error {
	startedAt := time.Now()
	if _, err := r.putManifest(ctx, unfinishedDirectory, nil, ranges); err != nil {
		return err
	}
	return r.renewProtection(startedAt)
}

// renewProtection takes the start of a write of a manifest that has succeeded. It fails if Prune can have found the
// previous one expired.
func (r *Run) renewProtection(startedAt time.Time) error {
	// The wall clock also advances while the machine is suspended.
	age := time.Since(r.savedAt.Round(0))
	if r.wasIdle = r.wasIdle || r.hasCheckpoint && age >= minIdleDuration; r.hasCheckpoint && age > checkpointLifetime/2 {
		return fmt.Errorf("the backup was suspended for %s; repeat it to resume", age.Round(time.Second))
	}
	r.hasCheckpoint, r.savedAt = true, startedAt
	return nil
}

// Finish makes the backup visible. ranges must be complete, and cover every key. It fails unless the files of earlier runs
// are intact.
func (r *Run) Finish(ctx context.Context, atomicPrefix *messagepb.AtomicPrefix, ranges []*clusterpb.BackupRange) (*Manifest, error) {
	err := r.checker.checkRanges(ctx, ranges...)
	if err == nil && r.fullStart != nil {
		ranges, err = r.rewriteSharedFiles(ctx, ranges)
	}
	if err != nil {
		return nil, err
	}
	sizes, err := listFileSizes(ctx, r.target, r.header.Partition)
	if err == nil {
		err = errors.Join(sizes.checkFiles(ctx, r.target, r.header.Partition, ranges...), r.renewProtection(r.savedAt))
	}
	if err == nil {
		err = r.checkNotSuperseded(ctx)
	}
	if err != nil {
		return nil, err
	}
	manifest, err := r.putManifest(ctx, finishedDirectory, atomicPrefix, ranges)
	if err != nil {
		return nil, err
	}
	// Prune removes a checkpoint that remains.
	_ = r.target.DeleteObject(ctx, formatManifestName(unfinishedDirectory, manifest.Partition, manifest.Id))
	return manifest, nil
}

// Writer makes a backup of finished chunks, as from a bulk load. It is safe for concurrent use.
type Writer struct {
	run *Run
	// mutex guards files and the checkpoints of run.
	mutex sync.Mutex
	files []*clusterpb.BackupFile
}

// NewWriter returns a writer without chunks. Nothing is visible in target before Finish.
func NewWriter(target location.Location, partition string) *Writer {
	return &Writer{run: NewRun(target, partition, "")}
}

// AddChunk stores a chunk of partition.ChunkBuilder, and does not retain content. The chunks may come in any order. Their
// ranges must be disjoint, and need not be adjacent.
func (w *Writer) AddChunk(ctx context.Context, chunk *clusterpb.Chunk, content io.ReaderAt) error {
	if chunk.File == nil {
		return nil
	}
	if err := w.renewCheckpoint(ctx); err != nil {
		return err
	}
	if err := w.run.PutFile(ctx, chunk.File, content); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.files = append(w.files, w.run.DescribeFile(chunk.File, proto.CloneOf(chunk.Range), proto.CloneOf(chunk.Summary)))
	return nil
}

// renewCheckpoint needs to list no file, because a checkpoint protects all that its run has written. Finish finds those
// that were pruned during a long wait for input.
func (w *Writer) renewCheckpoint(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.run.savedAt) < MaxCheckpointInterval {
		return nil
	}
	if w.run.savedAt.IsZero() {
		if err := w.run.orderAfterEarlierRuns(ctx); err != nil {
			return err
		}
	}
	w.run.hasCheckpoint = false
	return w.run.SaveCheckpoint(ctx, nil)
}

// Finish writes the manifest. The keys outside the chunks have no record. atomicPrefix may be nil.
func (w *Writer) Finish(ctx context.Context, atomicPrefix *messagepb.AtomicPrefix) (*Manifest, error) {
	if err := w.renewCheckpoint(ctx); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	whole := &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}, Summary: &clusterpb.Summary{}, Files: slices.Clone(w.files)}
	sortByStart(whole.Files, (*clusterpb.BackupFile).GetChunkRange)
	// Each chunk extends to the next one, so that a gap costs no command in a restore.
	for index, file := range whole.Files {
		whole.Summary.Add(file.Summary)
		extended := &clusterpb.KeyRange{}
		if index > 0 {
			extended.Start = file.ChunkRange.Start
		}
		if index+1 < len(whole.Files) {
			next := whole.Files[index+1].ChunkRange
			if extended.End = next.Start; keyrange.Overlaps(keyrange.Set{file.ChunkRange}, next) {
				return nil, fmt.Errorf("two chunks of partition %q have the key %.64q in their ranges", w.run.header.Partition, next.Start)
			}
		}
		whole.Files[index] = w.run.DescribeFile(file.File, extended, file.Summary)
	}
	if len(whole.Files) == 0 {
		whole.Files = append(whole.Files, w.run.DescribeFile(nil, whole.Bounds, nil))
	}
	return w.run.Finish(ctx, atomicPrefix, []*clusterpb.BackupRange{whole})
}
