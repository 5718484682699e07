package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestCutoverCommitsOnlyTheDigestOfTheLeadersOwnCopy(t *testing.T) {
	const moveID, nodeID, lastWriteIndex, prepareIndex = 5, 4, 10, 20
	exported := &clusterpb.Summary{DigestLow: 1}
	newReport := func(index uint64, summary *clusterpb.Summary, isDisputed bool) *clusterpb.StoreReport {
		return &clusterpb.StoreReport{State: &clusterpb.StoreState{AppliedIndex: index, Summary: summary}, IsDisputed: isDisputed}
	}
	for name, own := range map[string]*clusterpb.StoreReport{
		"the same digest": newReport(lastWriteIndex, exported, false),
		"another digest":  newReport(lastWriteIndex, &clusterpb.Summary{DigestLow: 2}, false),
		"a disputed copy": newReport(lastWriteIndex, exported, true),
		"a lagging copy":  newReport(lastWriteIndex-1, exported, false),
	} {
		calls := transfer.NewCalls(time.Unix(1, 0))
		m := New(calls, Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: moveID}, Attempt: lastWriteIndex + 1})
		m.cutover.attempt = &attempt{
			deadline: calls.Now.Add(time.Second), index: lastWriteIndex + 1, lastWriteIndex: lastWriteIndex,
			prepareIndex: prepareIndex, summary: exported,
		}
		prepared := newReport(prepareIndex, exported, false)
		prepared.State.Coverage = keyrange.NewFull()
		prepared.State.Move = &clusterpb.Checkpoint{ChangesThrough: lastWriteIndex, ExporterSummary: exported}
		prepared.LeaderNodeId, prepared.Members = nodeID, []*clusterpb.Member{{NodeId: nodeID, Voter: true}}
		prepared.Partition = &clusterpb.PartitionRecord{Incoming: &clusterpb.IncomingMove{Id: moveID}}
		m.destination.latest = prepared
		m.destination.watcher.Replicas = []*transfer.WatchedReplica{{NodeID: nodeID, IsLive: true, Report: prepared}}
		isCommitted := false
		for range 2 {
			m.stepFrozen()
			started, _ := calls.Drain()
			for _, call := range started {
				if command, isCommand := call.Request.(*clusterpb.Command); isCommand {
					isCommitted = isCommitted || command.GetCommitMove() != nil
				} else {
					calls.Deliver(call.ID, own, nil)
				}
			}
		}
		if expected := name == "the same digest"; isCommitted != expected {
			t.Errorf("%s: committed: %t; expected %t", name, isCommitted, expected)
		}
	}
}
