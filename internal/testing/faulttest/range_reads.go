package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	// The rows lie between these keys, so nearly every split separates them. Both hold a counter. The trailing one only ever
	// advances to the value of the leading one, and that only advances from the value of the trailing one.
	leadingCounterKey, trailingCounterKey = historyKeyPrefix + "counter", "tail/counter"

	// recreatedName is a partition that is split, dropped and created again. The balancer may move it, as it does copyName.
	recreatedName      = copyName + "-recreated"
	maxRecreationPause = 4 * time.Second
	// recreatedCallCount is the number of batches, and of reads, in each creation.
	recreatedCallCount = 10

	countRecreations = "split partitions dropped"
)

var counterKeys = [][]byte{[]byte(leadingCounterKey), []byte(trailingCounterKey)}

// readCounters requires that a MultiGet across ranges is one instant. counters is nil after a retryable failure.
func (r *run) readCounters(ctx context.Context, partition *testPartition) (counters []int, _ error) {
	results, err := r.loadClient.MultiGet(ctx, partition.name, counterKeys)
	if outcome, err := r.recordOutcome("multi-get across ranges", err); outcome != history.OutcomeOK {
		return nil, err
	}
	for _, result := range results {
		counter, _ := strconv.Atoi(string(result.Value)) // An absent key counts as 0.
		counters = append(counters, counter)
	}
	if lead := counters[0] - counters[1]; lead != 0 && lead != 1 {
		return nil, fmt.Errorf("a MultiGet of %q returned %v, which the keys never had at one instant", counterKeys, counters)
	}
	return counters, nil
}

// advanceCounters advances each counter once, beside reads of both. A delayed swap cannot break their order.
func (r *run) advanceCounters(ctx context.Context, _ *rand.Rand, partition *testPartition) error {
	counters, err := r.readCounters(ctx, partition)
	if counters == nil {
		return err
	}
	return runBesideReads(func() error {
		for _, key := range counterKeys[counters[0]-counters[1]:] {
			request := &bulkmoverpb.CompareAndSwapRequest{Partition: partition.name, Key: key, Value: fmt.Append(nil, counters[1]+1)}
			if request.ExpectedAbsent = counters[1] == 0; !request.ExpectedAbsent {
				request.ExpectedValue = fmt.Append(nil, counters[1])
			}
			_, err := bulkmoverpb.NewKVClient(r.loadClient).CompareAndSwap(ctx, request)
			if outcome, err := r.recordOutcome("counter swap", err); outcome != history.OutcomeOK {
				return err
			}
		}
		return nil
	}, func() error {
		_, err := r.readCounters(ctx, partition)
		return err
	})
}

// runBesideReads calls write once, and read twice meanwhile.
func runBesideReads(write, read func() error) error {
	var calls errgroup.Group
	calls.Go(write)
	calls.Go(func() error { return errors.Join(read(), read()) })
	return calls.Wait()
}

// runRecreations creates, splits and drops recreatedName until ctx ends. loadClient keeps each creation's ranges.
func (r *run) runRecreations(ctx context.Context) {
	random := r.newRandom("recreations")
	for notify.Sleep(ctx, drawDuration(random, maxRecreationPause)) == nil && r.ctx.Err() == nil {
		if err := r.checkRecreation(uint64(1 + random.IntN(dataGroupCount))); err != nil {
			r.fail(fmt.Errorf("partition %s: %w", recreatedName, err))
		}
	}
}

func (r *run) checkRecreation(group uint64) error {
	r.requests.recreationMutex.Lock()
	defer r.requests.recreationMutex.Unlock()
	if err := r.waitUntil(recreatedName+" is created", func(ctx context.Context) error {
		_, err := r.admin.CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: recreatedName, Group: group})
		if err != nil {
			// An earlier attempt can have created it.
			if _, _, readError := r.operator.Get(ctx, recreatedName, counterKeys[0]); readError == nil {
				return nil
			}
		}
		return err
	}); err != nil {
		return err
	}
	for counter := range recreatedCallCount {
		if err := runBesideReads(func() error { return r.writeEqualValues(counter) }, r.checkEqualValues); err != nil {
			return err
		}
	}
	if err := r.waitUntil(recreatedName+" is split", func(ctx context.Context) error {
		prefix := &bulkmoverpb.SetAtomicPrefixRequest{Name: recreatedName, AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: 1}}
		_, err := r.admin.SetAtomicPrefix(ctx, prefix)
		if err == nil {
			_, err = r.admin.SplitPartition(ctx, &bulkmoverpb.SplitPartitionRequest{Name: recreatedName, Key: []byte("m")})
		}
		return err
	}); err != nil {
		return err
	}
	if err := r.checkEqualValues(); err != nil {
		return err
	}
	r.addCount(sectionActions, countRecreations, 1)
	return r.dropPartition(recreatedName)
}

// writeEqualValues sets both counterKeys of recreatedName in one batch.
func (r *run) writeEqualValues(counter int) error {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	value := fmt.Append(nil, counter)
	// The batch uses the other client, so that a read is the first call of loadClient with the outdated ranges.
	_, err := r.recordOutcome("batch after a creation", r.operator.Batch(ctx, recreatedName,
		[]*bulkmoverpb.Mutation{{Key: counterKeys[0], Value: value}, {Key: counterKeys[1], Value: value}}))
	return err
}

func (r *run) checkEqualValues() error {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	results, err := r.loadClient.MultiGet(ctx, recreatedName, counterKeys)
	if outcome, err := r.recordOutcome("multi-get after a creation", err); outcome != history.OutcomeOK {
		return err
	}
	if !bytes.Equal(results[0].Value, results[1].Value) {
		return fmt.Errorf("a MultiGet returned %v, which is half of a batch", results)
	}
	return nil
}
