package partition

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// A tenth of the records is overwritten during a copy, and a change batch follows each chunk. See journal/test-changes.md.
func TestCompactionsDoNotAmplifyAMoveUnderWrites(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkMoveAmplification(t, minDeferralAvailableBytes))
}

func TestKnownIssueCompactionsAmplifyAMoveOnALowDisk(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkMoveAmplification(t, minDeferralAvailableBytes-1))
}

func checkMoveAmplification(t *testing.T, availableBytes uint64) (violation error) {
	const chunkCount, keysPerChunk, valueBytes, maxAmplification = 40, 100, 4 << 10, 1.5
	t.Run(deferredSubtestName, func(t *testing.T) {
		source, random := newSource(t), newRandom(1)
		for keyIndex := range chunkCount * keysPerChunk {
			source.write(newPut(formatKey(keyIndex), generateBytes(random, valueBytes)))
		}
		destination := newDestination(source)
		destination.engine.SetAvailableDiskBytes(availableBytes)
		computeRatio := func() float64 {
			writtenBytes := destination.getRewrittenBytes()
			for _, level := range destination.database.Metrics().Levels {
				writtenBytes += level.TableBytesIngested
			}
			return float64(writtenBytes) / float64(source.GetState().Summary.LogicalBytes)
		}
		// The ratio only rises, so the check ends once it is past the limit.
		for start := 0; start < chunkCount*keysPerChunk && computeRatio() <= maxAmplification; start += keysPerChunk {
			destination.receive(source.exportChunk(newRange(formatKey(start), formatKey(start+keysPerChunk)), 1<<20))
			for range keysPerChunk / 10 {
				source.write(newPut(formatKey(random.IntN(start+keysPerChunk)), generateBytes(random, valueBytes)))
			}
			destination.receive(source.exportChanges(destination.GetState().Move.ChangesThrough, 0, 1<<20))
		}
		destination.deferral.renewedAt.Store(nil)
		destination.engine.compactions.wakeDispatcher()
		if computeRatio() <= maxAmplification {
			destination.waitForCompactions()
		}
		ratio := computeRatio()
		if t.Logf("the destination wrote %.2f times the partition", ratio); ratio > maxAmplification {
			violation = fmt.Errorf("the ratio is %.2f; the limit is %.1f", ratio, maxAmplification)
		}
	})
	return violation
}
