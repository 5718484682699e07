package partition

import "testing"

// The test takes the units as Pebble does for each block that it reads.
func TestPauseStopsQueuedBlockReadsWithoutWaitingForRunningOnes(t *testing.T) {
	engine := &Engine{blockReads: newBlockReadSemaphore(1)}
	requireReadCount := func(expected int) {
		t.Helper()
		if count := engine.CountBlockReads(); count != expected {
			t.Errorf("%d blocks are being read; expected %d", count, expected)
		}
	}
	for range 2 {
		go func() { _ = engine.blockReads.Acquire(t.Context(), 1) }()
	}
	waitUntil(t, "one read is queued", func() bool { return engine.blockReads.Stats().NumHadToWait == 1 })
	requireReadCount(1)
	resume := engine.PauseBlockReads()
	engine.blockReads.Release(1)
	requireReadCount(0)
	resume()
	requireReadCount(1)
}
