package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/filestream"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	renewalInterval  = time.Second
	maxPlannedRanges = 256
	// DefaultResumeTimeout is the default of RestoreOptions.ResumeTimeout.
	DefaultResumeTimeout = 10 * time.Minute
	// MinResumeTimeout covers a few renewals, and MaxResumeTimeout is the control group's limit.
	MinResumeTimeout, MaxResumeTimeout = 3 * renewalInterval, 7 * 24 * time.Hour
)

// RestoreOptions names the partition that a restore creates.
type RestoreOptions struct {
	Name string
	// Group is the owner; 0 lets the control group choose one.
	Group uint64
	// MaxBytesPerSecond limits the keys and values that each replica receives; 0 is no limit.
	MaxBytesPerSecond uint64
	// ResumeTimeout is how long the cluster keeps the copy of an interrupted restore; 0 selects DefaultResumeTimeout.
	ResumeTimeout time.Duration
	// OnProgress, unless it is nil, is called often, by one goroutine.
	OnProgress func(Progress)
}

func (o RestoreOptions) getTimeoutMs() uint64 {
	return uint64(cmp.Or(o.ResumeTimeout, DefaultResumeTimeout).Milliseconds())
}

// InterruptedError is the error of a restore or a backup whose work so far is kept. Repeating the call resumes it.
type InterruptedError struct{ Cause error }

func (e *InterruptedError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause.
func (e *InterruptedError) Unwrap() error { return e.Cause }

// restore is one run of Cluster.Restore.
type restore struct {
	*Cluster
	options RestoreOptions
	reader  *repository.Reader
	// latest is the control group's latest answer.
	latest atomic.Pointer[bulkmoverpb.Restore]
	// fail ends the copy with an error that another attempt of the failed call would repeat.
	fail context.CancelCauseFunc
}

// rejectedError is the error of a restore that cannot be resumed.
type rejectedError struct{ error }

func (e rejectedError) Unwrap() error { return e.error }

// Restore creates a partition with the records of manifest, and returns its creation ID and group once it serves. The
// partition does not exist before. It continues an interrupted restore of the same records.
func (c *Cluster) Restore(
	ctx context.Context, source location.Location, manifest *repository.Manifest, options RestoreOptions,
) (*bulkmoverpb.Restore, error) {
	if err := options.CheckClusterVersion(c.status.Load().ClusterVersion); err != nil {
		return nil, err
	}
	summary := repository.GetSummary(manifest)
	chunkBytes, changeBytes := repository.SumFileBytes(manifest.Ranges...)
	begun, err := c.admin.BeginRestore(ctx, &bulkmoverpb.BeginRestoreRequest{
		Name: options.Name, Group: options.Group, ChoosesGroup: options.Group == 0, TimeoutMs: options.getTimeoutMs(),
		Content: &bulkmoverpb.RestoreContent{
			Version: summary.Version, KeyCount: summary.KeyCount, LogicalBytes: summary.LogicalBytes, Digest: summary.FormatDigest(),
			StoredBytes: chunkBytes + changeBytes, AtomicPrefix: manifest.AtomicPrefix,
		},
	})
	if err != nil {
		return nil, err
	}
	begun.Group = cmp.Or(begun.Group, options.Group) // The release of cluster version 5 omits it.
	running := &restore{Cluster: c, options: options}
	running.latest.Store(begun)
	if err = running.copyChunks(ctx, source, manifest); err == nil {
		err = running.commit(ctx)
	}
	switch {
	case err == nil:
		return begun, nil
	case errors.Is(err, repository.ErrDamaged) || errors.Is(err, repository.ErrPruned) || errors.As(err, &rejectedError{}):
		_ = running.sendUpdate(ctx, bulkmoverpb.UpdateRestoreRequest_ACTION_ABORT) // If it fails, the restore expires.
		return nil, err
	}
	return nil, &InterruptedError{err}
}

func (r *restore) sendUpdate(ctx context.Context, action bulkmoverpb.UpdateRestoreRequest_Action) error {
	updated, err := r.admin.UpdateRestore(ctx, &bulkmoverpb.UpdateRestoreRequest{
		Name: r.options.Name, Id: r.latest.Load().Id, Action: action, TimeoutMs: r.options.getTimeoutMs(),
	})
	if err == nil {
		updated.Group = r.latest.Load().Group // As in the response of BeginRestore, it can be missing.
		r.latest.Store(updated)
	} else if refusal := bulkmoverpb.GetRefusal(err); refusal != nil && !refusal.IsRetryable() {
		return rejectedError{err}
	}
	return err
}

// commit outlasts an election in either group, so that the work of hours does not end with an unknown outcome.
func (r *restore) commit(ctx context.Context) error {
	for deadline := time.Now().Add(stallTimeout); ; {
		err := r.sendUpdate(ctx, bulkmoverpb.UpdateRestoreRequest_ACTION_COMMIT)
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			return fmt.Errorf("%w: %w", repository.ErrDamaged, err)
		}
		if err == nil || errors.As(err, &rejectedError{}) || time.Now().After(deadline) || notify.Sleep(ctx, renewalInterval) != nil {
			return err
		}
	}
}

// runRenewals keeps the restore alive. The copy needs no control group, and continues while that is unavailable.
func (r *restore) runRenewals(ctx context.Context) {
	for {
		if err := r.sendUpdate(ctx, bulkmoverpb.UpdateRestoreRequest_ACTION_RENEW); errors.As(err, &rejectedError{}) {
			r.fail(err)
		}
		if notify.Sleep(ctx, renewalInterval) != nil {
			return
		}
	}
}

// copyChunks returns nil once a majority of the group has every key range.
func (r *restore) copyChunks(ctx context.Context, source location.Location, manifest *repository.Manifest) error {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	renewals.Go(func() { r.runRenewals(ctx) })
	// The sort of the backup's changes can outlast the resume timeout, so it needs the renewals too.
	var err error
	if r.reader, err = repository.OpenReader(ctx, source, manifest); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer r.reader.Close()
	totalBytes := repository.GetSummary(manifest).LogicalBytes
	calls := transfer.NewCalls(time.Now())
	spec := &clusterpb.MoveSpec{
		Id: r.latest.Load().Id, Partition: r.options.Name, Destination: &clusterpb.GroupAddress{Id: r.latest.Load().Group},
		Options: &bulkmoverpb.MoveOptions{MaxRate: r.options.MaxBytesPerSecond},
	}
	restorer := mover.NewRestorer(calls, spec)
	var stalls stallDetector
	_ = transfer.Run(ctx, calls, r.executeCall, func() bool {
		spec.Destination.Nodes = r.latest.Load().Nodes
		isDone, err := restorer.Step(totalBytes)
		progress := restorer.GetProgress()
		if err != nil {
			r.fail(rejectedError{err})
		} else if err := stalls.checkProgress(calls.Now, progress.CopiedBytes, progress.LimitedBy); err != nil {
			r.fail(errors.Join(err, restorer.GetLastError()))
		} else if r.options.OnProgress != nil {
			r.options.OnProgress(Progress{min(progress.CopiedBytes, totalBytes), totalBytes, progress.LimitedBy})
		}
		return isDone
	})
	return context.Cause(ctx)
}

// executeCall is the transfer.Executor of a mover.Restorer.
func (r *restore) executeCall(ctx context.Context, call transfer.Call) (proto.Message, error) {
	switch request := call.Request.(type) {
	case *clusterpb.SplitRangeRequest:
		return &clusterpb.SplitRangeResponse{Ranges: r.reader.SplitRange(request.Range, maxPlannedRanges)}, nil
	case *clusterpb.ExportRequest:
		chunk, content, err := r.reader.ReadChunk(ctx, request.GetRange())
		if err != nil {
			if ctx.Err() == nil {
				r.fail(err)
			}
			return nil, err
		}
		defer content.Release()
		if content == nil {
			chunk.Summary = &clusterpb.Summary{}
		} else if chunk, err = r.uploadChunk(ctx, call, chunk, content); err != nil {
			if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
				r.fail(fmt.Errorf("%w: %s", repository.ErrDamaged, status.Convert(err).Message()))
			}
			return nil, err
		}
		return &clusterpb.ExportResponse{Transfer: &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}, State: &clusterpb.StoreState{}}, nil
	}
	return r.callPeer(ctx, call)
}

// uploadChunk returns chunk with the summary that the node at call.Address has computed.
func (r *restore) uploadChunk(ctx context.Context, call transfer.Call, chunk *clusterpb.Chunk, content *move.Buffer) (*clusterpb.Chunk, error) {
	node, err := r.getFileClient(call.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	header := &clusterpb.FileBlock{StoreId: r.latest.Load().Id, Chunk: chunk}
	if r.needsVersion5Streams() {
		return writeVersion5Stream(ctx, node, call, header, content)
	}
	stream, err := node.UploadFile(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(header) // The next Recv returns the cause of a failure.
	err = r.bulk.SendExternalFile(ctx, filestream.NewConnection(stream, cancel), func(*clusterpb.File) (io.ReadCloser, bool) {
		return io.NopCloser(&progressReader{content: content, onProgress: call.ReportProgress}), true
	})
	if err != nil {
		return nil, err
	}
	response, err := stream.Recv()
	if err == nil && response.Chunk.GetSummary() == nil {
		err = errors.New("the response to an upload has no summary")
	}
	return response.GetChunk(), err
}

// progressReader reports its offset after each read.
type progressReader struct {
	content    io.ReaderAt
	offset     int64
	onProgress func(uint64)
}

func (r *progressReader) Read(output []byte) (int, error) {
	byteCount, err := r.content.ReadAt(output, r.offset)
	r.offset += int64(byteCount)
	r.onProgress(uint64(r.offset))
	return byteCount, err
}
