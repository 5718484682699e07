package partition

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestChangeBacklogMatchesTheWrites(t *testing.T) {
	const limitBytes, writeCount = 6 << 20, 8000
	store := openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), RetainedChangeIndexBytes: limitBytes})
	store.SetRetainChanges(true)
	// totals[i] describes the writes through the one at indexes[i]. Other stores use the indexes between them.
	indexes, totals := []uint64{store.GetState().AppliedIndex}, []*clusterpb.ChangeBacklog{{}}
	for count := range writeCount {
		// The values grow, so that one sample would misjudge them.
		mutation := &bulkmoverpb.Mutation{Key: fmt.Appendf(nil, "%01000d", count), Value: make([]byte, count/2)}
		index := indexes[count] + 1 + uint64(count%7)
		if _, err := store.ApplyWrites([]IndexedWrite{
			{Index: index, Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{mutation}}},
		}); err != nil {
			t.Fatal(err)
		}
		indexes, totals = append(indexes, index), append(totals, &clusterpb.ChangeBacklog{
			IndexBytes:   store.GetState().ChangeIndexAddedBytes,
			WrittenBytes: totals[count].WrittenBytes + uint64(len(mutation.Key)+len(mutation.Value)),
		})
	}
	if backlog, err := store.MeasureChangeBacklog(indexes[1], true); backlog != nil || err != nil {
		t.Errorf("the backlog below the floor is {%v} with error %v; expected none", backlog, err)
	}
	for _, position := range []int{writeCount / 2, writeCount - 100, writeCount - 1, writeCount} {
		expectedIndexBytes := totals[writeCount].IndexBytes - totals[position].IndexBytes
		expectedWrittenBytes := float64(totals[writeCount].WrittenBytes - totals[position].WrittenBytes)
		for _, estimates := range []bool{false, true} {
			backlog, err := store.MeasureChangeBacklog(indexes[position], estimates)
			if err != nil || backlog == nil || backlog.IndexBytes != expectedIndexBytes ||
				estimates && math.Abs(float64(backlog.WrittenBytes)-expectedWrittenBytes) > expectedWrittenBytes/50 {
				t.Errorf(
					"the backlog after write %d is {%v} with error %v; expected %d index bytes and %.0f written bytes",
					position, backlog, err, expectedIndexBytes, expectedWrittenBytes)
			}
			expectedKeyCount := float64(writeCount - position)
			if estimates && math.Abs(float64(backlog.GetWrittenKeyCount())-expectedKeyCount) > expectedKeyCount/50 {
				t.Errorf("the backlog after write %d is {%v}; expected %.0f keys", position, backlog, expectedKeyCount)
			}
		}
	}
}
