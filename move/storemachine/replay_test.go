package storemachine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The model is the list of the commands that the log holds, and the index from which it continues.
func TestStoreContinuesFromEveryIndexThatTheLogReachesBackTo(t *testing.T) {
	for seed := range uint64(200) {
		random, machine := rand.New(rand.NewPCG(seed, 0)), New(1)
		logged := []Entry{{Index: 1}}
		for range 100 {
			position := random.IntN(len(logged))
			index := logged[position].Index
			switch random.IntN(8) {
			case 0:
				machine.DropCommands(index)
				logged = logged[position:]
			case 1:
				machine.RemoveAppliedCommands(index)
				machine.ForgetCommands(index)
				logged = logged[position:]
			case 2, 3:
				machine.GetNextStep(&clusterpb.StoreState{AppliedIndex: index})
				isSame := func(a, b Entry) bool { return a.Index == b.Index && a.SizeBytes == b.SizeBytes }
				if !slices.EqualFunc(machine.queue, logged[position+1:], isSame) {
					t.Fatalf("seed %d: the queue after index %d is %v; expected %v", seed, index, machine.queue, logged[position+1:])
				}
			default:
				entry := Entry{Index: machine.GetLastIndex() + 1 + random.Uint64N(300), SizeBytes: random.Int32N(1 << 20)}
				machine.Enqueue(entry, 0)
				logged = append(logged, entry)
			}
			earlier := &clusterpb.StoreState{AppliedIndex: logged[0].Index - 1}
			if machine.GetReplayIndex() != logged[0].Index || machine.GetNextStep(earlier).Action != Repair {
				t.Fatalf("seed %d: the replay index is %d; expected %d, and a repair before it",
					seed, machine.GetReplayIndex(), logged[0].Index)
			}
		}
	}
}

func TestReplayListIsBounded(t *testing.T) {
	var list replayList
	for index := range uint64(maxReplayListBytes / 4) {
		list.appendEntry(&Entry{Index: index + 1, SizeBytes: 1 << 30})
	}
	if len(list.encoded) > maxReplayListBytes+16 || list.startIndex == 0 {
		t.Errorf("the list has %d bytes, from index %d", len(list.encoded), list.startIndex)
	}
}

func TestOnlyAnExactUndisputedStoreIsAnOutdatedCopy(t *testing.T) {
	for state, expected := range map[*clusterpb.StoreState]bool{
		{AppliedIndex: 5}: true, {}: false, {AppliedIndex: 10}: false,
		{AppliedIndex: 5, Repair: &clusterpb.Checkpoint{}}: false,
		{AppliedIndex: 5, IsDisputed: true}:                false,
		{AppliedIndex: 5, HasWrongRecords: true}:           false,
	} {
		if actual := New(10).IsOutdatedCopy(state); actual != expected {
			t.Errorf("IsOutdatedCopy({%v}) is %t", state, actual)
		}
	}
}
