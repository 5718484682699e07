// Package history records operations on contended keys and checks that they are linearizable.
//
// A History is plain data that encodes as JSON, so the histories of several processes can be merged
// and checked together. Every key starts absent, and every write carries a value that no other write
// carries. Nothing here is durable.
package history

import (
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/client"
)

// FormatVersion is the version of History's JSON encoding.
const FormatVersion = 1

// Kind is the type of an operation.
type Kind string

// The kinds of operation.
const (
	KindGet            Kind = "get"
	KindPut            Kind = "put"
	KindDelete         Kind = "delete"
	KindCompareAndSwap Kind = "compare_and_swap"
)

// Outcome is how an operation ended.
type Outcome string

// The outcomes. A refused write must never take effect; an unknown one may, at any time after its call.
const (
	OutcomeOK               Outcome = "ok"
	OutcomeRefusedRetryable Outcome = "refused_retryable"
	OutcomeRefusedFinal     Outcome = "refused_final"
	OutcomeUnknown          Outcome = "unknown"
)

// ClassifyError returns the outcome of a call to package client that returned err.
func ClassifyError(err error) Outcome {
	switch {
	case err == nil:
		return OutcomeOK
	case errors.Is(err, client.ErrRetryable):
		return OutcomeRefusedRetryable
	case errors.Is(err, client.ErrInvalid):
		return OutcomeRefusedFinal
	default:
		return OutcomeUnknown
	}
}

// Operation is one call and its result. An empty Value or Expected means that the key is absent.
type Operation struct {
	Partition string `json:"partition"`
	Key       string `json:"key"`
	Kind      Kind   `json:"kind"`
	// Value is the value that a get returned or that a write sent.
	Value    string  `json:"value,omitempty"`
	Expected string  `json:"expected,omitempty"`
	Swapped  bool    `json:"swapped,omitempty"`
	Outcome  Outcome `json:"outcome"`
	// The times are in Unix nanoseconds.
	CallTime   int64 `json:"call_time"`
	ReturnTime int64 `json:"return_time"`
}

// History is a set of operations, in any order.
type History struct {
	Version    int         `json:"version"`
	Operations []Operation `json:"operations"`
}

// Merge returns the union of histories.
func Merge(histories ...*History) (*History, error) {
	merged := &History{Version: FormatVersion}
	for _, history := range histories {
		if history.Version != FormatVersion {
			return nil, fmt.Errorf("history has format version %d; expected %d", history.Version, FormatVersion)
		}
		merged.Operations = append(merged.Operations, history.Operations...)
	}
	return merged, nil
}

// CountOutcomes returns the number of operations with each outcome.
func (h *History) CountOutcomes() map[Outcome]int {
	counts := map[Outcome]int{}
	for _, operation := range h.Operations {
		counts[operation.Outcome]++
	}
	return counts
}
