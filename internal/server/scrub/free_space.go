package scrub

import (
	"context"
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// trimTimeout bounds the wait for a copy that is busy, as in a write stall, so that it delays no other store's range repair.
const trimTimeout = time.Second

// removeUnlistedFiles frees what a crash has left in a usable store. Until the catalog is current, the store can
// look usable although it lacks commands that those files hold.
func (c storeCopy) removeUnlistedFiles(store *partition.Store) {
	if !c.config.Group.IsCatalogCurrent() || c.IsLagging() {
		return
	}
	if err := store.RemoveUnlistedFiles(); err != nil && !errors.Is(err, partition.ErrClosed) {
		c.getLogger().Warn("removing obsolete files failed; the next start tries again", "error", err)
	}
}

// trimChangeIndex frees space while a full disk refuses the writes that otherwise do.
func (c storeCopy) trimChangeIndex(ctx context.Context, store *partition.Store) {
	if !store.NeedsChangeIndexTrim() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, trimTimeout)
	defer cancel()
	if err := c.RunTask(ctx, store, func(func()) error { return store.TrimChangeIndex() }); err != nil && ctx.Err() == nil {
		c.getLogger().Warn("trimming the change index failed", "error", err)
	}
}
