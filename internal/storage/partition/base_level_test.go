package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestReceiverGetsAnExtraLevelOnlyWhileItsDiskHasRoom(t *testing.T) {
	t.Parallel()
	source := newCompactedSource(t, 100, 1<<10)
	for availableBytes, isExpected := range map[uint64]bool{minDeferralAvailableBytes: true, minDeferralAvailableBytes - 1: false} {
		destination := newDestination(source)
		destination.engine.SetAvailableDiskBytes(availableBytes)
		destination.receive(source.exportChunk(newRange(formatKey(0), formatKey(50)), 1<<20))
		updateOptions(destination.database, func(options *pebble.Options) {
			if hasExtraLevel := options.LBaseMaxBytes < baseLevelBytes; hasExtraLevel != isExpected {
				t.Errorf("with %d bytes available, LBaseMaxBytes is %d", availableBytes, options.LBaseMaxBytes)
			}
		})
	}
}
