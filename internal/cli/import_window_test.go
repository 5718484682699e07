package cli

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestImportAdaptsItsBatchesInFlightToTheLink(t *testing.T) {
	const retryTimeout = 10 * time.Second
	for uploadDuration, isFullWindowExpected := range map[time.Duration]bool{time.Millisecond: true, 3 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			var inFlightCount atomic.Int64
			var wasWindowFull atomic.Bool
			link := make(chan struct{}, 1)
			pipeline := &importer{
				onProgress: func(uint64, uint64) {},
				writeBatch: func(ctx context.Context, _ []*bulkmoverpb.Mutation) error {
					startedAt := time.Now()
					wasWindowFull.CompareAndSwap(false, inFlightCount.Add(1) == maxImportWrites)
					defer inFlightCount.Add(-1)
					link <- struct{}{}
					time.Sleep(uploadDuration)
					if <-link; time.Since(startedAt) > retryTimeout {
						t.Errorf("a batch took %v; the retry timeout is %v", time.Since(startedAt), retryTimeout)
					}
					return ctx.Err()
				},
			}
			err := pipeline.run(t.Context(), strings.NewReader(generateRecordLines(24_000, 1000)), jsonLinesLayout)
			if err != nil || wasWindowFull.Load() != isFullWindowExpected {
				t.Errorf("with %v per batch, the import returned %v, and reached %d batches in flight: %t",
					uploadDuration, err, maxImportWrites, wasWindowFull.Load())
			}
		})
	}
}
