package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const requestInterval = 10 * time.Millisecond

// Every call of an aborted move and of a move there and back is repeated after they have ended.
func TestCallsOfEndedMovesHaveNoEffect(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		var recorded []heldCall
		s.interceptCall = func(_ *node, request proto.Message, deliver func()) bool {
			if asCommand(request).GetWrite() == nil {
				recorded = append(recorded, heldCall{request, deliver})
			}
			return false
		}
		aborted := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCopiedBytes(aborted, 1)
		aborted.isCancelled = true
		s.waitForAbort(aborted, operatorAbortReason)
		for range 2 {
			s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}), time.Minute)
		}
		s.finishMoves()
		s.interceptCall = nil
		s.onCommit = func(_ *group, command *clusterpb.Command) {
			if command.GetBeginIncoming() != nil || command.GetIngest() != nil || command.GetFreeze() != nil ||
				command.GetCommitMove() != nil {
				s.failf("the repeated command {%v} is accepted", command)
			}
		}
		refusedCount := s.counts["command refused at apply"]
		deliverCalls(recorded)
		s.runFor(10 * time.Second)
		if s.counts["command refused at apply"] < refusedCount+10 || s.models[0].epoch != 3 {
			s.failf("%d repeated commands were refused, and the epoch is %d, expected 3",
				s.counts["command refused at apply"]-refusedCount, s.models[0].epoch)
		}
	})
}

func TestRepairCopiesOnlyWhatItsPeersCover(t *testing.T) {
	runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		s.runFor(checkpointInterval + time.Second)
		follower := move.destination.listFollowers()[0]
		follower.wipeDisk()()
		s.waitUntil("the repair has finished", time.Minute, func() bool { return s.counts["repair finished"] > 0 })
		if state := follower.stores[move.spec.Id].state; !hasSameCoverage(state, move.getIncomingState()) ||
			s.counts["export outside the coverage"] > 0 {
			s.failf("the repair ended with {%v} after %d exports outside the coverage",
				state, s.counts["export outside the coverage"])
		}
		move.setPaused(false)
		s.waitForCommit(move, time.Minute)
	})
}

func TestMoveAbortsBelowTheChangeIndexFloor(t *testing.T) {
	config := newConfig(1, 60)
	config.retainedChangeIndexLimit = 1000
	runScenario(t, config, requestInterval, func(s *simulation) {
		move := s.pauseInMidCopy()
		// A majority of full disks keeps the paused move from sending its changes.
		move.destination.setDiskLow(2, true)
		s.runFor(20 * time.Second)
		move.destination.setDiskLow(groupSize, false)
		move.setPaused(false)
		s.waitForAbort(move, "no longer reaches back")
	})
}

func TestRepairCopiesInFullOnlyBelowTheFloor(t *testing.T) {
	for changeIndexLimit, expectedCount := range map[int]int{100_000: 0, 500: 1} {
		config := newConfig(1, 8)
		config.changeIndexLimit = changeIndexLimit
		s := runScenario(t, config, requestInterval,
			func(s *simulation) { s.missTruncatedWrites(s.groups[0].listFollowers()[0]) })
		if count := s.counts["repair from an empty store"]; count != expectedCount ||
			(s.counts["chunk exported"] > 0) != (expectedCount > 0) {
			t.Errorf("change index limit %d: %d full copies with %d chunks, expected %d",
				changeIndexLimit, count, s.counts["chunk exported"], expectedCount)
		}
	}
}

// A repair raises its replica's floor, so the move must take its changes from the one other replica.
func TestRepairedReplicasExportNoOlderChanges(t *testing.T) {
	runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		move, _ := s.pauseAndRepairFollowers()
		move.setPaused(false)
		s.waitForCommit(move, time.Minute)
		s.requireEvents("export below the floor")
		s.requireRestartCount(0)
	})
}

// A change batch that ends at its own snapshot applies after a chunk from a newer one. The repair then
// has full coverage, and still must not finish.
func TestRepairFinishesOnlyAtItsNewestSnapshot(t *testing.T) {
	runScenario(t, newConfig(1, 1), time.Hour, func(s *simulation) {
		g := s.groups[0]
		writeLargeRecord := func() {
			s.sendWrite(g.getLeader(), s.models[0], []record{{0, s.allocateID()}})
			s.runFor(500 * time.Millisecond)
		}
		s.runFor(checkpointInterval + time.Second)
		splits := s.holdCalls(isRequestOf[*clusterpb.SplitRangeRequest])
		follower := g.listFollowers()[0]
		follower.wipeDisk()()
		s.waitUntil("the repair plans its chunks", time.Minute, func() bool { return len(*splits) > 0 })
		writeLargeRecord()
		held := s.holdCalls(func(to *node, request proto.Message) bool {
			if changes := asExport(request).GetChanges(); changes != nil {
				changes.SnapshotBounds = nil // The batch then lists the uncovered key, and has a download to hold.
			}
			return asExport(request).GetRange() != nil || isRequestOf[*clusterpb.StageFileRequest](to, request)
		})
		deliverCalls(*splits)
		s.waitUntil("the chunk's export and the change batch's download are held", time.Minute,
			func() bool { return len(*held) == 2 })
		s.interceptCall = nil
		writeLargeRecord()
		deliverCalls((*held)[:1])
		s.runFor(time.Second)
		deliverCalls((*held)[1:])
		local := follower.stores[g.reference.GetPartition(s.models[0].name).StoreId]
		s.waitUntil("the change batch has applied", time.Second,
			func() bool { return local.state.Repair.GetExporterSummary() != nil })
		if !keyrange.IsFull(local.state.Coverage) ||
			local.state.Repair.ChangesThrough >= local.state.Repair.MaxExportIndex {
			s.failf("expected full coverage and data from a snapshot past the changes in {%v}", local.state)
		}
		s.waitUntil("the repair has finished", time.Second, func() bool { return s.counts["repair finished"] > 0 })
	})
}

// Change batches continue while one chunk is delayed, and must stop at that chunk's snapshot. Whether that cuts
// a batch short depends on the timing of the writes, so several seeds run.
func TestChangeBatchesDoNotPassAChunkInFlight(t *testing.T) {
	boundedCount := 0
	for seed := uint64(1); seed <= 6; seed++ {
		boundedCount += countBatchesBoundedByAChunk(t, seed)
	}
	if boundedCount == 0 {
		t.Error("no change batch ended before its snapshot")
	}
}

func countBatchesBoundedByAChunk(t *testing.T, seed uint64) (boundedCount int) {
	s := runScenario(t, newConfig(seed, 200), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCopiedBytes(move, 1)
		var delayed *clusterpb.File
		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			if batch := asCommand(request).GetIngest().GetTransfer().GetChanges(); batch.GetThrough() <
				batch.GetSnapshotIndex() {
				boundedCount++
			}
			stage, isStage := request.(*clusterpb.StageFileRequest)
			if isStage && delayed == nil {
				delayed = stage.File
			}
			return isStage && stage.File == delayed
		})
		s.runFor(transfer.UnreadExportTimeout - time.Second)
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitForCommit(move, time.Minute)
	})
	if s.counts["chunk rejected"] > 0 || s.counts["chunk exported"] != 200 {
		t.Errorf("%d of %d exported chunks were rejected, expected 0 of 200",
			s.counts["chunk rejected"], s.counts["chunk exported"])
	}
	return boundedCount
}

// With full coverage but chunks newer than the last change batch, the digests differ and that is no fault.
func TestDigestsAreComparedOnlyAtTheNewestExport(t *testing.T) {
	runScenario(t, newConfig(1, 6), requestInterval, func(s *simulation) {
		// The first change batch ends at its own snapshot, and so leaves its exporter's summary.
		held := s.holdCalls(isRequestOf[*clusterpb.SplitRangeRequest])
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(time.Second)
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitUntil("the coverage is full", time.Minute,
			func() bool { return keyrange.IsFull(move.getIncomingState().Coverage) })
		if state := move.getIncomingState(); state.Move.ExporterSummary == nil ||
			state.Summary.HasSameRecords(state.Move.ExporterSummary) || storemachine.IsComparable(state.Move) {
			s.failf("expected an exporter's summary that differs and is not comparable in {%v}", state)
		}
		s.waitForCommit(move, time.Minute)
	})
}

func TestDigestMismatchAbortsBeforeTheCommit(t *testing.T) {
	corruptions := map[string]func(*clusterpb.Ingest) (isCorrupted bool){
		"chunk": func(ingest *clusterpb.Ingest) bool {
			if len(ingest.Transfer.Chunks) > 0 {
				ingest.Transfer.Chunks[0].Summary.DigestLow++
			}
			return len(ingest.Transfer.Chunks) > 0
		},
		"final change batch": func(ingest *clusterpb.Ingest) bool {
			if changes := ingest.Transfer.Changes; ingest.PrepareAttempt != 0 {
				changes.ExporterSummary = proto.CloneOf(changes.ExporterSummary)
				changes.ExporterSummary.DigestHigh++
			}
			return ingest.PrepareAttempt != 0
		},
	}
	for name, corrupt := range corruptions {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(1, 6), requestInterval, func(s *simulation) {
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
				s.holdCalls(func(_ *node, request proto.Message) bool {
					if ingest := asCommand(request).GetIngest(); ingest != nil && !move.isDigestCorrupted {
						move.isDigestCorrupted = corrupt(ingest)
					}
					return false
				})
				s.waitForAbort(move, "digest mismatch")
			})
		})
	}
}

// The Commit of a first mover arrives while a second one, after more writes, has the partition frozen.
func TestCommitAppliesOnlyAtItsAttempt(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		var staleCommit *clusterpb.Command
		s.holdCalls(func(_ *node, request proto.Message) bool {
			if asCommand(request).GetCommitMove() != nil {
				staleCommit = asCommand(request)
			}
			return asCommand(request).GetCommitMove() != nil
		})
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitUntil("the commit is proposed", time.Minute, func() bool { return staleCommit != nil })
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = true })
		move.source.getLeader().transferLeadership()
		s.runFor(2 * time.Second)
		s.requireEvents("cutover attempt given up")

		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			return asCommand(request).GetIngest().GetPrepareAttempt() != 0
		})
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
		s.waitUntil("the second Prepare is proposed", time.Minute, func() bool { return len(*held) > 0 })
		staleUnfreeze := &clusterpb.Unfreeze{MoveId: move.spec.Id, Attempt: staleCommit.GetCommitMove().Attempt}
		for _, command := range []*clusterpb.Command{
			staleCommit, {Kind: &clusterpb.Command_Unfreeze{Unfreeze: staleUnfreeze}},
		} {
			move.source.getLeader().proposeCommand(command, func(proto.Message, error) {})
		}
		s.runFor(50 * time.Millisecond)
		if record := move.source.reference.GetPartition(move.model.name); record.State != catalog.Frozen {
			s.failf("the stale commands left the source at {%v}", record)
		}
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitForCommit(move, time.Minute)
	})
}

// No mover survives the commit, and only one source replica can tell the destination of it.
func TestDestinationLearnsTheCommitFromAnySourceReplica(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCommand(&s.onCommit, cutoverCommands["Commit"])
		heal := s.cutLinks(move.source.nodes, move.destination.nodes, true)
		s.runFor(5 * time.Second)
		if move.model.owner != move.source {
			s.failf("the destination activated the partition without the source's decision")
		}
		move.source.getLeader().crashProcess(true)
		move.source.nodes[slices.IndexFunc(move.source.nodes, (*node).isRunning)].crashProcess(true)
		heal()
		s.waitUntil("the destination owns the partition", maxWriteGap,
			func() bool { return move.model.owner == move.destination })
		for _, n := range move.source.nodes {
			n.startProcess()
		}
	})
}
