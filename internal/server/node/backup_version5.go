package node

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// Below cluster version 6, a command transfers its files with the methods in this file, which every node has.

const (
	maxFileBlockBytes = 256 << 10
	// silentCallerTimeout frees the memory of a file whose caller has stopped.
	silentCallerTimeout = 30 * time.Second
)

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
	err = s.holdUploadedChunk(stream.Context(), header, func(request *clusterpb.StageFileRequest, content *move.Buffer) error {
		return receiveFile(stream, request.File, s.budget.NewReceivePacer(request), content)
	})
	if err != nil {
		return bulkmoverpb.ConvertToStatus(err)
	}
	return stream.SendAndClose(header.Chunk)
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
