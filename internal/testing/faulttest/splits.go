package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// rowPrefixBytes makes each row one atomic prefix. It also keeps the two keys of each pair together.
	rowPrefixBytes = len("row/00000")
	maxRangeCount  = 48
	// mergedRangeCount is about the number of ranges at which merges are as frequent as splits.
	mergedRangeCount = 6

	countSplits, countMerges, countRangeMoves = "splits", "merges", "completed ranges"
)

// testRange is a range of a testPartition, and its owner after the latest move that has ended.
type testRange struct {
	startKey []byte
	group    atomic.Uint64
}

// listRanges returns the ranges in key order.
func (p *testPartition) listRanges() []*testRange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.ranges)
}

// findRange returns the range that holds key, and its index.
func (p *testPartition) findRange(key []byte) (*testRange, int) {
	ranges := p.listRanges()
	index := len(ranges) - 1
	for bytes.Compare(ranges[index].startKey, key) > 0 {
		index--
	}
	return ranges[index], index
}

func (p *testPartition) hasRangeIn(group uint64) bool {
	return slices.ContainsFunc(p.listRanges(), func(part *testRange) bool { return part.group.Load() == group })
}

func drawSplitKey(random *rand.Rand, partition *testPartition) []byte {
	if random.IntN(8) == 0 {
		return []byte(drawElement(random, []string{historyKeyPrefix, historyKeyPrefix + "p", "row/"}))
	}
	return formatKey(random.IntN(len(partition.model.rows)), 0)[:rowPrefixBytes]
}

// runSplits splits the partition, and moves and merges its ranges, until ctx ends. Each operation follows the previous one at once.
func (r *run) runSplits(ctx context.Context, partition *testPartition) {
	random := r.newRandom("splits " + partition.name)
	for sequence := 0; ctx.Err() == nil; sequence++ {
		key := drawSplitKey(random, partition)
		if len(partition.listRanges()) < maxRangeCount && random.IntN(4) > 0 {
			r.fail(r.splitPartition(partition, key))
		}
		if random.IntN(4) > 0 {
			moved, _ := partition.findRange(drawElement(random, [][]byte{key, key, key[:len(key)-1]}))
			r.moveRange(random, partition, append([]byte{}, moved.startKey...), sequence)
		}
		// The number of ranges wanders around mergedRangeCount, and sometimes returns to one.
		for attempt := 0; ctx.Err() == nil && random.IntN(len(partition.listRanges())+mergedRangeCount) > mergedRangeCount; attempt++ {
			r.fail(r.mergeRandomRanges(random, partition, fmt.Sprint(partition.name, "/", sequence, "/merge/", attempt)))
		}
	}
}

func (r *run) splitPartition(partition *testPartition, key []byte) error {
	parent, index := partition.findRange(key)
	r.triggers.fire(triggerCutover, &bulkmoverpb.Move{SourceGroup: parent.group.Load(), DestinationGroup: parent.group.Load()})
	var result *bulkmoverpb.Partition
	if err := r.waitUntil(fmt.Sprintf("%s is split at %q", partition.name, key), func(ctx context.Context) (err error) {
		result, err = r.admin.SplitPartition(ctx, &bulkmoverpb.SplitPartitionRequest{Name: partition.name, Key: key})
		return err
	}); err != nil {
		return err
	}
	if !bytes.Equal(parent.startKey, key) {
		upper := &testRange{startKey: key}
		upper.group.Store(parent.group.Load())
		partition.mutex.Lock()
		partition.ranges = slices.Insert(partition.ranges, index+1, upper)
		partition.mutex.Unlock()
		r.events.Printf("%s is split at %q in group %d", partition.name, key, parent.group.Load())
		r.addCount(sectionMoves, countSplits, 1)
	}
	return partition.checkRanges(fmt.Sprintf("the split at %q", key), result)
}

// mergeRandomRanges moves a range to the group of its lower neighbor, and merges the two unless that move aborts.
func (r *run) mergeRandomRanges(random *rand.Rand, partition *testPartition, requestID string) error {
	ranges := partition.listRanges()
	index := 1 + random.IntN(len(ranges)-1)
	group, key := ranges[index-1].group.Load(), ranges[index].startKey
	if ranges[index].group.Load() != group {
		request := &bulkmoverpb.StartMoveRequest{Partition: partition.name, RangeKey: key, DestinationGroup: group, RequestId: requestID}
		if move, err := r.runMove(random, partition, request, actionNone); err != nil || !isCompleted(move) {
			return err
		}
	}
	var result *bulkmoverpb.Partition
	if err := r.waitUntil(fmt.Sprintf("%s is merged at %q", partition.name, key), func(ctx context.Context) (err error) {
		r.triggers.fire(triggerCutover, &bulkmoverpb.Move{SourceGroup: group, DestinationGroup: group})
		result, err = r.admin.MergePartition(ctx, &bulkmoverpb.MergePartitionRequest{Name: partition.name, Key: key})
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			r.events.Printf("a merge has failed, and is requested again: %v", err)
			r.addCount(sectionMoves, "failed merges", 1)
		}
		return err
	}); err != nil {
		return err
	}
	partition.mutex.Lock()
	partition.ranges = slices.Delete(partition.ranges, index, index+1)
	partition.mutex.Unlock()
	r.events.Printf("%s is merged at %q in group %d", partition.name, key, group)
	r.addCount(sectionMoves, countMerges, 1)
	return partition.checkRanges(fmt.Sprintf("the merge at %q", key), result)
}

func (p *testPartition) checkRanges(operation string, result *bulkmoverpb.Partition) error {
	if !slices.EqualFunc(result.Ranges, p.listRanges(), func(actual *bulkmoverpb.Partition, expected *testRange) bool {
		return bytes.Equal(actual.Bounds.GetStartKey(), expected.startKey) && actual.Group == expected.group.Load()
	}) {
		return fmt.Errorf("%s has returned unexpected ranges of %s: %v", operation, p.name, result.Ranges)
	}
	return nil
}
