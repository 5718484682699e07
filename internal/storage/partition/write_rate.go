package partition

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const writeRateTimeConstant = 3 * time.Second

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

// TakeWriteTime returns the time that the store has spent checking and applying writes since the previous call.
func (s *Store) TakeWriteTime() time.Duration { return time.Duration(s.writeRate.workTime.Swap(0)) }
