// Package storecopy keeps one replica's copies of its group's stores in step with the log.
//
// The Raft loop hands each committed store command to Set.Enqueue, which never blocks. Each StoreReplica
// applies its own queue on its own goroutine, so a copy that waits for a file, is under repair or
// fails delays no other. Such a copy is lagging: it serves nothing, and is not counted as durable.
// Package storemachine decides each step; this package performs it.
package storecopy

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	maxConcurrentOpens = 16
	// maxConcurrentRepairs bounds the memory and staging space that repairs use.
	maxConcurrentRepairs = 8
	maxConcurrentFlushes = 4
)

// Config holds the node's resources.
type Config struct {
	// Address is the local node's.
	Address clusterpb.PeerAddress
	FS      vfs.FS
	// Directory has one subdirectory for each store, named after its ID.
	Directory     string
	Engine        *partition.Engine
	Staging       *staging.Area
	Downloader    Downloader
	Pool          *transport.Pool
	Budget        *pacing.Budget
	Logger        *slog.Logger
	MaxChunkBytes uint64
	// MaxQueuedBytes bounds the commands in all queues; 0 selects defaultMaxQueuedBytes.
	MaxQueuedBytes int64
}

// Downloader fetches a file from another node into the staging area.
type Downloader interface {
	StageFile(ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64) error
}

// Group is what copies need from their replica.
type Group interface {
	// ReadCommand returns the command at a committed index; an error if it is truncated or damaged.
	ReadCommand(index uint64) (*clusterpb.Command, error)
	// GetPeers returns the other members.
	GetPeers() *clusterpb.GroupAddress
}

// Set holds a copy of each store in the catalog. Only the Raft loop calls Enqueue, Remove and Restore.
type Set struct {
	config Config
	group  Group

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	openSlots, repairSlots *semaphore.Weighted
	// queuedBytes is the size of the commands that the queues hold in memory.
	queuedBytes atomic.Int64

	mutex  sync.RWMutex
	copies map[uint64]*StoreReplica
	// removing holds the stores whose files are being deleted.
	removing map[uint64]bool
}

// NewSet returns an empty set.
func NewSet(config Config, group Group) *Set {
	ctx, cancel := context.WithCancel(context.Background())
	return &Set{
		config: config, group: group, ctx: ctx, cancel: cancel,
		openSlots: semaphore.NewWeighted(maxConcurrentOpens), repairSlots: semaphore.NewWeighted(maxConcurrentRepairs),
		copies: map[uint64]*StoreReplica{}, removing: map[uint64]bool{},
	}
}

// Close stops every copy and closes its store.
func (s *Set) Close() {
	s.cancel()
	s.running.Wait()
}

// Get returns the copy of store id, or nil.
func (s *Set) Get(id uint64) *StoreReplica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.copies[id]
}

func (s *Set) listCopies() []*StoreReplica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.copies))
}

// getOrStartCopy returns the copy of store id. A new one needs no command up to lastIndex from the log.
func (s *Set) getOrStartCopy(id, lastIndex uint64) *StoreReplica {
	if existing := s.Get(id); existing != nil {
		return existing
	}
	ctx, cancel := context.WithCancel(s.ctx)
	started := &StoreReplica{
		set: s, id: id, logger: s.config.Logger.With("store", id), ctx: ctx, cancel: cancel,
		stopped: make(chan struct{}), wake: make(chan struct{}, 1), machine: storemachine.New(lastIndex),
	}
	s.mutex.Lock()
	s.copies[id] = started
	s.mutex.Unlock()
	s.running.Go(started.run)
	return started
}

// Enqueue appends a committed command to the queue of store id, which it creates if necessary.
func (s *Set) Enqueue(id uint64, entry storemachine.Entry) {
	s.getOrStartCopy(id, 0).enqueueEntry(entry)
}

// Restore makes the set match a catalog snapshot, given the last index of each of its stores.
func (s *Set) Restore(lastIndexes map[uint64]uint64) {
	for _, existing := range s.listCopies() {
		if _, isKept := lastIndexes[existing.id]; !isKept {
			s.Remove(existing.id)
		}
	}
	for id, lastIndex := range lastIndexes {
		s.getOrStartCopy(id, lastIndex).skipMissedCommands(lastIndex)
	}
}

// Remove stops the copy of store id, and deletes its files in the background.
func (s *Set) Remove(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.removing[id] {
		return
	}
	removed := s.copies[id]
	delete(s.copies, id)
	s.removing[id] = true
	s.running.Go(func() {
		if removed != nil {
			removed.cancel()
			<-removed.stopped
		}
		pacer := s.config.Budget.NewDeletionPacer()
		err := s.config.Staging.RemoveStore(s.ctx, id, pacer)
		if err == nil {
			err = s.config.Engine.Remove(s.ctx, s.getDirectory(id), pacer)
		}
		if err != nil && s.ctx.Err() == nil {
			s.config.Logger.Error("deleting a store failed", "store", id, "error", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.removing, id)
	})
}

func (s *Set) getDirectory(id uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, strconv.FormatUint(id, 10))
}

// ListOrphans returns the stores that have files and no copy. Once the catalog is current, they
// are the remains of an interrupted removal.
func (s *Set) ListOrphans() ([]uint64, error) {
	names, err := s.config.FS.List(s.config.Directory)
	ids := s.config.Staging.ListStores()
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, partition.RemovedSuffix), 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return s.Get(id) != nil }), err
}

// Maintain releases and removes staged files, and starts the repair of stores that were found damaged.
// Unapplied files are removed only if isCatalogCurrent, since a missed command may name them.
func (s *Set) Maintain(ctx context.Context, isCatalogCurrent bool) error {
	for _, existing := range s.listCopies() {
		if store := existing.GetStore(); store != nil && store.IsDamaged() {
			notify.Wake(existing.wake)
		} else if store != nil {
			existing.flushAppliedFiles(store, storemachine.UnflushedFileTimeout)
		}
	}
	isIdle := func(id uint64) bool {
		existing := s.Get(id)
		return isCatalogCurrent && (existing == nil || existing.isIdle())
	}
	return s.config.Staging.Collect(ctx, time.Now(), isIdle, s.config.Budget.NewDeletionPacer())
}

// Status summarizes the copies.
type Status struct {
	// Every copy has applied its commands through AppliedIndex. Those outside LaggingIDs have also
	// flushed them through DurableIndex.
	AppliedIndex, DurableIndex uint64
	LaggingIDs                 []uint64

	StagingBytes uint64
}

// GetStatus returns the status, given an index through which every command has been enqueued.
func (s *Set) GetStatus(enqueuedIndex uint64) Status {
	status := Status{
		AppliedIndex: enqueuedIndex, DurableIndex: enqueuedIndex, StagingBytes: s.config.Staging.GetSizeBytes(),
	}
	for _, existing := range s.listCopies() {
		appliedIndex, durableIndex := existing.getProgress(enqueuedIndex)
		status.AppliedIndex = min(status.AppliedIndex, appliedIndex)
		if existing.IsLagging() {
			status.LaggingIDs = append(status.LaggingIDs, existing.id)
		} else {
			status.DurableIndex = min(status.DurableIndex, durableIndex)
		}
	}
	slices.Sort(status.LaggingIDs)
	return status
}

// Flush makes each copy that is not lagging durable through index, given the last index that each
// store had at index.
func (s *Set) Flush(ctx context.Context, index uint64, lastIndexes map[uint64]uint64) error {
	var flushes errgroup.Group
	flushes.SetLimit(maxConcurrentFlushes)
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil {
			flushes.Go(func() error { return existing.flushThrough(ctx, index, lastIndex) })
		}
	}
	return flushes.Wait()
}

// SkipTruncatedCommands tells the copies that are behind these indexes that the log no longer holds
// their commands, so that their queues stay as bounded as the log.
func (s *Set) SkipTruncatedCommands(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil && !existing.hasApplied(lastIndex) {
			existing.dropCommands(lastIndex)
		}
	}
}

// SkipCommandsUnderRepair removes the commands through lastIndexes from the queues of the copies that are under
// repair, whose repairs then end at or after those indexes. It bounds the queues while the log cannot be truncated.
func (s *Set) SkipCommandsUnderRepair(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil && existing.isRepairing.Load() {
			existing.dropCommands(lastIndex)
		}
	}
}
