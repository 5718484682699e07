package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The release of cluster version 5 lacks DownloadFile and UploadFile. Its streams are plain sequences of blocks.

const uploadBlockBytes = 256 << 10

// needsVersion5Streams reports whether a node can run that release.
func (c *Cluster) needsVersion5Streams() bool {
	return c.status.Load().ClusterVersion < clusterpb.ClusterVersion6
}

// readVersion5Stream is downloadFile with Backup.ReadFile.
func (b *rangeBackup) readVersion5Stream(
	ctx context.Context, node clustergrpc.BackupClient, request *clusterpb.StageFileRequest, content *move.Buffer, reportProgress func(uint64),
) error {
	file, read := request.File, &clusterpb.ReadFileRequest{
		StoreId: request.StoreId, File: request.File, Priority: request.Priority, MinBytesPerSecond: request.MinBytesPerSecond,
	}
	if request.MaxBytesPerSecond > 0 {
		if err := b.limitedDownload.Acquire(ctx, 1); err != nil {
			return err
		}
		defer b.limitedDownload.Release(1)
		read.MaxBytesPerSecond = uint64(float64(request.MaxBytesPerSecond)*float64(file.Size)/float64(max(request.LogicalBytes, 1))) + 1
	}
	stream, err := node.ReadFile(ctx, read)
	for err == nil && uint64(content.Size()) < file.Size {
		var block *clusterpb.FileBlock
		if block, err = stream.Recv(); err == nil {
			_, err = content.Write(block.Data)
			b.receivedBytes.Add(uint64(len(block.Data)))
			reportProgress(uint64(content.Size()))
		}
	}
	if received := content.DescribeFile(); err == nil && (received.Size != file.Size || received.FormatChecksum() != file.FormatChecksum()) {
		return fmt.Errorf("the download of file %s does not match its checksum", file.FormatChecksum())
	}
	return err
}

// writeVersion5Stream is uploadChunk with Backup.UploadChunk.
func writeVersion5Stream(
	ctx context.Context, node clustergrpc.BackupClient, call transfer.Call, header *clusterpb.FileBlock, content *move.Buffer,
) (*clusterpb.Chunk, error) {
	stream, err := node.UploadChunk(ctx)
	if err != nil {
		return nil, err
	}
	// A failed Send has ended the stream, whose status CloseAndRecv returns.
	err = stream.Send(header)
	block := make([]byte, uploadBlockBytes)
	for offset := int64(0); err == nil && offset < content.Size(); offset += uploadBlockBytes {
		byteCount, readError := content.ReadAt(block, offset)
		if readError != nil && !errors.Is(readError, io.EOF) {
			return nil, readError
		}
		err = stream.Send(&clusterpb.FileBlock{Data: block[:byteCount]})
		call.ReportProgress(uint64(offset) + uint64(byteCount))
	}
	return stream.CloseAndRecv()
}
