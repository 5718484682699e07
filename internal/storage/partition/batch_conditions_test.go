package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestReplayNeverGuessesAConditionThatARecordDependsOn(t *testing.T) {
	t.Parallel()
	const outsideKey = "zzz"
	for _, isOutsideConditionMet := range []bool{false, true} {
		replicas := newReplicas(t, 2)
		store, newer := replicas[0], replicas[1]
		rangeRepair := store.NewRangeRepair(store.damageRecord(damagedKeyIndex))
		defer rangeRepair.Close()
		write := IndexedWrite{Index: newer.getIndex() + 1, Write: &clusterpb.Write{
			Mutations: []*bulkmoverpb.Mutation{newPut(outsideKey, nil)},
			BatchConditions: []*clusterpb.Write_Condition{
				{Key: []byte(formatKey(damagedKeyIndex)), ExpectedAbsent: true},
				{Key: []byte(outsideKey), ExpectedAbsent: isOutsideConditionMet},
			},
		}}
		_, err := newer.ApplyWrites([]IndexedWrite{write})
		requireNoError(t, err)
		for len(rangeRepair.ListMissingRanges()) > 0 {
			store.addChunk(rangeRepair, newer)
		}
		requireNoError(t, rangeRepair.Apply())
		// An unmet condition outside the range decides the write without the lost value.
		if err := rangeRepair.ReplayWrite(write); (err != nil) != isOutsideConditionMet {
			t.Fatalf("with isOutsideConditionMet=%t, ReplayWrite returned %v", isOutsideConditionMet, err)
		}
		if !isOutsideConditionMet {
			requireNoError(t, rangeRepair.FinishReplay())
			store.requireIntact(newer.model)
		}
	}
}
