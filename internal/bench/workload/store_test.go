package workload

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// memoryStore is a linearizable Store of one partition.
type memoryStore struct {
	mutex   sync.Mutex
	records map[string][]byte
	version uint64
	// interceptPut, if set, decides whether and when to call apply, and what Put returns.
	interceptPut func(apply func()) error
}

func (s *memoryStore) Get(_ context.Context, _ string, key []byte) ([]byte, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, found := s.records[string(key)]
	return value, found, nil
}

func (s *memoryStore) Put(ctx context.Context, partition string, key, value []byte) error {
	mutations := []*bulkmoverpb.Mutation{{Key: bytes.Clone(key), Value: bytes.Clone(value)}}
	if s.interceptPut != nil {
		return s.interceptPut(func() { _ = s.Batch(ctx, partition, mutations) })
	}
	return s.Batch(ctx, partition, mutations)
}

func (s *memoryStore) Delete(ctx context.Context, partition string, key []byte) error {
	return s.Batch(ctx, partition, []*bulkmoverpb.Mutation{{Key: key, Delete: true}})
}

func (s *memoryStore) Batch(_ context.Context, _ string, mutations []*bulkmoverpb.Mutation) error {
	if err := bulkmoverpb.ValidateMutations(mutations); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++
	for _, mutation := range mutations {
		if mutation.Delete {
			delete(s.records, string(mutation.Key))
		} else {
			s.records[string(mutation.Key)] = bytes.Clone(mutation.Value)
		}
	}
	return nil
}

func (s *memoryStore) Scan(_ context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	const pageRecordCount = 3000
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page := &bulkmoverpb.ScanResponse{Version: s.version}
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if key < string(request.StartKey) || len(request.EndKey) > 0 && key >= string(request.EndKey) ||
			!bytes.HasPrefix([]byte(key), request.Prefix) {
			continue
		}
		if len(page.Records) == cmp.Or(int(request.Limit), pageRecordCount) {
			page.NextKey = []byte(key)
			break
		}
		page.Records = append(page.Records, &bulkmoverpb.Record{Key: []byte(key), Value: s.records[key]})
	}
	return page, nil
}

func loadModel(t *testing.T, shape Shape, size uint64) (*Model, *memoryStore) {
	t.Helper()
	dataset, err := NewDataset("test", shape, 1, size)
	if err != nil {
		t.Fatal(err)
	}
	model, store := NewModel(dataset), &memoryStore{records: map[string][]byte{}}
	if err := model.Load(t.Context(), store, &atomic.Uint64{}); err != nil {
		t.Fatal(err)
	}
	return model, store
}

// verifyModel returns the summary and the violations of a full scan.
func verifyModel(t *testing.T, model *Model, store Store) (Summary, error) {
	t.Helper()
	summary, err := model.Verify(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := model.SummarizeOtherKeys(t.Context(), store, []byte("allowed/")); err != nil {
		t.Fatal(err)
	}
	return summary, model.TakeViolations()
}
