package scenario

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

func TestConditionalBatchesAreLinearizableAcrossAMove(t *testing.T) {
	c := startCluster(t)
	name := c.newRecordSet("pairs", sourceGroup).partition
	ctx, cancel := context.WithCancel(c.newContext())
	recorded := make(chan *history.History, 1)
	go func() {
		recorded <- history.Record(ctx, history.PairStore{Batches: c.client},
			history.Config{Partition: name, KeyCount: 1, Interval: 2 * time.Millisecond})
	}()
	c.runCommand("move start %s --to %d", name, destinationGroup)
	c.runCommand("move start %s --to %d", name, sourceGroup)
	cancel()
	result := <-recorded
	c.requireNoError(result.Check(time.Minute, 0))
	swapCounts := map[bool]int{}
	for _, operation := range result.Operations {
		if operation.Kind == history.KindCompareAndSwap && operation.Outcome == history.OutcomeOK {
			swapCounts[operation.Swapped]++
		}
	}
	if len(swapCounts) != 2 {
		t.Errorf("the counts of batches by result are %v; expected applied and unapplied ones", swapCounts)
	}
}

func TestConditionalBatchIsRefusedUntilTheUpgradeIsFinalized(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	name, key := c.newRecordSet("gated", sourceGroup).partition, []byte("key")
	putIfAbsent := func() (bool, error) {
		return c.client.ConditionalBatch(c.newContext(), name,
			[]*bulkmoverpb.Condition{{Key: key, ExpectedAbsent: true}}, []*bulkmoverpb.Mutation{{Key: key}})
	}
	if _, err := putIfAbsent(); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("at the previous release, ConditionalBatch returned %v; expected a final refusal", err)
	}
	for index := range 3 {
		c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(index)...)
	}
	if _, err := putIfAbsent(); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "finalize-upgrade") {
		t.Errorf("before the finalization, ConditionalBatch returned %v; expected a final refusal", err)
	}
	c.runCommand("cluster finalize-upgrade")
	if isApplied, err := putIfAbsent(); !isApplied || err != nil {
		t.Errorf("after the finalization, ConditionalBatch returned %t and %v", isApplied, err)
	}
}
