package pacing

// Reads get readShare of the rate of sends. A move sends each file three times, so its exports need only a third,
// but a slow export holds its slot in the window.
const readShare = 0.7

// resources has a bucket for each resource that bulk work uses: disk writes, network sends and disk reads.
type resources struct{ writes, sends, reads *bucket }

func newResources() resources {
	return resources{newBucket(minBytesPerSecond), newBucket(minBytesPerSecond), newBucket(minBytesPerSecond)}
}

func (r resources) setRate(bytesPerSecond float64) {
	r.writes.setRate(bytesPerSecond)
	r.sends.setRate(bytesPerSecond)
	r.reads.setRate(readShare * bytesPerSecond)
}

// takeUsage returns the bytes that the busiest resource has admitted since the previous call.
func (r resources) takeUsage() int {
	return max(r.writes.takeUsage(), r.sends.takeUsage(), int(float64(r.reads.takeUsage())/readShare))
}
