package replica

import (
	"context"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestOverloadedPartitionLeavesAShareToAnother(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = 1 << 30
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No write waits.
	var err error
	for err == nil {
		_, err = r.reserveWrite(ctx, "users", 200)
	}
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
		t.Errorf("a write over the limit returns %v; expected REASON_OVERLOADED", err)
	}
	_, err = r.reserveWrite(ctx, "orders", 200)
	requireNoError(t, err)
}
