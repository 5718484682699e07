package writelimit

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// The group replicates in order, and needs over 2 s for one batch of the largest size. See journal/bugs/memory.md#overload-delays-other-requests.
func TestKnownIssueLargeBatchOnASlowLinkDelaysOtherWrites(t *testing.T) {
	const batchBytes, maxWriteGap = 32 << 20, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		model := linkModel{limiter: Limiter{MaxCount: testMaxCount}, bytesPerSecond: 15e6}
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { model.applyWrite(hotPartition, batchBytes) })
		synctest.Wait()
		startedAt := time.Now()
		if !model.applyWrite("other", 50) {
			t.Fatal("the small write was refused")
		}
		var violation error
		if delay := time.Since(startedAt); delay > maxWriteGap {
			violation = fmt.Errorf("the small write took %s; expected at most %s", delay, maxWriteGap)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
