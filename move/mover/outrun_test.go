package mover

import (
	"testing"
	"time"
)

func TestCatchUpEndsOnlyWithoutGain(t *testing.T) {
	// A lag of 0 stands for no backlog. The move sends one byte per second.
	for name, test := range map[string]struct {
		getLag                          func(second uint64) uint64
		partitionBytes, expectedSeconds uint64
	}{
		"a level backlog":                    {func(uint64) uint64 { return 500 }, 10, 62},
		"the same in a larger partition":     {func(uint64) uint64 { return 500 }, 200, 202},
		"a shrinking backlog":                {func(second uint64) uint64 { return 200 - min(second, 200) }, 10, 0},
		"a backlog that keeps returning":     {func(second uint64) uint64 { return second % 20 }, 10, 123},
		"a level backlog that varies":        {func(second uint64) uint64 { return 100 + 50*(second%20) }, 10, 123},
		"short backlogs with long intervals": {func(second uint64) uint64 { return second % 50 / 40 }, 10, 0},
	} {
		var progress catchUpProgress
		var actualSeconds uint64
		for second := uint64(1); second <= 400 && actualSeconds == 0; second++ {
			progress.sentBytes++
			if lag := test.getLag(second); progress.recordLag(time.Unix(int64(second), 0), lag > 0, float64(lag), test.partitionBytes) {
				actualSeconds = second
			}
		}
		if actualSeconds != test.expectedSeconds {
			t.Errorf("%s: the move is outrun at second %d; expected %d, where 0 is never", name, actualSeconds, test.expectedSeconds)
		}
	}
}
