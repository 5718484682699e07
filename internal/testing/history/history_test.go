package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/client"
)

// buildHistory makes the operations sequential, in the given order. Their default outcome is OK.
func buildHistory(operations ...Operation) *History {
	for i := range operations {
		operations[i].CallTime, operations[i].ReturnTime = int64(10*i), int64(10*i+5)
		if operations[i].Outcome == "" {
			operations[i].Outcome = OutcomeOK
		}
	}
	return &History{Version: FormatVersion, Operations: operations}
}

func newGet(value string) Operation { return Operation{Kind: KindGet, Value: value} }

func newPut(value string, outcome Outcome) Operation {
	return Operation{Kind: KindPut, Value: value, Outcome: outcome}
}

func newSwap(expected, value string, swapped bool, outcome Outcome) Operation {
	return Operation{Kind: KindCompareAndSwap, Expected: expected, Value: value, Swapped: swapped, Outcome: outcome}
}

func TestCheckJudgesHistories(t *testing.T) {
	putA, putB, unknownB := newPut("a", OutcomeOK), newPut("b", OutcomeOK), newPut("b", OutcomeUnknown)
	for _, test := range []struct {
		name     string
		history  *History
		expected error
	}{
		{"lost write", buildHistory(putA, newGet("")), ErrNotLinearizable},
		{"lost delete", buildHistory(putA, Operation{Kind: KindDelete}, newGet("a")), ErrNotLinearizable},
		{"stale read", buildHistory(putA, putB, newGet("a")), ErrNotLinearizable},
		{"applied retryable refusal", buildHistory(newPut("a", OutcomeRefusedRetryable),
			newGet("a")), ErrNotLinearizable},
		{"applied final refusal", buildHistory(newPut("a", OutcomeRefusedFinal),
			newSwap("a", "b", true, "")), ErrNotLinearizable},
		{"applied refused delete", buildHistory(putA, Operation{Kind: KindDelete, Outcome: OutcomeRefusedRetryable},
			newGet("")), ErrNotLinearizable},
		{"two swaps of one value", buildHistory(putA, newSwap("a", "b", true, ""),
			newSwap("a", "c", true, "")), ErrNotLinearizable},
		{"swap fails without a cause", buildHistory(putA, newSwap("a", "b", false, "")), ErrNotLinearizable},
		{"unknown write applies twice", buildHistory(unknownB, newGet("b"), putA, newGet("b")), ErrNotLinearizable},
		{"unknown write is read before its call", buildHistory(newGet("b"), unknownB), ErrNotLinearizable},
		{"unknown swap ignores its condition", buildHistory(putA, newSwap("x", "b", false, OutcomeUnknown),
			newGet("b")), ErrNotLinearizable},
		{"unknown write never applies", buildHistory(putA, unknownB, newGet("a")), nil},
		{"unknown write applies late", buildHistory(unknownB, putA, newGet("a"), newGet("b")), nil},
		{"unknown write explains a failed swap", buildHistory(putA, unknownB, newSwap("a", "c", false, "")), nil},
		{"unknown delete applies", buildHistory(putA,
			Operation{Kind: KindDelete, Outcome: OutcomeUnknown}, newGet("")), nil},
		{"failed read says nothing", buildHistory(putA, Operation{Kind: KindGet, Outcome: OutcomeUnknown}), nil},
		{"keys are independent", buildHistory(putA, Operation{Kind: KindGet, Key: "other"}), nil},
		{"nothing succeeded", buildHistory(unknownB), ErrInconclusive},
	} {
		if err := test.history.Check(time.Minute, 0); !errors.Is(err, test.expected) {
			t.Errorf("%s: Check returned %v; expected %v", test.name, err, test.expected)
		}
	}
}

func TestCheckFailsWhenItsTimeoutExpires(t *testing.T) {
	var operations []Operation
	for i := range 60 {
		operations = append(operations, newPut(fmt.Sprint(i), OutcomeUnknown))
	}
	history := buildHistory(append(operations, newGet("never written"))...)
	if err := history.Check(50*time.Millisecond, 0); !errors.Is(err, ErrInconclusive) {
		t.Errorf("Check returned %v; expected ErrInconclusive", err)
	}
}

func TestCheckAllowsOnlyTheGivenClockSkew(t *testing.T) {
	history := buildHistory(newPut("a", OutcomeOK), newGet(""))
	if tooSmall, enough := history.Check(time.Minute, 4), history.Check(time.Minute, 5); tooSmall == nil ||
		enough != nil {
		t.Errorf("Check returned %v with a skew of 4 ns and %v with 5 ns", tooSmall, enough)
	}
}

// memoryStore is linearizable, except that every seventh write applies and returns as configured.
type memoryStore struct {
	appliesFaultyWrite bool
	faultyResult       error
	stop               func() // called at the 1,000th write

	mutex      sync.Mutex
	values     map[string]string
	writeCount int
}

func (s *memoryStore) Get(_ context.Context, _ string, key []byte) ([]byte, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []byte(s.values[string(key)]), s.values[string(key)] != "", nil
}

// writeValue is unconditional if expected is nil.
func (s *memoryStore) writeValue(key, expected, value []byte) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeCount++; s.writeCount == 1000 {
		s.stop()
	}
	isFaulty, matches := s.writeCount%7 == 0, expected == nil || s.values[string(key)] == string(expected)
	if matches && (!isFaulty || s.appliesFaultyWrite) {
		s.values[string(key)] = string(value)
	}
	if isFaulty && s.faultyResult != nil {
		return false, s.faultyResult
	}
	return matches, nil
}

func (s *memoryStore) Put(_ context.Context, _ string, key, value []byte) error {
	_, err := s.writeValue(key, nil, value)
	return err
}

func (s *memoryStore) Delete(ctx context.Context, partition string, key []byte) error {
	return s.Put(ctx, partition, key, nil)
}

func (s *memoryStore) CompareAndSwap(_ context.Context, _ string, key, expected, value []byte) (bool, error) {
	return s.writeValue(key, expected, value)
}

func (s *memoryStore) PutIfAbsent(_ context.Context, _ string, key, value []byte) (bool, error) {
	return s.writeValue(key, []byte{}, value)
}

// recordMerged runs two recorders at once, and merges their histories after a JSON round trip.
func recordMerged(t *testing.T, store *memoryStore) *History {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store.stop, store.values = cancel, map[string]string{}
	histories := make([]*History, 2)
	var recorders sync.WaitGroup
	for i := range histories {
		recorders.Go(func() {
			data, err := json.Marshal(Record(ctx, store,
				Config{Seed: uint64(i), WorkerCount: 3, KeyCount: 20, Interval: 100 * time.Microsecond}))
			if err := errors.Join(err, json.Unmarshal(data, &histories[i])); err != nil {
				t.Error(err)
			}
		})
	}
	recorders.Wait()
	merged, err := Merge(histories...)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func TestRecordedHistoriesExposeFaultyStores(t *testing.T) {
	for _, test := range []struct {
		name     string
		store    *memoryStore
		expected error
	}{
		{"refusals", &memoryStore{faultyResult: client.ErrRetryable}, nil},
		{"unknown writes that apply", &memoryStore{
			appliesFaultyWrite: true, faultyResult: client.ErrOutcomeUnknown,
		}, nil},
		{"unknown writes that do not apply", &memoryStore{faultyResult: client.ErrOutcomeUnknown}, nil},
		{"lost writes", &memoryStore{}, ErrNotLinearizable},
		{"applied refusals", &memoryStore{
			appliesFaultyWrite: true, faultyResult: client.ErrRetryable,
		}, ErrNotLinearizable},
	} {
		if err := recordMerged(t, test.store).Check(time.Minute, time.Microsecond); !errors.Is(err, test.expected) {
			t.Errorf("%s: Check returned %v; expected %v", test.name, err, test.expected)
		}
	}
}

func TestMergeRejectsAnotherVersion(t *testing.T) {
	if _, err := Merge(&History{Version: FormatVersion + 1}); err == nil {
		t.Error("Merge accepted an unknown format version")
	}
}
