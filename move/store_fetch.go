package move

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/repair"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// missingFileWarningDelay exceeds the ordinary wait for a file that a peer is still downloading.
	missingFileWarningDelay = 10 * time.Second
	// One download reaches a fraction of a move's rate, so a replica that is behind fetches the files of its next
	// commands too. Otherwise its lag would grow until it needs a repair. See journal/move-overhead.md.
	maxPrefetchCount = 5
	// prefetchCommandCount is the number of queued commands that are searched for such files.
	prefetchCommandCount = 16
)

// prefetches are the fetches of files that later commands need.
type prefetches struct {
	running sync.WaitGroup
	count   atomic.Int32
	// checksums has a key for each running fetch.
	checksums sync.Map
}

// fetchMissingFile tries once to get a file that ingest, the command at index, needs.
func (c *StoreReplica) fetchMissingFile(index uint64, ingest *clusterpb.Ingest, file *clusterpb.File) error {
	latest := c.latestFileWait.Load()
	if latest == nil || latest.index != index {
		latest = &fileWait{index: index, startedAt: time.Now()}
		c.latestFileWait.Store(latest)
	}
	isOverdue := time.Since(latest.startedAt) >= missingFileWarningDelay
	if isOverdue && !latest.isLogged.Swap(true) {
		c.logger.Warn("the store is waiting for a file of a move that no live peer has or has applied", "index", index)
	}
	c.isWaitingForFile.Store(true)
	c.changed.Broadcast()
	if !isOverdue {
		c.prefetchLaterFiles(file)
	}
	fetch, err := c.runFetch(index, ingest, file, isOverdue)
	if err != nil || fetch.IsStaged {
		return err
	}
	if fetch.NeedsRepair {
		c.dropCommands(index)
		return nil
	}
	return notify.Sleep(c.ctx, repair.FetchRetryInterval)
}

// prefetchLaterFiles starts to fetch the missing files of the first queued commands, except current. A failure has no
// effect: the file is fetched again when its command is applied.
func (c *StoreReplica) prefetchLaterFiles(current *clusterpb.File) {
	var entries []storemachine.Entry
	c.withMachine(func(machine *storemachine.Machine) { entries = machine.ListFirstEntries(prefetchCommandCount) })
	p := &c.prefetches
	for _, entry := range entries {
		ingest := entry.Command.GetIngest()
		for _, file := range ingest.GetTransfer().ListStagedFiles() {
			if p.count.Load() >= maxPrefetchCount {
				return
			}
			checksum := file.FormatChecksum()
			if _, isRunning := p.checksums.Load(checksum); isRunning || file == current || c.replica.config.Staging.Has(c.id, file) {
				continue
			}
			p.checksums.Store(checksum, nil)
			p.count.Add(1)
			p.running.Go(func() {
				defer p.count.Add(-1)
				defer p.checksums.Delete(checksum)
				_, _ = c.runFetch(entry.Index, ingest, file, false)
			})
		}
	}
}

// runFetch returns the fetch once it has ended.
//
// A move continues without a replica whose disk is low, and would fill that disk through these fetches. Such a replica
// repairs later from a peer that has applied the file. It usesDiskMargin only for a file that none can apply.
func (c *StoreReplica) runFetch(index uint64, ingest *clusterpb.Ingest, file *clusterpb.File, usesDiskMargin bool) (*repair.Fetch, error) {
	fetch := &repair.Fetch{
		Calls: transfer.NewCalls(time.Now()), Config: c.getRepairConfig(), Peers: c.replica.GetPeers().ListAddresses(),
		Index: index, Ingest: ingest, File: file,
	}
	execute := func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		if request, isLocal := call.Request.(*clusterpb.StageFileRequest); isLocal {
			if err := c.replica.config.Storage.CheckSpaceForStaging(request.Priority); err != nil && !usesDiskMargin {
				return nil, err
			}
			return nil, c.replica.config.Bulk.StageFile(ctx, request, new(atomic.Uint64))
		}
		return c.replica.CallPeer(ctx, call)
	}
	return fetch, transfer.Run(c.ctx, fetch.Calls, execute, fetch.Step)
}
