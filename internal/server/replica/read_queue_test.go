package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

// A read arrives every 50 µs, and the loop runs only when the queue wakes it. No round is ever confirmed.
func TestReadWaitsAtMostOneIntervalForItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const arrivalInterval = 50 * time.Microsecond
		queue, roundCount := &readQueue{wake: make(chan struct{}, 1)}, 0
		var startTimes []time.Time
		for range 1000 {
			if queue.join(nil); len(queue.wake) > 0 {
				if <-queue.wake; queue.take(roundCount) != nil {
					roundCount, startTimes = roundCount+1, append(startTimes, time.Now())
				}
			}
			time.Sleep(arrivalInterval)
		}
		if roundCount != maxReadRounds {
			t.Fatalf("%d rounds have started; expected %d", roundCount, maxReadRounds)
		}
		for index := 1; index < roundCount; index++ {
			expected := readRoundInterval
			if index < maxPromptReadRounds {
				expected = arrivalInterval
			}
			if actual := startTimes[index].Sub(startTimes[index-1]); actual != expected {
				t.Errorf("round %d started %v after the previous one; expected %v", index, actual, expected)
			}
		}
	})
}
