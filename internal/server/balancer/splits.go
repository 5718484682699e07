package balancer

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/keysample"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const (
	// A split for traffic needs two samples of the keys that agree. They are a twentieth of the window apart, and at most
	// maxSampleGap.
	maxSampleGap = 10 * time.Second
	// They agree if, beyond their random error, no key has a share of the requests below it that differs by maxDrift.
	maxDrift = 0.2
	// minPartShare is the smallest fraction of a range's requests that a part gets.
	minPartShare = 0.01
)

type timedSample struct {
	*bulkmoverpb.KeySample
	time time.Time
}

// cut is the start of one part of a split, and the fraction of the range's requests that are for it or a higher key.
type cut struct {
	key        []byte
	upperShare float64
}

// runSplit returns nil if it is too early for the split, or a passing fault has prevented it.
func (b *Balancer) runSplit(ctx context.Context, settings *bulkmoverpb.BalancerSettings, split rebalance.Split) *bulkmoverpb.BalancerAction {
	cuts, err := b.findCuts(ctx, settings, split)
	partition, dividedShare, cutCount := messagepb.GetPartitionName(split.Range.Name), 0.0, 0
	b.decisionMutex.RLock()
	defer b.decisionMutex.RUnlock()
	for _, each := range cuts {
		if err = b.cluster.SplitPartition(ctx, settings, partition, each.key); err != nil {
			break
		}
		b.mutex.Lock()
		b.loads.divideRange(split.Range.Name, messagepb.FormatRangeName(partition, each.key), each.key, (each.upperShare-dividedShare)/(1-dividedShare))
		b.mutex.Unlock()
		dividedShare, cutCount = each.upperShare, cutCount+1
	}
	if cutCount > 0 {
		return b.endAction(newSplitAction(split), nil)
	}
	if isFinalRefusal(err) {
		return b.endAction(newSplitAction(split), err)
	}
	b.logFailure("split a range", err)
	return nil
}

// findCuts returns the cuts of split, from the highest key. It returns none, and no error, while it lacks the second sample.
func (b *Balancer) findCuts(ctx context.Context, settings *bulkmoverpb.BalancerSettings, split rebalance.Split) ([]cut, error) {
	name := split.Range.Name
	if split.Shares == nil {
		return b.findMiddleCut(ctx, name)
	}
	b.mutex.Lock()
	first, hasFirst := b.keySamples[name]
	b.mutex.Unlock()
	if hasFirst && b.getTime().Sub(first.time) < min(getWindow(settings)/maxPeriodsPerWindow, maxSampleGap) {
		return nil, nil
	}
	sample, err := b.cluster.SampleKeys(ctx, name)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !hasFirst {
		b.keySamples[name] = timedSample{sample, b.getTime()}
		return nil, nil
	}
	delete(b.keySamples, name)
	return selectCuts(messagepb.GetPartitionName(name), first.KeySample, sample, split.Shares)
}

// findMiddleCut returns the cut that halves the bytes of the range with name.
func (b *Balancer) findMiddleCut(ctx context.Context, name string) ([]cut, error) {
	plan, err := b.cluster.FindMiddleKey(ctx, name)
	if err != nil {
		return nil, err
	}
	sample, err := b.cluster.SampleKeys(ctx, name)
	if err != nil {
		return nil, err
	}
	middle := cut{key: plan.Key, upperShare: 0.5}
	if total := keysample.SumRates(sample.Keys); total > 0 {
		index, _ := slices.BinarySearchFunc(sample.Keys, plan.Key, func(each *bulkmoverpb.KeySample_Key, key []byte) int { return bytes.Compare(each.Key, key) })
		middle.upperShare = keysample.SumRates(sample.Keys[index:]) / total
	}
	return []cut{middle}, nil
}

// selectCuts returns the boundaries that come nearest to giving the parts their shares, from the highest key. Otherwise
// it returns a final refusal with the cause.
func selectCuts(partition string, first, second *bulkmoverpb.KeySample, shares []float64) (cuts []cut, err error) {
	randomError := 2 / math.Sqrt(float64(max(min(first.SampledRequestCount, second.SampledRequestCount), 1)))
	merged := keysample.MergeSamples(nil, first, second)
	merged.AtomicPrefix = second.AtomicPrefix
	for _, key := range merged.Keys {
		key.RequestsPerSecond /= 2
	}
	if drift := measureDrift(first, second); drift > maxDrift+randomError {
		return nil, messagepb.NewInvalid("a split cannot relieve partition %q: %.0f%% of the range's requests have moved to other keys "+
			"between two samples, as with appends at one end; begin its keys with a hash or a shard number", partition, 100*drift)
	}
	halving, err := keysample.PlanSplit(partition, merged)
	if err != nil {
		return nil, err
	}
	prefixes, total := keysample.SumByPrefix(merged.Keys, merged.AtomicPrefix), keysample.SumRates(merged.Keys)
	// Each cut is the start of prefixes[index]. The lowest prefix stays in the lowest part.
	index, upperShare, dividedShare := len(prefixes), 0.0, 0.0
	for _, share := range shares {
		for index > 1 {
			next := upperShare + prefixes[index-1].RequestsPerSecond/total
			if math.Abs(next-dividedShare-share) > math.Abs(upperShare-dividedShare-share) && upperShare-dividedShare >= minPartShare {
				break
			}
			index, upperShare = index-1, next
		}
		if upperShare-dividedShare >= minPartShare && upperShare <= 1-minPartShare {
			cuts, dividedShare = append(cuts, cut{prefixes[index].Key, upperShare}), upperShare
		}
	}
	if len(cuts) == 0 {
		cuts = []cut{{halving.Key, halving.UpperShare}}
	}
	return cuts, nil
}

// measureDrift returns the largest difference between the samples in the share of the requests below any prefix.
func measureDrift(first, second *bulkmoverpb.KeySample) (drift float64) {
	type change struct {
		key   []byte
		share float64
	}
	var changes []change
	for sample, sign := range map[*bulkmoverpb.KeySample]float64{first: 1, second: -1} {
		total := keysample.SumRates(sample.Keys)
		for _, prefix := range keysample.SumByPrefix(sample.Keys, second.AtomicPrefix) {
			changes = append(changes, change{prefix.Key, sign * prefix.RequestsPerSecond / total})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return bytes.Compare(a.key, b.key) })
	difference := 0.0
	for index, each := range changes {
		if difference += each.share; index+1 == len(changes) || !bytes.Equal(each.key, changes[index+1].key) {
			drift = max(drift, math.Abs(difference))
		}
	}
	return drift
}
