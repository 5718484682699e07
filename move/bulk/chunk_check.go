package bulk

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// rereadStepBytes is the size of one read of a staged file.
const rereadStepBytes = 256 << 10

// ChunkSummarizer decodes a file of move.View.ExportChunk, and returns the summary of its records. It fails if the file is
// malformed or has a key outside keyRange. It charges the bytes that it decodes to pacer, and is called concurrently.
type ChunkSummarizer func(
	ctx context.Context, content *move.Buffer, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
) (*clusterpb.Summary, error)

// chunkCheck recomputes the summary of one staged chunk. A store adds up its chunks' summaries, and a chunk is proposed only
// once a majority has staged it, so the digest at a cutover is that of the stored records. See journal/bug-unchecked-chunks.md.
//
// The check keeps a copy of the download while the chunks' memory allows, and otherwise reads the staged file. Its methods
// do nothing on nil.
type chunkCheck struct {
	service *Service
	request *clusterpb.StageFileRequest
	// content is nil if there is no copy. reservedBytes are charged to the exports for it.
	content       *move.Buffer
	reservedBytes int64
}

// newChunkCheck returns nil if the file of request needs no check.
func (s *Service) newChunkCheck(request *clusterpb.StageFileRequest) *chunkCheck {
	if request.Chunk == nil || s.config.ComputeChunkSummary == nil {
		return nil
	}
	return &chunkCheck{service: s, request: request}
}

// teeContent returns an open whose reader also fills the copy.
func (c *chunkCheck) teeContent(open func() (io.ReadCloser, error)) func() (io.ReadCloser, error) {
	if c == nil {
		return open
	}
	return func() (io.ReadCloser, error) {
		input, err := open()
		if err != nil {
			return nil, err
		}
		c.content = &move.Buffer{}
		return struct {
			io.Reader
			io.Closer
		}{io.TeeReader(input, c), input}, nil
	}
}

// Write appends data to the copy, or gives the copy up if there is no memory for data. It never fails.
func (c *chunkCheck) Write(data []byte) (int, error) {
	if c.content == nil || !c.service.tryReserveChunkBytes(int64(len(data)), -c.service.copyHeadroomBytes) {
		c.releaseCopy()
		return len(data), nil
	}
	c.reservedBytes += int64(len(data))
	return c.content.Write(data)
}

func (c *chunkCheck) releaseCopy() {
	if c != nil && c.content != nil {
		c.content.Release()
		c.service.releaseChunkBytes(c.reservedBytes)
		c.content, c.reservedBytes = nil, 0
	}
}

// verifyRecords returns an error unless the staged file has the records that the request's chunk describes.
func (c *chunkCheck) verifyRecords(ctx context.Context) error {
	if c == nil {
		return nil
	}
	if c.content == nil {
		slot := c.service.moveRereadSlot
		if c.request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
			slot = c.service.repairRereadSlot
		}
		// Exports can hold all memory until their receivers finish, so a wait for that memory could deadlock two nodes.
		if err := slot.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slot.Release(1)
		defer c.releaseCopy()
		if err := c.readStagedFile(ctx); err != nil {
			return err
		}
	}
	err := c.compareSummary(ctx)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("check the records of file %s from node %d: %w", c.request.File.FormatChecksum(), c.request.Holder.Decode().GetNodeID(), err)
		slog.Warn("refusing a chunk, which will be exported again", "store", c.request.StoreId, "error", err)
	}
	return err
}

func (c *chunkCheck) readStagedFile(ctx context.Context) error {
	config := &c.service.config
	file, err := config.Staging.OpenFile(c.request.StoreId, c.request.File)
	if err != nil {
		return err
	}
	defer file.Close()
	c.content = &move.Buffer{}
	pacer, block := config.Budget.NewReadPacer(c.request), make([]byte, rereadStepBytes)
	for remainingBytes := c.request.File.Size; remainingBytes > 0; remainingBytes -= uint64(len(block)) {
		block = block[:min(remainingBytes, rereadStepBytes)]
		if err := pacer.Wait(ctx, len(block)); err != nil {
			return err
		}
		if _, err := io.ReadFull(file, block); err != nil {
			return fmt.Errorf("read staged file %s: %w", c.request.File.FormatChecksum(), err)
		}
		_, _ = c.content.Write(block) // It never fails.
	}
	return nil
}

func (c *chunkCheck) compareSummary(ctx context.Context) error {
	config, chunk := &c.service.config, c.request.Chunk
	if actual := c.content.DescribeFile(); !proto.Equal(actual, c.request.File) {
		return fmt.Errorf("its content has the checksum %s", actual.FormatChecksum())
	}
	actual, err := config.ComputeChunkSummary(ctx, c.content, chunk.Range, config.Budget.NewComputationPacer(c.request))
	if err == nil && !actual.HasSameRecords(chunk.Summary) {
		err = fmt.Errorf("they have the summary {%v}; the exporter has reported {%v}", actual, chunk.Summary)
	}
	return err
}
