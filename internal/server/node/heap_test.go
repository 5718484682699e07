package node

import "testing"

func TestHeadroomOfALargeHeapIsWithinItsLimit(t *testing.T) {
	const liveBytes, maxHeadroomBytes = 3 << 30, 192 << 20
	for _, bytesPerSecond := range []float64{0, 1 << 30} {
		headroomBytes := planHeap(heapSample{live: liveBytes}, bytesPerSecond, maxHeadroomBytes).gcPercent * (liveBytes / 100)
		if headroomBytes > maxHeadroomBytes || headroomBytes < maxHeadroomBytes/2 {
			t.Errorf("at %v bytes/s of allocation the headroom is %d bytes; the limit is %d",
				bytesPerSecond, headroomBytes, maxHeadroomBytes)
		}
	}
}

func TestCollectionStartsBeforeTheHeapReachesItsGoal(t *testing.T) {
	const liveBytes, headroomBytes = 50e6, 200e6
	for _, bytesPerSecond := range []float64{20e6, 50e6, 1e9} {
		heap := heapSample{live: liveBytes, used: liveBytes, goal: liveBytes + headroomBytes}
		for plan := (heapPlan{}); !plan.isCollectionDue; plan = planHeap(heap, bytesPerSecond, headroomBytes) {
			heap.used += bytesPerSecond * plan.interval.Seconds()
		}
		if share := (heap.used - liveBytes) / headroomBytes; share < earlyCollectionShare || share > 0.9 {
			t.Errorf("at %v bytes/s, the collection starts with %.2f of the headroom used; expected %v to 0.9",
				bytesPerSecond, share, earlyCollectionShare)
		}
	}
	if planHeap(heapSample{live: 8e6, used: 16e6, goal: 16e6}, 1e6, headroomBytes).isCollectionDue {
		t.Error("a heap with a small headroom is collected early; expected the runtime to decide")
	}
}

func TestCollectionPrecedesAReductionOfTheGoalBelowTheUsedHeap(t *testing.T) {
	if !planHeap(heapSample{live: 50e6, used: 400e6, goal: 650e6}, 10e6, 600e6).isCollectionDue {
		t.Error("no collection is due with 350 MB of garbage and a new headroom of 150 MB")
	}
}
