package benchmark

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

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

func TestRateExcludesTheWarmup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int64
		time.AfterFunc(capacityWarmup/2, func() { count.Add(1000) })
		time.AfterFunc(capacityWarmup+time.Second, func() { count.Add(60) })
		rate, err := measureRate(t.Context(), &count)
		if expected := 60 / capacityStepDuration.Seconds(); rate != expected || err != nil {
			t.Errorf("the rate is %v (error: %v); expected %v", rate, err, expected)
		}
	})
}

func TestCapacityIsThatOfAWarmSource(t *testing.T) {
	limit := 1.0
	capacity, err := findCapacity(func(offered float64) (float64, error) {
		limit = min(limit*1.1, 3)
		return min(offered, limit), nil
	})
	if capacity != 3 || err != nil {
		t.Errorf("the capacity is %v (error: %v); expected 3", capacity, err)
	}
}

func TestLoadIsFoundAtACPUShare(t *testing.T) {
	computeShare := func(offered float64) (float64, error) { return min(0.3*math.Pow(offered, 0.6), 0.97), nil }
	offered, err := findLoadAtCPUShare(0.9, computeShare)
	if share, _ := computeShare(offered); err != nil || math.Abs(share-0.9) > cpuShareTolerance {
		t.Errorf("load %v has CPU share %v (error: %v); expected 0.9", offered, share, err)
	}
	if _, err := findLoadAtCPUShare(0.9, func(float64) (float64, error) { return 0.5, nil }); err == nil {
		t.Error("a leader that never reaches the share gave no error")
	}
}
