package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/filestream"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// A running backup holds the changes for runningHold at least, and renews that every holdInterval.
	runningHold, holdInterval = 10 * time.Minute, time.Minute
	holdTimeout               = 15 * time.Second
	ownerPollInterval         = 500 * time.Millisecond
)

var (
	errOwnerChanged = errors.New("it has moved or been split during the backup")
	errChangesLost  = errors.New("the changes since the previous backup or checkpoint are no longer listed")
)

// rangeBackup copies one range from the group that serves it.
//
// Invariant: the files are one version of the range only if one BackupSource has served it from before the first export
// until after the last. Epochs and restore counts only rise, so two equal answers to HoldChanges show that.
type rangeBackup struct {
	*creation
	name   string
	group  *clusterpb.GroupAddress
	leader clustergrpc.BackupClient
	// backedUp is an element of creation.ranges, whose mutex guards it.
	backedUp *clusterpb.BackupRange
	// fail ends the copy with an error that another attempt of the failed call would repeat.
	fail context.CancelCauseFunc
	// storedFiles has the checksum of each file that is in the location.
	storedFiles sync.Map
	// limitedDownload admits one Backup.ReadFile at a time under a rate limit, which the node applies to each.
	limitedDownload *semaphore.Weighted
}

func (c *creation) newRangeBackup(described *bulkmoverpb.Partition) *rangeBackup {
	group := c.getGroupAddress(described.Group)
	return &rangeBackup{
		creation: c, name: described.Name, group: group, leader: clustergrpc.NewBackupClient(c.pool.NewGroupCaller(group.ListAddresses())),
		limitedDownload: semaphore.NewWeighted(1),
	}
}

// holdChanges returns errOwnerChanged if the group does not serve the range.
func (b *rangeBackup) holdChanges(ctx context.Context, position *clusterpb.LogPosition) (*clusterpb.HoldChangesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	response, err := b.leader.HoldChanges(ctx, &clusterpb.HoldChangesRequest{
		Partition: b.name, HoldMs: uint64(max(b.options.KeepChanges, runningHold).Milliseconds()), Position: position,
	})
	switch bulkmoverpb.GetRefusal(err).GetReason() {
	case bulkmoverpb.Refusal_REASON_MOVED:
		return nil, errOwnerChanged
	case bulkmoverpb.Refusal_REASON_NOT_FOUND:
		// Only the control group can tell that the partition is dropped, so the refusal must not reach the caller.
		return nil, fmt.Errorf("%w: group %d does not have range %q", errOwnerChanged, b.group.Id, b.name)
	}
	return response, err
}

// confirmSource renews the hold, and returns errOwnerChanged unless the files' source still serves the range.
func (b *rangeBackup) confirmSource(ctx context.Context) error {
	b.mutex.Lock()
	position := b.backedUp.Position
	b.mutex.Unlock()
	response, err := b.holdChanges(ctx, position)
	if err == nil && (!proto.Equal(response.Source, b.backedUp.Source) || response.IsPositionForeign) {
		return errOwnerChanged
	}
	return err
}

// runConfirmations fails the copy soon after its source has changed.
func (b *rangeBackup) runConfirmations(ctx context.Context, isOwnerInDoubt *atomic.Bool) {
	for confirmedAt := time.Now(); notify.Sleep(ctx, ownerPollInterval) == nil; {
		if isOwnerInDoubt.Load() || time.Since(confirmedAt) >= holdInterval {
			if err := b.confirmSource(ctx); errors.Is(err, errOwnerChanged) {
				b.fail(err)
			} else if err == nil {
				confirmedAt = time.Now()
			}
		}
	}
}

// copyFiles brings backedUp to a version at or after minIndex, and returns the summary of that.
func (b *rangeBackup) copyFiles(ctx context.Context, minIndex uint64) (*clusterpb.Summary, error) {
	var confirmations sync.WaitGroup
	var isOwnerInDoubt atomic.Bool
	defer confirmations.Wait()
	ctx, b.fail = context.WithCancelCause(ctx)
	defer b.fail(nil)
	confirmations.Go(func() { b.runConfirmations(ctx, &isOwnerInDoubt) })
	b.copyingRangeCount.Add(1)
	defer b.copyingRangeCount.Add(-1)

	calls := transfer.NewCalls(time.Now())
	copying := newRangeCopy(calls, b.name, b.backedUp, repository.GetCoverage(b.backedUp))
	copying.members, copying.minIndex = b.group.ListAddresses(), minIndex
	copying.session.MaxBytesPerSecond = b.options.MaxBytesPerSecond
	var convergence convergenceCheck
	copying.onAccept = func(item *transfer.Item) {
		if b.recordItem(item, copying.state.Move); item.IsChunk() || !copying.isCovered() {
			return
		}
		chunkBytes, _ := repository.SumFileBytes(b.backedUp)
		if convergence.recordBatch(copying.state.Move, item.Transfer.Changes.File.GetSize(), max(chunkBytes, minDivergingBytes)) {
			b.fail(errOutrun)
		}
	}
	var stalls stallDetector
	_ = transfer.Run(ctx, calls, b.executeCall, func() bool {
		isDone := copying.step(max(maxBufferedChunks/int(b.copyingRangeCount.Load()), minBufferedChunks), b.options.MaxChunkBytes)
		isOwnerInDoubt.Store(copying.isOwnerInDoubt)
		if err := stalls.checkProgress(calls.Now, b.receivedBytes.Load()+copying.state.Move.ChangesThrough, copying.describeWait()); err != nil {
			b.fail(errors.Join(err, copying.session.LastError))
		}
		b.reportProgress(copying.session.GetArrivedBytes(receiverAddress, copying.state.Coverage), copying.describeWait())
		return isDone
	})
	if copying.hasLostChanges {
		return nil, errChangesLost
	}
	return copying.state.Move.ExporterSummary, context.Cause(ctx)
}

// recordItem adds an accepted item, after which the files are at checkpoint, to backedUp.
func (b *rangeBackup) recordItem(item *transfer.Item, checkpoint *clusterpb.Checkpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.backedUp.Checkpoint = checkpoint
	if state := item.ExporterState; state.AppliedIndex >= b.backedUp.Position.GetIndex() {
		// The history names the latest term, which can have begun after the store's latest command.
		b.backedUp.Position = &clusterpb.LogPosition{
			Index: max(state.History.GetIndex(), storemachine.GetDataIndex(state)), Term: state.History.GetTerm(),
		}
	}
	if item.IsChunk() {
		chunk := item.Transfer.Chunks[0]
		b.backedUp.Files = append(b.backedUp.Files, b.run.DescribeFile(chunk.File, chunk.Range, chunk.Summary))
		b.chunkBytes += chunk.Summary.GetLogicalBytes()
	} else if file := item.Transfer.Changes.File; file != nil {
		b.backedUp.Files = append(b.backedUp.Files, b.run.DescribeFile(file, nil, nil))
	}
}

// executeCall is the transfer.Executor of a rangeCopy.
func (b *rangeBackup) executeCall(ctx context.Context, call transfer.Call) (proto.Message, error) {
	switch request := call.Request.(type) {
	case *clusterpb.LimitStagingRateRequest:
		return &bulkmoverpb.Empty{}, nil // The limit never changes.
	case *clusterpb.StageFileRequest:
		if _, isStored := b.storedFiles.Load(request.File.FormatChecksum()); isStored {
			return &bulkmoverpb.Empty{}, nil
		}
		content := &move.Buffer{}
		defer content.Release()
		if err := b.downloadFile(ctx, request, content, call.ReportProgress); err != nil {
			return nil, err
		}
		return &bulkmoverpb.Empty{}, b.storeFile(ctx, request.File, content)
	}
	response, err := b.callPeer(ctx, call)
	exported, _ := response.(*clusterpb.ExportResponse)
	if file := exported.GetTransfer().GetChanges().GetFile(); err == nil && file != nil && !file.NeedsStaging() {
		err = b.storeFile(ctx, file, bytes.NewReader(file.InlineData))
	}
	return response, err
}

func (b *rangeBackup) storeFile(ctx context.Context, file *clusterpb.File, content io.ReaderAt) error {
	err := b.run.PutFile(ctx, file, content)
	if err == nil {
		b.storedFiles.Store(file.FormatChecksum(), true)
	} else if ctx.Err() == nil {
		b.fail(err)
	}
	return err
}

func (b *rangeBackup) downloadFile(ctx context.Context, request *clusterpb.StageFileRequest, content *move.Buffer, reportProgress func(uint64)) error {
	node, err := b.getFileClient(request.Holder.Decode())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if b.needsVersion5Streams() {
		return b.readVersion5Stream(ctx, node, request, content, reportProgress)
	}
	stream, err := node.DownloadFile(ctx)
	if err != nil {
		return err
	}
	return b.bulk.ReceiveExternalFile(ctx, filestream.NewConnection(stream, cancel), request, content, func(byteCount uint64) {
		b.receivedBytes.Add(byteCount)
		reportProgress(uint64(content.Size()))
	})
}
