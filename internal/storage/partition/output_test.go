package partition

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// blockedPacer admits nothing.
type blockedPacer struct{ waitCount atomic.Int64 }

func (p *blockedPacer) Wait(ctx context.Context, _ int) error {
	p.waitCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func openSourceWithConfig(t *testing.T, config EngineConfig) *testStore {
	config.Logger = slog.New(slog.DiscardHandler)
	engine := NewEngine(config)
	t.Cleanup(engine.Close)
	store, err := engine.Open("/store")
	requireNoError(t, err)
	requireNoError(t, store.Create(1))
	return &testStore{Store: store, t: t, fs: config.FS, model: newModel()}
}

// writebackCounter counts the calls of SyncTo on the files that it creates.
type writebackCounter struct {
	vfs.FS
	callCount atomic.Int64
}

type countedFile struct {
	vfs.File
	callCount *atomic.Int64
}

func (c *writebackCounter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return countedFile{file, &c.callCount}, err
}

func (f countedFile) SyncTo(length int64) (bool, error) {
	f.callCount.Add(1)
	return f.File.SyncTo(length)
}

func TestFlushWritesBackEachBlock(t *testing.T) {
	const blockCount = 32
	var writeCount atomic.Int64
	fs := &writebackCounter{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			writeCount.Add(1)
		}
		return nil
	}))}
	store := openSourceWithConfig(t, EngineConfig{FS: fs})
	store.write(newPut("a", generateBytes(newRandom(1), blockCount*bufferBlockBytes)))
	requireNoError(t, store.database.Flush())
	if writeCount.Load() < blockCount || fs.callCount.Load() < blockCount {
		t.Errorf("%d blocks took %d writes and %d calls of SyncTo", blockCount, writeCount.Load(), fs.callCount.Load())
	}
	store.requireContent(store.model)
}

func TestCompactionsArePacedUntilBacklog(t *testing.T) {
	pacer, random := &blockedPacer{}, newRandom(1)
	store := openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), CompactionPacer: pacer})
	flushOverlappingTables := func(tableCount int) {
		for range tableCount {
			store.write(newPut("a", nil), newPut(formatKey(int(store.getIndex())), generateBytes(random, 1<<20)),
				newPut("z", nil))
			requireNoError(t, store.Flush())
		}
	}
	flushOverlappingTables(4)
	waitUntil(t, "a compaction waits for the pacer", func() bool { return pacer.waitCount.Load() > 0 })
	// At one block per maxPacingDelay, these tables would take longer than waitUntil's timeout.
	flushOverlappingTables(40)
	waitUntil(t, "the backlog is compacted", func() bool { return store.database.Metrics().Levels[0].Sublevels < 24 })
	store.requireContent(store.model)
}
