package mover

import (
	"testing"
	"time"
)

func TestReplicaIsLeftBehindOnlyAtUnderHalfOfTheMajoritysSpeed(t *testing.T) {
	const majorityBytesPerSecond = 100
	for bytesPerSecond, expected := range map[float64]bool{40: true, 60: false} {
		var policy stragglerPolicy
		actual := policy.isStraggler(time.Hour, time.Second, majorityBytesPerSecond/bytesPerSecond)
		if actual != expected {
			t.Errorf("at %g bytes/s beside a majority at %d, isStraggler is %t; expected %t",
				bytesPerSecond, majorityBytesPerSecond, actual, expected)
		}
	}
}
