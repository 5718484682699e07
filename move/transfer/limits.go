package transfer

import "time"

const (
	// ChunkBytes is the target size of a chunk.
	ChunkBytes = 32 << 20
	// MaxChunkFileBytes ends a chunk before the end of its range.
	MaxChunkFileBytes = 48 << 20
	// MaxChangeFileBytes ends a change batch before its snapshot.
	MaxChangeFileBytes = 8 << 20
	// UnreadExportTimeout frees a file whose release was lost, for example with its mover.
	UnreadExportTimeout = 5 * time.Second
	// ExportActivityLifetime is how long after its latest chunk a node reports ExportsChunks.
	ExportActivityLifetime = 2 * time.Second
	// UnappliedFileRetention is how long after its latest StageFile call a receiver keeps a file that no command names.
	UnappliedFileRetention = 60 * time.Second
)
