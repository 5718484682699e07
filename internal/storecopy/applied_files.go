package storecopy

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/partition"
)

// unflushedFileTimeout lets the change batches of this long share one flush.
const unflushedFileTimeout = time.Second

// appliedFile is a staged file that the command at index has used.
type appliedFile struct {
	index     uint64
	file      *clusterpb.File
	appliedAt time.Time
}

// releaseDurableFiles gives up the staged files of the commands that store has made durable. An ingest
// is durable by itself; a change batch is in the memtable until the next flush.
func (c *Copy) releaseDurableFiles(store *partition.Store) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.unflushedFiles) > 0 && c.unflushedFiles[0].index <= store.GetDurableIndex() {
		released := c.unflushedFiles[0].file
		c.unflushedFiles = c.unflushedFiles[1:]
		if !slices.ContainsFunc(c.unflushedFiles, func(later appliedFile) bool { return proto.Equal(later.file, released) }) {
			c.set.config.Staging.MarkApplied(c.id, released)
		}
	}
}

// flushAppliedFiles flushes the store if a staged file has waited timeout for that.
func (c *Copy) flushAppliedFiles(store *partition.Store, timeout time.Duration) {
	c.releaseDurableFiles(store)
	c.mutex.Lock()
	isDue := len(c.unflushedFiles) > 0 && time.Since(c.unflushedFiles[0].appliedAt) >= timeout
	c.mutex.Unlock()
	if !isDue {
		return
	}
	if err := store.Flush(); err != nil && !errors.Is(err, partition.ErrClosed) {
		c.logger.Error("flushing the applied change batches failed", "error", err)
	}
	c.releaseDurableFiles(store)
}
