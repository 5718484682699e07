package mover

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A replica that lacks more than maxLagChunks gets no new files from the source: it fetches or repairs from its own
// group, and would otherwise receive the same bytes twice.
const maxLagChunks = 2 * transfer.WindowChunks

// lagLimit converts maxLagChunks to the logical bytes that replicas report. A chunk of compressible records holds
// many times the size of its file.
type lagLimit struct {
	// chunkBytes is a ring of the logical sizes of the latest chunks, of chunkCount that were committed.
	chunkBytes [maxLagChunks]uint64
	chunkCount int
}

func (l *lagLimit) recordChunks(chunks []*clusterpb.Chunk) {
	for _, chunk := range chunks {
		l.chunkBytes[l.chunkCount%maxLagChunks] = chunk.Summary.GetLogicalBytes()
		l.chunkCount++
	}
}

func (l *lagLimit) getLogicalBytes() (limitBytes uint64) {
	for _, logicalBytes := range l.chunkBytes {
		limitBytes += max(logicalBytes, transfer.ChunkBytes)
	}
	return limitBytes
}
