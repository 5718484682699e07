package replica

import (
	"context"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move"
)

func TestFailedWritesDoNotRaiseTheWriteLimit(t *testing.T) {
	const writeBytes = 5 << 20 // One write fills the initial limit.
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes, r.writeLimiter.MaxCount = 1<<30, 100
	for range 20 {
		release, err := r.reserveWrite(t.Context(), "users", writeBytes)
		requireNoError(t, err)
		failed := &proposal{release: release, done: make(chan struct{})}
		failed.complete(move.Result{}, errOutcomeUnknown)
	}
	_, err := r.reserveWrite(t.Context(), "users", writeBytes)
	requireNoError(t, err)
	// A cancelled context does not wait for the limit.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = r.reserveWrite(ctx, "users", writeBytes)
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
		t.Fatalf("a second write returned %v; expected REASON_OVERLOADED", err)
	}
}
