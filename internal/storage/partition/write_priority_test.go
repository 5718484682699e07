package partition

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// serialPriorities gives every range a low priority, and one core after queueDelay.
type serialPriorities struct {
	queueDelay                    time.Duration
	mutex                         sync.Mutex
	proposedCount, committedCount int
}

func (*serialPriorities) HasLowPriority(string) bool { return true }

func (p *serialPriorities) RunReads(_ string, isCommitted bool, read func()) {
	time.Sleep(p.queueDelay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if read(); isCommitted {
		p.committedCount++
	} else {
		p.proposedCount++
	}
}

func TestReadsOfLowPriorityWritesWaitForACoreAndAreNotChargedForThat(t *testing.T) {
	t.Parallel()
	priorities := &serialPriorities{queueDelay: 100 * time.Millisecond}
	store := openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), CacheBytes: 8 << 20, Priorities: priorities})
	const shareCount = 3
	var mutations []*bulkmoverpb.Mutation
	for index := range shareCount * minKeysPerPrefetchWorker {
		mutations = append(mutations, newPut(formatKey(index), []byte("value")))
	}
	startedAt := time.Now()
	requireNoError(t, store.CheckWriteInputs(t.Context(), &clusterpb.Write{Mutations: mutations}))
	store.write(mutations...)
	if workTime, maxTime := store.TakeWriteTime(), time.Since(startedAt)-2*priorities.queueDelay; workTime <= 0 || workTime > maxTime {
		t.Errorf("the write's time is %v; expected at most %v, which omits both waits", workTime, maxTime)
	}
	if priorities.proposedCount != 1 || priorities.committedCount != shareCount {
		t.Errorf("the check took a core %d times and the apply %d; expected 1 and %d", priorities.proposedCount, priorities.committedCount, shareCount)
	}
	store.requireContent(store.model)
}

// Pebble holds a unit of blockReads from a block's allocation until it is decompressed.
func TestABlockCountsAsADiskReadOnlyWhileItsFileIsRead(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	requireNoError(t, store.engine.blockReads.Acquire(t.Context(), 1))
	defer store.engine.blockReads.Release(1)
	var countDuringRead int
	store.runBlockRead(1, func() { countDuringRead = store.engine.CountBlockReads() })
	if count := store.engine.CountBlockReads(); countDuringRead != 1 || count != 0 {
		t.Errorf("the count is %d during the read and %d after it; expected 1 and 0", countDuringRead, count)
	}
}
