package storecopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/repair"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A repair that receives no bytes for repairStallTimeout releases its slot, and resumes later.
const repairStallTimeout = 30 * time.Second

// runRepair runs until the store has adopted a peer's snapshot, or has stalled.
func (c *StoreReplica) runRepair() error {
	c.isRepairing.Store(true)
	c.isWaitingForFile.Store(false)
	c.usable.Store(nil)
	c.changed.Broadcast()
	c.withMachine((*storemachine.Machine).StartRepair)

	if err := c.set.repairSlots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.set.repairSlots.Release(1)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stallTimer := time.AfterFunc(repairStallTimeout, cancel)
	defer stallTimer.Stop()
	execute := func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		var latestBytes uint64
		report := call.ReportProgress
		call.ReportProgress = func(completedBytes uint64) {
			if completedBytes > latestBytes {
				stallTimer.Reset(repairStallTimeout)
			}
			latestBytes = completedBytes
			report(completedBytes)
		}
		return c.executeRepairCall(ctx, call)
	}
	getLocal := func() repair.Local {
		local := repair.Local{Peers: c.set.group.GetPeers(), RequiredIndex: c.getRequiredIndex()}
		if store := c.store.Load(); store != nil && !c.isDamaged.Load() && !store.IsDamaged() {
			local.State = store.GetState()
		}
		return local
	}
	startedAt := time.Now()
	c.logger.Info("repair started", "applied_index", getLocal().State.GetAppliedIndex(),
		"required_index", c.getRequiredIndex())
	config := repair.Config{Address: c.set.config.Address, StoreID: c.id, MaxChunkBytes: c.set.config.MaxChunkBytes}
	if err := repair.Run(ctx, config, execute, getLocal); err != nil {
		return fmt.Errorf("the repair made no progress for %s: %w", repairStallTimeout, err)
	}
	c.logger.Info("repair finished", "applied_index", getLocal().State.GetAppliedIndex(),
		"duration", time.Since(startedAt))
	return nil
}

func (c *StoreReplica) executeRepairCall(ctx context.Context, call transfer.Call) (proto.Message, error) {
	request, isLocal := call.Request.(*clusterpb.ApplyRepairRequest)
	if !isLocal {
		return transfer.NewPeerExecutor(c.set.config.Pool)(ctx, call)
	}
	err := c.applyRepair(request)
	if errors.Is(err, partition.ErrDamaged) || errors.Is(err, storemachine.ErrDigestMismatch) {
		c.isDamaged.Store(true)
	}
	if err != nil {
		c.logger.Error("a repair step failed", "error", err)
	}
	return &bulkmoverpb.Empty{}, err
}

func (c *StoreReplica) applyRepair(request *clusterpb.ApplyRepairRequest) error {
	if index := request.GetRestartIndex(); index != 0 {
		return c.restartRepair(index)
	}
	store := c.store.Load()
	if store == nil {
		return partition.ErrDamaged
	}
	if peer := request.GetFinish(); peer != nil {
		return store.FinishRepair(peer)
	}
	if state := store.GetState(); state.Repair == nil {
		if err := store.BeginRepair(state.AppliedIndex); err != nil {
			return err
		}
	}
	if err := store.ApplyRepair(request.GetTransfer(), c.getStagedPath); err != nil {
		return c.discardDamagedFile(err)
	}
	// No log entry names these files, so nothing needs them again, even after a power loss.
	for _, file := range request.GetTransfer().ListStagedFiles() {
		c.set.config.Staging.MarkApplied(c.id, file)
	}
	return nil
}

// restartRepair replaces the store with an empty one whose repair starts at index.
func (c *StoreReplica) restartRepair(index uint64) error {
	c.isDamaged.Store(true)
	c.closeStore()
	if err := c.set.config.Engine.Remove(c.ctx, c.set.getDirectory(c.id),
		c.set.config.Budget.NewDeletionPacer()); err != nil {
		return err
	}
	if err := c.openStore(); err != nil {
		return err
	}
	if err := c.store.Load().BeginRepair(index); err != nil {
		return err
	}
	c.isDamaged.Store(false)
	return nil
}
