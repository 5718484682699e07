package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestConditionsRetainNoStoredValue(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	stored := make([]byte, 4<<10)
	var writes []IndexedWrite
	for index, condition := range []*clusterpb.Write_Condition{
		{ExpectedAbsent: true}, {ExpectedValue: []byte("other")}, {ExpectedValue: stored},
	} {
		condition.Key = []byte(formatKey(index))
		store.write(newPut(formatKey(index), stored))
		writes = append(writes, IndexedWrite{Write: &clusterpb.Write{Condition: condition}})
	}
	writer, err := store.newRecordWriter(store.GetState(), writes)
	requireNoError(t, err)
	defer writer.close()
	for index, write := range writes {
		condition := write.Write.Condition
		if value := writer.records[0].value; len(value) > len(condition.ExpectedValue) {
			t.Errorf("condition %d has %d bytes, and retains %d", index, len(condition.ExpectedValue), len(value))
		}
		if isMet := writer.isConditionMet(condition); isMet != (index == 2) {
			t.Errorf("condition %d evaluates to %v", index, isMet)
		}
	}
}
