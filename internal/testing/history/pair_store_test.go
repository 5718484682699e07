package history

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// memoryBatchStore serves one worker. It omits the condition and the mutation at the given indexes.
type memoryBatchStore struct {
	omittedCondition, omittedMutation int
	values                            map[string]string
	readCount                         int
	stop                              func() // called at the 300th read
}

func (s *memoryBatchStore) MultiGet(_ context.Context, _ string, keys [][]byte) (results []*bulkmoverpb.GetResponse, _ error) {
	if s.readCount++; s.readCount == 300 {
		s.stop()
	}
	for _, key := range keys {
		results = append(results, &bulkmoverpb.GetResponse{Value: []byte(s.values[string(key)]), Found: s.values[string(key)] != ""})
	}
	return results, nil
}

func (s *memoryBatchStore) Batch(_ context.Context, _ string, mutations []*bulkmoverpb.Mutation) error {
	for index, mutation := range mutations {
		if index != s.omittedMutation {
			s.values[string(mutation.Key)] = string(mutation.Value)
		}
	}
	return nil
}

func (s *memoryBatchStore) ConditionalBatch(
	ctx context.Context, partition string, conditions []*bulkmoverpb.Condition, mutations []*bulkmoverpb.Mutation,
) (bool, error) {
	if slices.ContainsFunc(conditions, func(condition *bulkmoverpb.Condition) bool {
		return slices.Index(conditions, condition) != s.omittedCondition &&
			s.values[string(condition.Key)] != string(condition.ExpectedValue)
	}) {
		return false, nil
	}
	return true, s.Batch(ctx, partition, mutations)
}

func TestPairStoreExposesPartialBatchesAndIgnoredConditions(t *testing.T) {
	for _, test := range []struct {
		omittedCondition, omittedMutation int
		expected                          error
	}{{-1, -1, nil}, {0, -1, ErrNotLinearizable}, {1, -1, ErrNotLinearizable}, {-1, 1, ErrNotLinearizable}} {
		store := &memoryBatchStore{
			omittedCondition: test.omittedCondition, omittedMutation: test.omittedMutation, values: map[string]string{},
		}
		// A recorder does not know the values of the previous one, so its first swaps expect absent keys that exist.
		merged := &History{}
		for seed := range uint64(4) {
			ctx, cancel := context.WithCancel(t.Context())
			store.readCount, store.stop = 0, cancel
			recorded := Record(ctx, PairStore{store}, Config{Seed: seed, WorkerCount: 1, KeyCount: 100, Interval: time.Microsecond})
			merged.Operations = append(merged.Operations, recorded.Operations...)
			cancel()
		}
		if err := merged.Check(time.Minute, 0); !errors.Is(err, test.expected) {
			t.Errorf("%+v: Check returned %v", test, err)
		}
	}
}
