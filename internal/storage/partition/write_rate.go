package partition

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writeRateTimeConstant = 3 * time.Second
	// Applying a batch takes about as long as batchOverheadUnits of its content, which are a key or workUnitBytes each.
	batchOverheadUnits, workUnitBytes = 16, 1 << 10
)

// writeRate is an exponential moving average of the bytes per second in a store's mutations.
type writeRate struct {
	mutex sync.Mutex
	// bytesPerSecond is the average at updatedAt.
	bytesPerSecond float64
	updatedAt      time.Time
	// workTime is the time.Duration of checking and applying writes since the last TakeWriteTime.
	workTime atomic.Int64
}

// addBytes counts byteCount as written now, and returns the average.
func (r *writeRate) addBytes(byteCount int) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, seconds := time.Now(), writeRateTimeConstant.Seconds()
	r.bytesPerSecond = r.bytesPerSecond*math.Exp(-now.Sub(r.updatedAt).Seconds()/seconds) + float64(byteCount)/seconds
	r.updatedAt = now
	return r.bytesPerSecond
}

// GetWriteRate returns the recent bytes per second of the keys and values in writes and change batches.
func (s *Store) GetWriteRate() uint64 { return uint64(s.writeRate.addBytes(0)) }

func (r *writeRate) addWorkSince(startedAt time.Time) { r.workTime.Add(int64(time.Since(startedAt))) }

// computeMarginalFraction returns the part of the time for applying writes that grows with their number. Only that counts
// for a partition with a low priority. Its window makes its batches small, and their overhead would shrink them further.
func computeMarginalFraction(writes []IndexedWrite) float64 {
	unitCount := 1
	for _, write := range writes {
		for _, mutation := range write.Write.GetMutations() {
			unitCount += 1 + (len(mutation.GetKey())+len(mutation.GetValue()))/workUnitBytes
		}
	}
	return float64(unitCount) / float64(unitCount+batchOverheadUnits)
}

// TakeWriteTime returns the time that the store has spent checking and applying writes since the previous call.
func (s *Store) TakeWriteTime() time.Duration { return time.Duration(s.writeRate.workTime.Swap(0)) }
