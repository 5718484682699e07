package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// BatchStore is the part of *client.Client that PairStore calls.
type BatchStore interface {
	MultiGet(ctx context.Context, partition string, keys [][]byte) ([]*bulkmoverpb.GetResponse, error)
	Batch(ctx context.Context, partition string, mutations []*bulkmoverpb.Mutation) error
	ConditionalBatch(
		ctx context.Context, partition string, conditions []*bulkmoverpb.Condition, mutations []*bulkmoverpb.Mutation,
	) (bool, error)
}

// PairStore is a Store that keeps each value under two keys, and changes both in one batch. Its history is
// linearizable only if batches are atomic and every condition is evaluated atomically with its batch.
type PairStore struct{ Batches BatchStore }

func listPairKeys(key []byte) [][]byte {
	return [][]byte{slices.Concat(key, []byte(".0")), slices.Concat(key, []byte(".1"))}
}

// newPairMutations deletes the pair if value is nil.
func newPairMutations(key, value []byte) (mutations []*bulkmoverpb.Mutation) {
	for _, pairKey := range listPairKeys(key) {
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: pairKey, Value: value, Delete: value == nil})
	}
	return mutations
}

// Get returns a value that no write carries if the two keys differ.
func (s PairStore) Get(ctx context.Context, partition string, key []byte) ([]byte, bool, error) {
	results, err := s.Batches.MultiGet(ctx, partition, listPairKeys(key))
	if err != nil {
		return nil, false, err
	}
	if !bytes.Equal(results[0].Value, results[1].Value) {
		return fmt.Appendf(nil, "(partial batch: %q and %q)", results[0].Value, results[1].Value), true, nil
	}
	return results[0].Value, results[0].Found, nil
}

// Put implements Store.
func (s PairStore) Put(ctx context.Context, partition string, key, value []byte) error {
	return s.Batches.Batch(ctx, partition, newPairMutations(key, value))
}

// Delete implements Store.
func (s PairStore) Delete(ctx context.Context, partition string, key []byte) error {
	return s.Put(ctx, partition, key, nil)
}

// CompareAndSwap requires an absent pair if expected is nil. One of its two conditions always holds, and the last byte
// of value selects which, so a store that ignores either one is detected.
func (s PairStore) CompareAndSwap(ctx context.Context, partition string, key, expected, value []byte) (bool, error) {
	conditions := []*bulkmoverpb.Condition{{Key: key, ExpectedAbsent: true}, {Key: key, ExpectedAbsent: true}}
	index := value[len(value)-1] % 2
	conditions[index] = &bulkmoverpb.Condition{
		Key: listPairKeys(key)[index], ExpectedValue: expected, ExpectedAbsent: expected == nil,
	}
	return s.Batches.ConditionalBatch(ctx, partition, conditions, newPairMutations(key, value))
}

// PutIfAbsent implements Store.
func (s PairStore) PutIfAbsent(ctx context.Context, partition string, key, value []byte) (bool, error) {
	return s.CompareAndSwap(ctx, partition, key, nil, value)
}
