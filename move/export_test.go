package move

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The tests use package partition, which imports this one, so they are external. These methods give them the copies
// without the catalog.

const MaxConcurrentOpens, MaxConcurrentVerifications = maxConcurrentOpens, maxConcurrentVerifications

func (r *Replica) GetVerificationSlots() *semaphore.Weighted { return r.verificationSlots }

func (r *Replica) Enqueue(id uint64, entry storemachine.Entry) {
	r.getOrStartCopy(id, 0).enqueueEntry(entry)
}

// RestoreCopies restores a catalog without terms, in which a partition is served from each store of lastIndexes.
func (r *Replica) RestoreCopies(lastIndexes map[uint64]uint64) {
	restored, catalogIndex := catalog.New(nil), uint64(0)
	for id, lastIndex := range lastIndexes {
		create := &clusterpb.CreatePartition{Partition: fmt.Sprint("partition-", id), Id: id}
		command := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}}
		if _, err := restored.Apply(lastIndex, command); err != nil {
			panic(err)
		}
		catalogIndex = max(catalogIndex, lastIndex)
	}
	r.catalogMutex.Lock()
	defer r.catalogMutex.Unlock()
	r.catalog, r.appliedIndex = restored, catalogIndex
	r.restoreCopies(restored, lastIndexes, true)
}

func (r *Replica) MarkRunning()                           { r.isRunning.Store(true) }
func (r *Replica) GetSamples() *clusterpb.DigestSamples   { return r.getSamples() }
func (r *Replica) GetConfig() *Config                     { return &r.config }
func (r *Replica) GetOpenSlots() *semaphore.Weighted      { return r.openSlots }
func (r *Replica) CollectFiles(ctx context.Context) error { return r.collectFiles(ctx, true) }

func (r *Replica) RemoveOrphans() error { return r.removeOrphans() }

func (r *Replica) CompareSamples(members []*clusterpb.DigestSamples, voterCount int) {
	r.compareSamples(members, voterCount)
}

func (c *StoreReplica) GetReplica() *Replica     { return c.replica }
func (c *StoreReplica) GetRequiredIndex() uint64 { return c.getRequiredIndex() }
func (c *StoreReplica) IsRepairing() bool        { return c.isRepairing.Load() }
func (c *StoreReplica) IsDamaged() bool          { return c.isDamaged.Load() }
func (c *StoreReplica) IsOpen() bool             { return c.getOpenStore() != nil }
func (c *StoreReplica) IsIdle() bool             { return c.isIdle() }

func (c *StoreReplica) OpenView(ctx context.Context, index uint64) (View, error) {
	return c.openView(ctx, index)
}

func (r *Replica) GetRequiredReadIndex(name string, readIndex uint64) (uint64, error) {
	owned, err := r.catalog.ResolveRead(name)
	return r.getRequiredIndexLocked(owned, readIndex), err
}

func (r *Replica) RequestSamples(lastIndexes map[uint64]uint64) {
	r.requestSamples(&clusterpb.LogPosition{Index: math.MaxUint64}, lastIndexes)
}

func (r *Replica) ReleaseBlockedCopies(ctx context.Context, now time.Time) {
	r.releaseBlockedCopies(ctx, now)
}

func (c *StoreReplica) RescanStore(ctx context.Context) error { return c.rescanStore(ctx) }
