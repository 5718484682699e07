package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	maxFileBlockBytes = 256 << 10
	maxChangeHold     = 366 * 24 * time.Hour
	// silentCallerTimeout frees the memory of a file whose caller has stopped.
	silentCallerTimeout = 30 * time.Second
)

// backupServer lets a command take one end of a transfer. It has the methods of peerServer that a transfer needs.
type backupServer struct {
	grpcpeer.Server
	*node
	unimplementedBackupMethods
}

// unimplementedBackupMethods is deeper in backupServer than the methods of grpcpeer.Server, which therefore take precedence.
type unimplementedBackupMethods struct {
	embeddedBackupMethods
}

type embeddedBackupMethods struct {
	clustergrpc.UnimplementedBackupServer
}

func (s backupServer) HoldChanges(ctx context.Context, request *clusterpb.HoldChangesRequest) (*clusterpb.HoldChangesResponse, error) {
	if err := s.replica.CheckClusterVersion(ctx, clusterpb.ClusterVersion5, "backing up a partition"); err != nil {
		return nil, err
	}
	if request.HoldMs > uint64(maxChangeHold.Milliseconds()) {
		return nil, bulkmoverpb.NewInvalid("hold_ms is %d; the limit is %d", request.HoldMs, maxChangeHold.Milliseconds())
	}
	hold := &clusterpb.HoldChanges{Partition: request.Partition, UntilUnixMs: time.Now().UnixMilli() + int64(request.HoldMs)}
	_, err := s.replica.Propose(ctx, &clusterpb.Command{Kind: &clusterpb.Command_HoldChanges{HoldChanges: hold}})
	if err == nil {
		err = s.replica.CheckNoForcedRecovery()
	}
	if err != nil {
		return nil, err
	}
	source := &clusterpb.BackupSource{Group: s.config.Group, Incarnation: s.replica.DescribeGroup().Incarnation}
	response := &clusterpb.HoldChangesResponse{Source: source}
	s.replica.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		var owned catalog.Ownership
		owned, err = current.ResolveRead(request.Partition)
		source.RestoreCount, source.StoreId, source.Epoch = current.GetRestoreCount(), owned.StoreID, owned.Epoch
		response.LastIndex, response.Bounds, response.AtomicPrefix = owned.LastIndex, owned.Bounds, owned.AtomicPrefix
		// The leader has applied every entry that a replica can have exported.
		class := current.ClassifyPosition(request.Position.GetIndex(), request.Position.GetTerm(), appliedIndex)
		response.IsPositionForeign = class == catalog.PositionForeign || class == catalog.PositionPending
	})
	return response, err
}

// Propose refuses every command that could change a partition that exists.
func (s backupServer) Propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	ingest := command.GetIngest()
	if ingest == nil || ingest.PrepareAttempt != 0 || ingest.Transfer.GetChanges() != nil {
		return nil, bulkmoverpb.NewInvalid("the command is not an Ingest of chunks")
	}
	if err := s.replica.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	var record *clusterpb.PartitionRecord
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { record = current.GetPartition(ingest.Partition) })
	if !catalog.IsRestoring(record) || record.Incoming.Id != ingest.MoveId {
		return nil, bulkmoverpb.NewInvalid("operation %d is not restoring partition %q in group %d", ingest.MoveId, ingest.Partition, s.config.Group)
	}
	return s.Server.Propose(ctx, command)
}

// runWhileCallerAdvances returns the result of transfer, or an error once that has not called onProgress for
// silentCallerTimeout. The end of the handler then ends the stream, and with it transfer.
func runWhileCallerAdvances(transfer func(onProgress func()) error) error {
	timer, result := time.NewTimer(silentCallerTimeout), make(chan error, 1)
	defer timer.Stop()
	go func() { result <- transfer(func() { timer.Reset(silentCallerTimeout) }) }()
	select {
	case err := <-result:
		return bulkmoverpb.ConvertToStatus(err)
	case <-timer.C:
		return bulkmoverpb.NewUnavailable("the transfer of a file has not advanced for %s", silentCallerTimeout)
	}
}

func (s backupServer) ReadFile(request *clusterpb.ReadFileRequest, stream clustergrpc.Backup_ReadFileServer) error {
	file, isHeld := s.bulk.OpenFile(request.File)
	if !isHeld {
		return bulkmoverpb.NewUnavailable("node %d does not hold file %s", s.config.ID, request.File.FormatChecksum())
	}
	return runWhileCallerAdvances(func(onProgress func()) error {
		defer file.Close()
		pacer, block := s.budget.NewSendPacer(request), make([]byte, maxFileBlockBytes)
		limiter := pacing.NewLimiter()
		limiter.SetRate(request.MaxBytesPerSecond)
		limit := limiter.NewPacer(request)
		for remainingBytes := request.File.Size; remainingBytes > 0; onProgress() {
			data := block[:pacing.SelectWriteBytes(pacer, maxFileBlockBytes)]
			data = data[:min(uint64(len(data)), remainingBytes, cmp.Or(request.MaxBytesPerSecond, remainingBytes))]
			if _, err := io.ReadFull(file, data); err != nil {
				return err
			}
			if err := cmp.Or(limit.Wait(stream.Context(), len(data)), pacer.Wait(stream.Context(), len(data))); err != nil {
				return err
			}
			if err := stream.Send(&clusterpb.FileBlock{Data: data}); err != nil {
				return err
			}
			remainingBytes -= uint64(len(data))
		}
		return nil
	})
}

func (s backupServer) UploadChunk(stream clustergrpc.Backup_UploadChunkServer) error {
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	chunk, work := header.Chunk, &clusterpb.ExportRequest{StoreId: header.StoreId}
	if size := chunk.GetFile().GetSize(); size == 0 || size > repository.MaxFileBytes || chunk.Range == nil || keyrange.IsEmpty(chunk.Range) {
		return bulkmoverpb.NewInvalid("an upload needs a key range, and a file of 1 to %d bytes", repository.MaxFileBytes)
	}
	ctx := stream.Context()
	err = s.bulk.HoldUpload(ctx, chunk.File, func(content *move.Buffer) (err error) {
		if err := receiveFile(stream, chunk.File, s.budget.NewReceivePacer(work), content); err != nil {
			return err
		}
		chunk.Summary, err = partition.ComputeChunkSummary(ctx, content, chunk.Range, s.budget.NewReadPacer(work))
		if err != nil && ctx.Err() == nil {
			return bulkmoverpb.NewInvalid("file %s: %v", chunk.File.FormatChecksum(), err)
		}
		return err
	})
	if err != nil {
		return bulkmoverpb.ConvertToStatus(err)
	}
	return stream.SendAndClose(chunk)
}

func receiveFile(stream clustergrpc.Backup_UploadChunkServer, file *clusterpb.File, pacer pacing.Pacer, content *move.Buffer) error {
	for uint64(content.Size()) < file.Size {
		var block *clusterpb.FileBlock
		if err := runWhileCallerAdvances(func(func()) (err error) {
			block, err = stream.Recv()
			return err
		}); err != nil {
			return err
		}
		if _, err := content.Write(block.Data); err != nil {
			return err
		}
		if err := pacer.Wait(stream.Context(), len(block.Data)); err != nil {
			return err
		}
	}
	if received := content.DescribeFile(); received.Size != file.Size || received.FormatChecksum() != file.FormatChecksum() {
		return errors.New("the uploaded file does not match its checksum")
	}
	return nil
}
