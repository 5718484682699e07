package move

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// Warmer prepares the cache of a move's destination for the cutover. One goroutine uses it.
type Warmer interface {
	// SetCopy names the copy to warm, or nil, after each step of the mover. It must not block.
	SetCopy(ctx context.Context, incoming *mover.IncomingCopy)
	// IsWarm reports whether the cutover has no reason to wait for node nodeID.
	IsWarm(nodeID uint64) bool
	Close()
}

// DescribeMove returns the progress of an outgoing move. Only the leader, which runs its mover, knows the details.
func (r *Replica) DescribeMove(move *clusterpb.OutgoingMove) *messagepb.MoveProgress {
	value, _ := r.progress.Load(move.Spec.Id)
	progress, _ := value.(*messagepb.MoveProgress)
	return mover.DescribeMove(move, progress)
}

// runMovers runs the movers and resolvers while this replica leads, and returns once ctx has ended and they
// have stopped.
func (r *Replica) runMovers(ctx context.Context) {
	group := r.config.Group
	for r.WaitUntil(ctx, func() bool { return group.GetLeadership().IsLeader }) == nil && ctx.Err() == nil {
		r.runTerm(ctx, group.GetLeadership())
	}
}

// runTerm starts a worker for each move that needs one, until the leadership changes.
func (r *Replica) runTerm(ctx context.Context, leadership Leadership) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// running has the move IDs that have a worker. A group is never both ends of one move. The divider has ID 0.
	var running sync.Map
	startOnce := func(id uint64, run func()) {
		if _, isRunning := running.LoadOrStore(id, true); !isRunning {
			workers.Go(func() {
				// The catalog can have given the worker new work between its last step and the deletion.
				if id == 0 {
					defer r.changed.Broadcast()
				}
				defer running.Delete(id)
				run()
			})
		}
	}
	_ = r.WaitUntil(ctx, func() bool {
		if !leadership.IsLeader || r.config.Group.GetLeadership() != leadership {
			return true
		}
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			for _, id := range current.ListUnfinishedMoves() {
				startOnce(id, func() { r.runMover(ctx, id) })
			}
			if current.NeedsDivider() {
				startOnce(0, func() { r.runDivider(ctx) })
			}
			for _, name := range current.ListPartitions(catalog.Incoming) {
				id := current.GetPartition(name).Incoming.Id
				startOnce(id, func() { r.runResolver(ctx, name, id) })
			}
		})
		return false
	})
}

func (r *Replica) runMover(ctx context.Context, id uint64) {
	calls := transfer.NewCalls(time.Now())
	r.config.Logger.Info("mover started", "move", id)
	defer r.progress.Delete(id)
	var move *clusterpb.OutgoingMove
	readMove := func(current *catalog.Catalog, _ uint64) { move = current.GetMove(id) }
	if r.InspectCatalog(readMove); move == nil {
		return
	}
	running := mover.New(calls, r.config.Mover, move)
	var warmer Warmer
	if r.config.NewWarmer != nil {
		warmer = r.config.NewWarmer(move.Spec.Partition)
		defer warmer.Close()
		running.IsWarm = warmer.IsWarm
	}
	var decision clusterpb.OutgoingMove_Decision
	_ = transfer.Run(ctx, calls, r.CallPeer, func() bool {
		if r.InspectCatalog(readMove); move == nil {
			return true
		}
		if move.Decision != decision {
			decision = move.Decision
			r.config.Logger.Info("move decided", "move", id, "decision", decision.String(),
				"abort_reason", move.AbortReason)
		}
		isDone := running.Step(move, r.config.Group.GetGroupAddress())
		if warmer != nil {
			warmer.SetCopy(ctx, running.FindCopyToWarm())
		}
		r.progress.Store(id, running.GetProgress())
		return isDone
	})
}

func (r *Replica) runResolver(ctx context.Context, name string, id uint64) {
	calls := transfer.NewCalls(time.Now())
	resolver := mover.NewResolver(calls, r.config.Address, name, id)
	_ = transfer.Run(ctx, calls, r.CallPeer, func() bool {
		var record *clusterpb.PartitionRecord
		var store *clusterpb.StoreRecord
		isCatalogCurrent := r.config.Group.IsCatalogCurrent()
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			record = current.GetPartition(name)
			store = current.GetStore(record.GetStoreId())
		})
		if !isCatalogCurrent {
			return resolver.Step(record, store, nil) // The log may have more chunks than the catalog shows.
		}
		return resolver.Step(record, store, r.GetCopy(record.GetStoreId()).getState())
	})
}
