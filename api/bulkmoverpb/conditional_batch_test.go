package bulkmoverpb

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestConditionsCountTowardsTheLimitsOfABatch(t *testing.T) {
	key := []byte("k")
	for expectedText, conditions := range map[string][]*Condition{
		"<nil>":                {{Key: key, ExpectedAbsent: true}, {Key: key, ExpectedValue: key}},
		"key is 0 bytes":       {nil},
		"both expected_absent": {{Key: key, ExpectedAbsent: true, ExpectedValue: key}},
		"with its conditions":  slices.Repeat([]*Condition{{Key: key, ExpectedValue: make([]byte, MaxValueBytes)}}, 2),
		"and conditions than":  slices.Repeat([]*Condition{{Key: key}}, MaxBatchKeys),
	} {
		_, err := ValidateRequest(&ConditionalBatchRequest{Partition: "p", Mutations: []*Mutation{{Key: key}}, Conditions: conditions})
		if !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("ValidateRequest returned %v; expected %q", err, expectedText)
		}
	}
	emptyMutationAndCondition := []byte{2<<3 | 2, 0, 3<<3 | 2, 0}
	if count := CountElements(bytes.Repeat(emptyMutationAndCondition, MaxBatchKeys), &ConditionalBatchRequest{}); count != MaxBatchKeys+1 {
		t.Errorf("CountElements returned %d; expected %d", count, MaxBatchKeys+1)
	}
}
