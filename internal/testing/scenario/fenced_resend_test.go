package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestRepeatedBatchReturnsItsResultAfterTheFenceHasChanged(t *testing.T) {
	c := startCluster(t)
	partition := c.newRecordSet("fenced", sourceGroup).partition
	service, ctx := bulkmoverpb.NewKVClient(c.newClient()), c.newContext()
	advanceFence := func() []byte {
		response, err := service.AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: partition})
		c.requireNoError(err)
		return response.Fence
	}
	position, err := service.GetWritePosition(ctx, &bulkmoverpb.GetWritePositionRequest{Partition: partition})
	c.requireNoError(err)
	sendBatch := func(nonce string, fence []byte) (*bulkmoverpb.WriteResponse, error) {
		return service.Batch(ctx, &bulkmoverpb.BatchRequest{
			Partition: partition, Mutations: []*bulkmoverpb.Mutation{{Key: []byte(nonce)}}, Fence: fence,
			WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: []byte(nonce)},
		})
	}
	const appliedNonce, unusedNonce = "applied-01234567", "unused-012345678"
	oldFence := advanceFence()
	first, err := sendBatch(appliedNonce, oldFence)
	c.requireNoError(err)
	newFence := advanceFence()

	if repeated, err := sendBatch(appliedNonce, oldFence); err != nil || repeated.Version != first.Version {
		t.Fatalf("the repeated batch returned {%v} and %v; expected version %d", repeated, err, first.Version)
	}
	if _, err := sendBatch(unusedNonce, oldFence); len(bulkmoverpb.GetRefusal(err).GetCurrentFence()) == 0 {
		t.Fatalf("a new batch with the earlier fence returned %v; expected a refusal with current_fence", err)
	}
	if second, err := sendBatch(unusedNonce, newFence); err != nil || second.Version != first.Version+1 {
		t.Fatalf("with the current fence it returned {%v} and %v; expected version %d", second, err, first.Version+1)
	}
}
