package node

import "testing"

func TestHeadroomOfALargeHeapIsWithinItsLimit(t *testing.T) {
	const liveBytes, maxHeadroomBytes = 3 << 30, 192 << 20
	for _, allocatedBytes := range []uint64{0, 1 << 30} {
		headroomBytes := selectGCPercent(liveBytes, allocatedBytes, maxHeadroomBytes) * liveBytes / 100
		if headroomBytes > maxHeadroomBytes || headroomBytes < maxHeadroomBytes/2 {
			t.Errorf("after %d bytes of allocation the headroom is %d bytes; the limit is %d",
				allocatedBytes, headroomBytes, maxHeadroomBytes)
		}
	}
}
