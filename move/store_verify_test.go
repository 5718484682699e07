package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func TestVerificationWaitsForOneOfALimitedNumberOfSlots(t *testing.T) {
	local, closeReplica := openCopy(t, createStore(t))
	defer closeReplica()
	replica := local.GetReplica()
	replica.MarkRunning()
	verifyStore := func(ctx context.Context, index uint64) error {
		command := &clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{}}
		replica.Enqueue(testStoreID, storemachine.Entry{Index: index, Command: command})
		_, err := replica.GetPeerService().VerifyStore(ctx, &clusterpb.VerifyStoreRequest{StoreId: testStoreID, Index: index})
		return err
	}
	requireNoError(t, replica.GetVerificationSlots().Acquire(t.Context(), move.MaxConcurrentVerifications))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := verifyStore(ctx, testLastIndex+1); err == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Errorf("without a free slot the verification returned %v; expected it to wait until its deadline", err)
	}
	replica.GetVerificationSlots().Release(1)
	requireNoError(t, verifyStore(t.Context(), testLastIndex+2))
	requireNoError(t, verifyStore(t.Context(), testLastIndex+3))
}
