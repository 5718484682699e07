package history

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

var (
	// ErrNotLinearizable reports a history that no correct store can produce.
	ErrNotLinearizable = errors.New("history is not linearizable")
	// ErrInconclusive reports a check that timed out, or a history without a successful operation.
	ErrInconclusive = errors.New("history check is inconclusive")
)

// registerModel specifies one key. Its state is the value, and empty if the key is absent.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(*Operation)
		switch operation.Kind {
		case KindGet:
			return state == operation.Value, state
		case KindCompareAndSwap:
			isUnknown := operation.Outcome == OutcomeUnknown
			if state == operation.Expected {
				return isUnknown || operation.Swapped, operation.Value
			}
			return isUnknown || !operation.Swapped, state
		default:
			return true, operation.Value
		}
	},
}

// Check returns nil only if it proves within timeout that the operations of each key are
// linearizable. clockSkew bounds the difference between the clocks of merged recorders.
func (h *History) Check(timeout, clockSkew time.Duration) error {
	if h.CountOutcomes()[OutcomeOK] == 0 {
		return fmt.Errorf("%w: none of its %d operations succeeded", ErrInconclusive, len(h.Operations))
	}
	deadline := time.Now().Add(timeout)
	operationsByKey := map[[2]string][]*Operation{}
	for i := range h.Operations {
		key := [2]string{h.Operations[i].Partition, h.Operations[i].Key}
		operationsByKey[key] = append(operationsByKey[key], &h.Operations[i])
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for key, operations := range operationsByKey {
		group.Go(func() error {
			if err := checkKey(operations, deadline, clockSkew); err != nil {
				return fmt.Errorf("partition %q, key %q, %d operations: %w", key[0], key[1], len(operations), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func checkKey(operations []*Operation, deadline time.Time, clockSkew time.Duration) error {
	firstSeen := findFirstObservations(operations)
	var candidates []porcupine.Operation
	for _, operation := range operations {
		seenTime, isSeen := firstSeen[operation.Value]
		candidate := porcupine.Operation{
			Input: operation, Call: operation.CallTime, Return: operation.ReturnTime + int64(clockSkew),
		}
		switch {
		case operation.Outcome == OutcomeOK:
		case operation.Kind == KindGet:
			continue
		case operation.Outcome != OutcomeUnknown && isSeen:
			return fmt.Errorf("%w: the refused write of %q is visible", ErrNotLinearizable, operation.Value)
		case operation.Outcome != OutcomeUnknown:
			continue
		case isSeen:
			candidate.Return = max(seenTime+int64(clockSkew), candidate.Call)
		default:
			candidate.Return = math.MaxInt64
		}
		candidates = append(candidates, candidate)
	}
	// Each unknown write that nobody saw doubles the search. It may never have applied, so a
	// linearization without it is a proof; only a failure needs the larger searches.
	previousCount := -1
	for _, isOmitted := range []func(porcupine.Operation) bool{
		func(o porcupine.Operation) bool { return o.Return == math.MaxInt64 },
		func(o porcupine.Operation) bool {
			return o.Return == math.MaxInt64 && o.Input.(*Operation).Kind != KindDelete
		},
		func(porcupine.Operation) bool { return false },
	} {
		subset := slices.DeleteFunc(slices.Clone(candidates), isOmitted)
		if len(subset) == previousCount {
			continue
		}
		previousCount = len(subset)
		result := porcupine.Unknown
		if remaining := time.Until(deadline); remaining > 0 {
			result = porcupine.CheckOperationsTimeout(registerModel, subset, remaining)
		}
		switch result {
		case porcupine.Ok:
			return nil
		case porcupine.Unknown:
			return fmt.Errorf("%w: the timeout expired", ErrInconclusive)
		}
	}
	return ErrNotLinearizable
}

// findFirstObservations maps each value that a get returned or a swap replaced to the earliest
// return time of such an operation.
func findFirstObservations(operations []*Operation) map[string]int64 {
	firstSeen := map[string]int64{}
	for _, operation := range operations {
		var value string
		if operation.Kind == KindGet {
			value = operation.Value
		} else if operation.Swapped {
			value = operation.Expected
		}
		if value == "" || operation.Outcome != OutcomeOK {
			continue
		}
		if earliest, isSeen := firstSeen[value]; !isSeen || operation.ReturnTime < earliest {
			firstSeen[value] = operation.ReturnTime
		}
	}
	return firstSeen
}
