package node

import (
	"context"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/filestream"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const maxChangeHold = 366 * 24 * time.Hour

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

func (s backupServer) DownloadFile(stream clustergrpc.Backup_DownloadFileServer) error {
	return filestream.Serve(stream, func(connection *filestream.Connection) error {
		return s.bulk.SendExternalFile(stream.Context(), connection, s.bulk.OpenFile)
	})
}

func (s backupServer) UploadFile(stream clustergrpc.Backup_UploadFileServer) error {
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx := stream.Context()
	err = filestream.Serve(stream, func(connection *filestream.Connection) error {
		return s.holdUploadedChunk(ctx, header, func(request *clusterpb.StageFileRequest, content *move.Buffer) error {
			return s.bulk.ReceiveExternalFile(ctx, connection, request, content, func(uint64) {})
		})
	})
	if err != nil {
		return err
	}
	return stream.Send(&clusterpb.FileBlock{Chunk: header.Chunk})
}

// holdUploadedChunk holds the file with which receive fills content, and sets the summary of header.Chunk.
func (s backupServer) holdUploadedChunk(
	ctx context.Context, header *clusterpb.FileBlock, receive func(request *clusterpb.StageFileRequest, content *move.Buffer) error,
) error {
	chunk := header.Chunk
	if size := chunk.GetFile().GetSize(); size == 0 || size > repository.MaxFileBytes || chunk.Range == nil || keyrange.IsEmpty(chunk.Range) {
		return bulkmoverpb.NewInvalid("an upload needs a key range, and a file of 1 to %d bytes", repository.MaxFileBytes)
	}
	caller, _ := peer.FromContext(ctx)
	request := &clusterpb.StageFileRequest{
		StoreId: header.StoreId, File: chunk.File, Holder: clusterpb.NewPeerAddress(0, 0, caller.Addr.String()).Encode(),
	}
	return s.bulk.HoldUpload(ctx, chunk.File, func(content *move.Buffer) (err error) {
		if err := receive(request, content); err != nil {
			return err
		}
		chunk.Summary, err = partition.ComputeChunkSummary(ctx, content, nil, chunk.Range, s.budget.NewReadPacer(request))
		if err != nil && ctx.Err() == nil {
			return bulkmoverpb.NewInvalid("file %s: %v", chunk.File.FormatChecksum(), err)
		}
		return err
	})
}
