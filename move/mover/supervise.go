package mover

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/internal/server/warming"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// Supervisor runs the movers and resolvers of a replica while it leads.
type Supervisor struct {
	replica *replica.Replica
	config  Config
	execute transfer.Executor
	warmer  *warming.Sender
	logger  *slog.Logger

	// progress maps the move ID of each running mover to its immutable report after its latest Step.
	progress sync.Map
}

// NewSupervisor returns a supervisor that has not started.
func NewSupervisor(
	local *replica.Replica, config Config, execute transfer.Executor, warmer *warming.Sender, logger *slog.Logger,
) *Supervisor {
	return &Supervisor{replica: local, config: config, execute: execute, warmer: warmer, logger: logger}
}

// GetProgress returns the report of the running mover of move id, or nil.
func (s *Supervisor) GetProgress(id uint64) *messagepb.MoveProgress {
	value, _ := s.progress.Load(id)
	progress, _ := value.(*messagepb.MoveProgress)
	return progress
}

// Run returns once ctx has ended and every mover has stopped.
func (s *Supervisor) Run(ctx context.Context) {
	for s.replica.GetChangeSignal().WaitUntil(ctx, func() bool { return s.replica.GetLeadership().IsLeader }) == nil && ctx.Err() == nil {
		s.runTerm(ctx, s.replica.GetLeadership())
	}
}

// runTerm starts a worker for each move that needs one, until the leadership changes.
func (s *Supervisor) runTerm(ctx context.Context, leadership replica.Leadership) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// running has the move IDs that have a worker. A group is never both ends of one move.
	var running sync.Map
	startOnce := func(id uint64, run func()) {
		if _, isRunning := running.LoadOrStore(id, true); !isRunning {
			workers.Go(func() {
				defer running.Delete(id)
				run()
			})
		}
	}
	_ = s.replica.GetChangeSignal().WaitUntil(ctx, func() bool {
		if !leadership.IsLeader || s.replica.GetLeadership() != leadership {
			return true
		}
		s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			for _, id := range current.ListUnfinishedMoves() {
				startOnce(id, func() { s.runMover(ctx, id) })
			}
			for _, name := range current.ListPartitions(catalog.Incoming) {
				id := current.GetPartition(name).Incoming.Id
				startOnce(id, func() { s.runResolver(ctx, name, id) })
			}
		})
		return false
	})
}

func (s *Supervisor) runMover(ctx context.Context, id uint64) {
	calls := transfer.NewCalls(time.Now())
	s.logger.Info("mover started", "move", id)
	defer s.progress.Delete(id)
	var running *Mover
	var destinationCaches *warming.Move
	defer func() {
		if destinationCaches != nil {
			destinationCaches.Close()
		}
	}()
	var decision clusterpb.OutgoingMove_Decision
	_ = transfer.Run(ctx, calls, s.execute, func() bool {
		var move *clusterpb.OutgoingMove
		s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { move = current.GetMove(id) })
		if move == nil {
			return true
		}
		if move.Decision != decision {
			decision = move.Decision
			s.logger.Info("move decided", "move", id, "decision", decision.String(), "abort_reason", move.AbortReason)
		}
		if running == nil {
			running, destinationCaches = New(calls, s.config, move), s.warmer.NewMove(move.Spec.Partition)
			running.IsWarm = destinationCaches.IsWarm
		}
		isDone := running.Step(move, s.replica.GetGroupAddress())
		destinationCaches.SetCopy(ctx, running.FindCopyToWarm())
		s.progress.Store(id, running.GetProgress())
		return isDone
	})
}

func (s *Supervisor) runResolver(ctx context.Context, name string, id uint64) {
	calls := transfer.NewCalls(time.Now())
	resolver := NewResolver(calls, s.config.Address, name, id)
	_ = transfer.Run(ctx, calls, s.execute, func() bool {
		var record *clusterpb.PartitionRecord
		s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { record = current.GetPartition(name) })
		report := &clusterpb.StoreReport{}
		if local := s.replica.GetCopies().Get(record.GetStoreId()); local != nil {
			local.FillReport(report)
		}
		resolver.MayBeComplete = report.State == nil || report.HasFullCoverage
		return resolver.Step(record)
	})
}
