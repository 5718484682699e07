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
//
// blockSizes is empty, or the BlockSizes of the exporter's move.Buffer. The content may then still be arriving: the function
// must first read those blocks, once and in order. After that it may read the rest in any order.
type ChunkSummarizer func(
	ctx context.Context, content move.Content, blockSizes []uint32, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
) (*clusterpb.Summary, error)

// chunkCheck recomputes the summary of one staged chunk. A store adds up its chunks' summaries, and a chunk is proposed only
// after a check, so the digest at a cutover is that of the stored records. See journal/bug-unchecked-chunks.md.
//
// The check decodes the download while it arrives. Without a download or without the sizes of its blocks, it reads the staged
// file. Its methods do nothing on nil.
type chunkCheck struct {
	service *Service
	request *clusterpb.StageFileRequest
	// stream is nil unless a download is being checked.
	stream *chunkStream
}

// newChunkCheck returns nil if the file of request needs no check.
func (s *Service) newChunkCheck(request *clusterpb.StageFileRequest) *chunkCheck {
	if request.Chunk == nil || s.config.ComputeChunkSummary == nil {
		return nil
	}
	return &chunkCheck{service: s, request: request}
}

// teeContent returns an open whose reader also passes the content to the check.
func (c *chunkCheck) teeContent(ctx context.Context, open func() (io.ReadCloser, error)) func() (io.ReadCloser, error) {
	if c == nil || len(c.request.BlockSizes) == 0 {
		return open
	}
	return func() (io.ReadCloser, error) {
		input, err := open()
		if err != nil {
			return nil, err
		}
		c.stream = newChunkStream(int64(c.request.File.Size), c.request.BlockSizes, func(content move.Content) error {
			// The download is paced, and each of its blocks takes little time.
			return c.compareSummary(ctx, content, pacing.Unlimited{})
		})
		return struct {
			io.Reader
			io.Closer
		}{io.TeeReader(input, c.stream), input}, nil
	}
}

func (c *chunkCheck) closeStream() {
	if c != nil && c.stream != nil {
		_ = c.stream.finish() // Either verifyRecords has returned the error, or the download has failed.
	}
}

// verifyRecords returns an error unless the staged file has the records that the request's chunk describes. It must follow
// the staging, which has compared a download with its checksum.
func (c *chunkCheck) verifyRecords(ctx context.Context) (err error) {
	switch {
	case c == nil:
	case c.stream != nil:
		err = c.stream.finish()
	default:
		err = c.verifyStagedFile(ctx)
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("check the records of file %s from node %d: %w", c.request.File.FormatChecksum(), c.request.Holder.Decode().GetNodeID(), err)
		slog.Warn("refusing a chunk, which will be exported again", "store", c.request.StoreId, "error", err)
	}
	return err
}

func (c *chunkCheck) verifyStagedFile(ctx context.Context) error {
	slot := c.service.moveRereadSlot
	if c.request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		slot = c.service.repairRereadSlot
	}
	// Exports can hold all memory until their receivers finish, so a wait for that memory could deadlock two nodes.
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	content := &move.Buffer{}
	defer content.Release()
	if err := c.readStagedFile(ctx, content); err != nil {
		return err
	}
	if actual := content.DescribeFile(); !proto.Equal(actual, c.request.File) {
		return fmt.Errorf("its content has the checksum %s", actual.FormatChecksum())
	}
	return c.compareSummary(ctx, content, c.service.config.Budget.NewComputationPacer(c.request))
}

func (c *chunkCheck) readStagedFile(ctx context.Context, content *move.Buffer) error {
	config := &c.service.config
	file, err := config.Staging.OpenFile(c.request.StoreId, c.request.File)
	if err != nil {
		return err
	}
	defer file.Close()
	pacer, block := config.Budget.NewReadPacer(c.request), make([]byte, rereadStepBytes)
	for remainingBytes := c.request.File.Size; remainingBytes > 0; remainingBytes -= uint64(len(block)) {
		block = block[:min(remainingBytes, rereadStepBytes)]
		if err := pacer.Wait(ctx, len(block)); err != nil {
			return err
		}
		if _, err := io.ReadFull(file, block); err != nil {
			return fmt.Errorf("read staged file %s: %w", c.request.File.FormatChecksum(), err)
		}
		_, _ = content.Write(block) // It never fails.
	}
	return nil
}

func (c *chunkCheck) compareSummary(ctx context.Context, content move.Content, pacer pacing.Pacer) error {
	chunk := c.request.Chunk
	actual, err := c.service.config.ComputeChunkSummary(ctx, content, c.request.BlockSizes, chunk.Range, pacer)
	if err == nil && !actual.HasSameRecords(chunk.Summary) {
		err = fmt.Errorf("they have the summary {%v}; the exporter has reported {%v}", actual, chunk.Summary)
	}
	return err
}
