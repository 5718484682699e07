package benchmark

import "testing"

func TestCapacityIsTheHighestServedLoadDespiteAStall(t *testing.T) {
	stepCount := 0
	capacity, err := findCapacity(func(offered float64) (float64, error) {
		if stepCount++; stepCount == 2 {
			return 0.1, nil
		}
		return min(offered, 5), nil
	})
	if capacity != 5 || err != nil {
		t.Errorf("the capacity is %v (error: %v); expected 5", capacity, err)
	}
	for name, share := range map[string]float64{"nothing": 0, "everything": 1} {
		if _, err := findCapacity(func(offered float64) (float64, error) { return share * offered, nil }); err == nil {
			t.Errorf("a source that serves %s gave no error", name)
		}
	}
}
