package partition

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The tables of a store without records are all overhead, which no compaction removes.
func TestSweepEndsAfterEveryRecordIsDeleted(t *testing.T) {
	store := openOverwrittenStore(t)
	waitUntil(t, "no sweep is considered", func() bool { return !store.sweep.isRunning.Load() })
	store.engine.deferralPolicy.minSweepObsoleteBytes = 256 << 10
	release := store.startHeldSweep()
	var deletions []*bulkmoverpb.Mutation
	for index := range sweptKeyCount {
		deletions = append(deletions, newDelete(fmt.Sprintf("key/%06d", index)))
	}
	store.write(deletions...)
	requireNoError(t, store.ResetMetadata())
	release()
	waitUntil(t, "the sweep ends", func() bool { return !store.sweep.isRunning.Load() })
	store.requireContent(store.model)
}
