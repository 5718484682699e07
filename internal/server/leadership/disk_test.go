package leadership

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cappedFile completes readsPerSecond reads, in one burst in each SampleInterval, like a cloud disk.
type cappedFile struct {
	vfs.File
	readsPerSecond int
	startedAt      time.Time

	mutex     sync.Mutex
	readCount int
}

func (f *cappedFile) ReadAt(buffer []byte, _ int64) (int, error) {
	f.mutex.Lock()
	burstIndex := f.readCount / (f.readsPerSecond / samplesPerSecond)
	f.readCount++
	f.mutex.Unlock()
	time.Sleep(max(time.Until(f.startedAt.Add(time.Duration(burstIndex)*SampleInterval)), 100*time.Microsecond))
	return len(buffer), nil
}

// judgeSaturatedDisk returns the verdict on a replica whose reads saturate such a disk, against an idle one.
func judgeSaturatedDisk(t *testing.T, readsPerSecond int) (verdict Verdict) {
	synctest.Test(t, func(*testing.T) {
		var probe DiskProbe
		file := &timedFile{&cappedFile{readsPerSecond: readsPerSecond, startedAt: time.Now()}, &probe}
		endsAt := time.Now().Add(LongWindow * SampleInterval)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 16 {
			readers.Go(func() {
				for block := make([]byte, 4096); time.Now().Before(endsAt); {
					_, _ = file.ReadAt(block, 0)
				}
			})
		}
		var saturated, idle History
		time.Sleep(SampleInterval / 2)
		for range LongWindow - 1 {
			// The store's applies wait for the same disk.
			sample := Sample{Apply: SampleInterval}
			probe.TakeDelays(&sample)
			saturated.Add(sample)
			time.Sleep(SampleInterval)
		}
		verdict = Compare(saturated.NewReport(), idle.NewReport())
	})
	return verdict
}

func TestSaturatedDiskIsSlowOnlyIfItDeliversLittle(t *testing.T) {
	for readsPerSecond, expected := range map[int]Verdict{6000: Comparable, 3000: Comparable, 300: Stalled} {
		if verdict := judgeSaturatedDisk(t, readsPerSecond); verdict != expected {
			t.Errorf("at %d reads/s the verdict is %d; expected %d", readsPerSecond, verdict, expected)
		}
	}
}

func TestCachedReadsDoNotExplainAHungRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probe DiskProbe
		probe.TakeDelays(&Sample{})
		probe.stopwatch.Start(0)
		time.Sleep(time.Second)
		for range 100 * busyReadsPerSecond {
			probe.recordRead(32<<10, 20*time.Microsecond)
		}
		var sample Sample
		probe.TakeDelays(&sample)
		requireDelay(t, "a hung read", sample[DiskRead], time.Second)
	})
}
