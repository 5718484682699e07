package bulk

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// HoldUpload is Export for the file of a chunk that comes from outside the cluster. It calls receive once it has its
// share of the budget. That must fill the buffer with exactly the content of file, or fail.
func (e *Exports) HoldUpload(ctx context.Context, file *clusterpb.File, receive func(*move.Buffer) error) error {
	reservedBytes := int64(min(file.Size, transfer.MaxChunkFileBytes))
	if err := e.reserveBytes(ctx, &e.chunkBudget, reservedBytes, clusterpb.Priority_PRIORITY_MOVE); err != nil {
		return err
	}
	buffer := &move.Buffer{}
	err := receive(buffer)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.chunkBudget.addBytes(reservedBytes)
	if err == nil && e.isClosed() {
		err = errExportsClosed
	}
	if err != nil {
		buffer.Release()
		return err
	}
	e.holdFile(getExportKey(file), buffer, &e.chunkBudget)
	return nil
}
