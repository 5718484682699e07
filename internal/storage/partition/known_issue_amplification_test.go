package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// A tenth of the records is overwritten during a copy, and a change batch follows each chunk. See journal/test-changes.md.
func TestKnownIssueCompactionsAmplifyAMoveUnderWrites(t *testing.T) {
	const chunkCount, keysPerChunk, valueBytes, maxAmplification = 40, 100, 4 << 10, 1.5
	t.Run(deferredSubtestName, func(t *testing.T) {
		source, random := newSource(t), newRandom(1)
		for keyIndex := range chunkCount * keysPerChunk {
			source.write(newPut(formatKey(keyIndex), generateBytes(random, valueBytes)))
		}
		destination := newDestination(source)
		for start := 0; start < chunkCount*keysPerChunk; start += keysPerChunk {
			destination.receive(source.exportChunk(newRange(formatKey(start), formatKey(start+keysPerChunk)), 1<<20))
			for range keysPerChunk / 10 {
				source.write(newPut(formatKey(random.IntN(start+keysPerChunk)), generateBytes(random, valueBytes)))
			}
			destination.receive(source.exportChanges(destination.GetState().Move.ChangesThrough, 0, 1<<20))
		}
		var violation error
		for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); {
			destination.waitForCompactions()
			writtenBytes := destination.getRewrittenBytes()
			for _, level := range destination.database.Metrics().Levels {
				writtenBytes += level.TableBytesIngested
			}
			if ratio := float64(writtenBytes) / float64(source.GetState().Summary.LogicalBytes); ratio > maxAmplification {
				violation = fmt.Errorf("the destination wrote %.2f times the partition; the limit is %.1f", ratio, maxAmplification)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}
