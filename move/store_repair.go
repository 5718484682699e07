package move

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/repair"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func (c *StoreReplica) stopServing() {
	c.isRepairing.Store(true)
	c.usable.Store(nil)
}

// runRepair runs until the store has adopted a peer's snapshot, or has stalled.
func (c *StoreReplica) runRepair() error {
	c.stopServing()
	c.isWaitingForFile.Store(false)
	c.changed.Broadcast()
	c.withMachine((*storemachine.Machine).StartRepair)

	queuedAt := time.Now()
	if err := c.replica.repairSlots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.replica.repairSlots.Release(1)
	// An operator may have moved the superseded store to another disk.
	if err := c.findSuperseded(); err != nil {
		return err
	}
	startedAt, config := time.Now(), c.getRepairConfig()
	config.QueuedDuration = startedAt.Sub(queuedAt)
	c.logger.Info("repair started", "applied_index", c.describeLocal().State.GetAppliedIndex(),
		"required_index", c.getRequiredIndex())
	calls := transfer.NewCalls(startedAt)
	running := repair.New(calls, config)
	var loggedReason string
	_ = transfer.Run(c.ctx, calls, c.newRepairExecutor(), func() bool {
		if reason := running.WaitReason; reason != "" && reason != loggedReason {
			loggedReason = reason
			c.logger.Warn("the repair is waiting", "reason", reason)
		}
		return c.mayHaveClone.Load() || running.Step(c.describeLocal())
	})
	if c.mayHaveClone.Load() {
		return nil // The clone can have most of the records.
	}
	if !running.IsFinished {
		return fmt.Errorf("the repair made no progress for %s", repair.StallTimeout)
	}
	c.logger.Info("repair finished", "applied_index", c.describeLocal().State.GetAppliedIndex(),
		"duration", time.Since(startedAt))
	return nil
}

// describeLocal returns the input of a repair's next step.
func (c *StoreReplica) describeLocal() repair.Local {
	storage := c.replica.config.Storage
	local := repair.Local{Peers: c.replica.GetPeers(), HasSuperseded: c.hasSuperseded.Load()}
	c.withMachine(func(machine *storemachine.Machine) {
		local.RequiredIndex, local.IsDigestRefuted = machine.GetRequiredIndex(), machine.IsDigestRefuted()
		local.ReplayIndex = machine.GetReplayIndex()
	})
	if store := c.getOpenStore(); store != nil && !c.isDamaged.Load() && !store.IsDamaged() {
		local.State = store.GetState()
	}
	report := &clusterpb.StoreReport{}
	if storage.FillDiskReport(report); local.HasSuperseded {
		c.FillReport(nil, report)
	}
	local.AvailableBytes = report.AvailableDiskBytes + report.StoredBytes
	return local
}

func (c *StoreReplica) getRepairConfig() repair.Config {
	config := &c.replica.config
	return repair.Config{Address: config.Address, StoreID: c.id, MaxChunkBytes: config.Mover.MaxChunkBytes}
}

// newRepairExecutor returns the executor of one repair. It logs the first download that fails for lack of disk space.
func (c *StoreReplica) newRepairExecutor() func(context.Context, transfer.Call) (proto.Message, error) {
	var isLogged atomic.Bool
	return func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		response, err := c.executeRepairCall(ctx, call)
		if request, isDownload := call.Request.(*clusterpb.StageFileRequest); isDownload && err != nil {
			if reason := c.replica.config.Storage.CheckSpaceForStaging(request.Priority); reason != nil && !isLogged.Swap(true) {
				c.logger.Warn("the repair is waiting", "reason", reason)
			}
		}
		return response, err
	}
}

func (c *StoreReplica) executeRepairCall(ctx context.Context, call transfer.Call) (proto.Message, error) {
	request, isLocal := call.Request.(*clusterpb.ApplyRepairRequest)
	if !isLocal {
		return c.replica.CallPeer(ctx, call)
	}
	err := c.applyRepair(ctx, request)
	if errors.Is(err, ErrDamaged) {
		c.isDamaged.Store(true)
	}
	if err != nil {
		c.logger.Error("a repair step failed", "error", err)
	}
	return &messagepb.Empty{}, err
}

func (c *StoreReplica) applyRepair(ctx context.Context, request *clusterpb.ApplyRepairRequest) error {
	if index := request.GetRestartIndex(); index != 0 {
		return c.restartRepair(ctx, index)
	}
	store := c.getOpenStore()
	if store == nil {
		return ErrDamaged
	}
	if err := c.recordTerm(store); err != nil {
		return err
	}
	if peer := request.GetFinish(); peer != nil {
		err := store.UpdateState(func(state *clusterpb.StoreState) error {
			return storemachine.FinishRepair(state, peer)
		})
		if err != nil {
			return err
		}
		return store.Flush()
	}
	if err := beginRepair(store, store.GetState().AppliedIndex); err != nil {
		return err
	}
	if peer := request.SplitState; peer.GetSplitIndex() > store.GetState().SplitIndex {
		narrow := func(state *clusterpb.StoreState) error { return storemachine.NarrowForRepair(state, peer) }
		if err := c.narrowStore(store, peer.SplitIndex, 0, narrow); err != nil {
			return err
		}
	}
	if err := c.applyTransfer(store, store.GetState().AppliedIndex, request.GetTransfer()); err != nil {
		return err
	}
	// No log entry names these files, so nothing needs them again, even after a power loss.
	for _, file := range request.GetTransfer().ListStagedFiles() {
		c.markFileApplied(file)
	}
	return nil
}

// beginRepair starts a repair whose changes begin after changesThrough, unless store is under repair already.
func beginRepair(store Store, changesThrough uint64) error {
	if store.GetState().Repair != nil {
		return nil
	}
	return store.UpdateState(func(state *clusterpb.StoreState) error {
		storemachine.BeginRepair(state, changesThrough)
		return nil
	})
}
