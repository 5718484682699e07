package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The first refusal's boundary is missing from the table, as if another call had removed it at once.
func TestPartIsSentAgainIfItsNewBoundaryIsRemoved(t *testing.T) {
	c, refusalCount := &Client{}, 0
	var sentCount atomic.Int32
	err := runByRange(t.Context(), c, testPartition, [][]byte{testKey, upperKey}, func(key []byte) []byte { return key },
		func(_ context.Context, part [][]byte) (isSplit bool, _ error) {
			if len(part) == 1 {
				sentCount.Add(1)
				return false, nil
			}
			if refusalCount++; refusalCount > 1 {
				c.addBoundaries(testPartition, testBoundary)
			}
			return true, bulkmoverpb.NewInvalid("the keys are in two ranges")
		})
	if err != nil || sentCount.Load() != 2 {
		t.Fatalf("%d parts were sent, with error %v; expected 2", sentCount.Load(), err)
	}
}
