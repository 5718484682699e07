package move

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// blockedCopyTimeout is how long a kept copy may wait for a file of a reverse move that has ended.
const blockedCopyTimeout = time.Minute

// fileWait is a copy's wait for the file of the command at index.
type fileWait struct {
	index     uint64
	startedAt time.Time
	isLogged  atomic.Bool
}

func (r *Replica) runBlockedCopyReleases(ctx context.Context) {
	for notify.Sleep(ctx, time.Second) == nil {
		if r.config.Group.GetLeadership().IsLeader {
			r.releaseBlockedCopies(ctx, time.Now())
		}
	}
}

// releaseBlockedCopies gives up each kept copy that has lacked one file for blockedCopyTimeout. No peer has that file
// or has applied it, and no mover is left to replace the copy, so it would lag on every member while it is kept.
func (r *Replica) releaseBlockedCopies(ctx context.Context, now time.Time) {
	for _, existing := range r.ListCopies() {
		wait := existing.latestFileWait.Load()
		if wait == nil || !existing.isWaitingForFile.Load() || now.Sub(wait.startedAt) < blockedCopyTimeout {
			continue
		}
		var command *clusterpb.Command
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { command = current.NewAbandonCommand(existing.id, "") })
		if command.GetReleaseSource() != nil {
			existing.logger.Warn("releasing a kept copy that lacks a file of its reverse move", "index", wait.index)
			_, _ = r.Propose(ctx, command) // The next call repeats a command that fails.
		}
	}
}
