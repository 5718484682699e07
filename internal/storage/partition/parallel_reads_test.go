package partition

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// slowReadFS delays each read of a table, and records how many run at once.
type slowReadFS struct {
	vfs.FS
	delay atomic.Int64

	mutex        sync.Mutex
	small, large concurrencyCounter
}

// concurrencyCounter counts the reads of one size class. serialCount is the number that began while no other was running.
type concurrencyCounter struct{ runningCount, peakCount, serialCount, totalCount int }

type slowReadFile struct {
	vfs.File
	fs *slowReadFS
}

func (fs *slowReadFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isTableName(path) {
		return file, err
	}
	return slowReadFile{file, fs}, nil
}

func (f slowReadFile) ReadAt(output []byte, offset int64) (int, error) {
	if delay := time.Duration(f.fs.delay.Load()); delay > 0 {
		counter := &f.fs.small
		if len(output) > maxSmallReadBytes {
			counter = &f.fs.large
		}
		f.fs.mutex.Lock()
		if counter.runningCount == 0 {
			counter.serialCount++
		}
		counter.runningCount, counter.totalCount = counter.runningCount+1, counter.totalCount+1
		counter.peakCount = max(counter.peakCount, counter.runningCount)
		f.fs.mutex.Unlock()
		time.Sleep(delay)
		f.fs.mutex.Lock()
		counter.runningCount--
		f.fs.mutex.Unlock()
	}
	return f.File.ReadAt(output, offset)
}

// uncachedBacklog has a source with a backlog of overwrites and deletions, and a receiver that has all records from before it.
// The caches of both are far smaller than their tables, and each may read only uncachedReadCount blocks of any size at once.
type uncachedBacklog struct {
	source, receiver     *testStore
	sourceFS, receiverFS *slowReadFS
}

const uncachedReadCount = 2

func newUncachedBacklog(t testing.TB, keyCount, valueBytes, keyStride int, delay time.Duration) *uncachedBacklog {
	openStore := func() (*testStore, *slowReadFS) {
		fs := &slowReadFS{FS: vfs.NewMem()}
		engine := NewEngine(EngineConfig{FS: fs, CacheBytes: 1 << 20, MemtableBytes: 8 << 20, ReadCount: uncachedReadCount, Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(engine.Close)
		store, err := engine.Open("/store")
		requireNoError(t, err)
		return &testStore{Store: store, t: t, fs: fs, model: newModel()}, fs
	}
	backlog, random := &uncachedBacklog{}, newRandom(1)
	backlog.source, backlog.sourceFS = openStore()
	backlog.receiver, backlog.receiverFS = openStore()
	source := backlog.source
	requireNoError(t, source.Create(1))
	source.SetRetainChanges(true)
	writeKeys := func(stride int, hasDeletions bool) {
		var mutations []*bulkmoverpb.Mutation
		for keyIndex := 0; keyIndex < keyCount; keyIndex += stride {
			mutation := newPut(formatKey(keyIndex), generateBytes(random, valueBytes))
			if hasDeletions && random.IntN(20) == 0 {
				mutation = newDelete(formatKey(keyIndex))
			}
			if mutations = append(mutations, mutation); len(mutations)*valueBytes >= 256<<10 || keyIndex+stride >= keyCount {
				source.write(mutations...)
				mutations = nil
			}
		}
	}
	writeKeys(1, false)
	requireNoError(t, backlog.receiver.BeginMove(1, source.getIndex()))
	backlog.receiver.receive(source.exportChunk(newRange("", ""), 1<<30))
	writeKeys(keyStride, true)
	source.compactAll()
	backlog.receiver.compactAll()
	for _, store := range []*testStore{source, backlog.receiver} {
		store.engine.WithholdCache(1 << 40)() // That evicts every block.
	}
	backlog.sourceFS.delay.Store(int64(delay))
	backlog.receiverFS.delay.Store(int64(delay))
	return backlog
}

func (b *uncachedBacklog) exportBatch(t testing.TB, from uint64) exported {
	view, err := b.source.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	batch, buffer, err := view.ExportChanges(t.Context(), &clusterpb.ExportRequest_Changes{From: from}, transfer.MaxChangeFileBytes, unpaced)
	requireNoError(t, err)
	return newExported(t, &clusterpb.Transfer{Changes: batch}, batch.File, buffer)
}

func (b *uncachedBacklog) transferChanges(t testing.TB) {
	for b.receiver.GetState().Move.ChangesThrough < b.source.getIndex() {
		b.receiver.receive(b.exportBatch(t, b.receiver.GetState().Move.ChangesThrough))
	}
	b.sourceFS.delay.Store(0)
	b.receiverFS.delay.Store(0)
	b.receiver.requireContent(b.source.model)
}

// The delay is far above any read's CPU time, so that the test holds on a busy machine.
func TestUncachedChangesAreReadInParallel(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct{ keyCount, valueBytes, keyStride int }{
		"sparse": {12_000, 1000, 40}, "dense": {5000, 1000, 1}, "small records": {60_000, 100, 200}, "large records": {200, 40_000, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backlog := newUncachedBacklog(t, shape.keyCount, shape.valueBytes, shape.keyStride, 20*time.Millisecond)
			backlog.transferChanges(t)
			for side, fs := range map[string]*slowReadFS{"exporter": backlog.sourceFS, "receiver": backlog.receiverFS} {
				fs.mutex.Lock()
				if reads := fs.small; reads.peakCount <= uncachedReadCount || reads.serialCount > reads.totalCount/2 {
					t.Errorf("the %s's reads are %+v; expected a peak above %d, and at most half of them serial", side, reads, uncachedReadCount)
				}
				fs.mutex.Unlock()
			}
		})
	}
}

func TestParallelReadsOfLargeBlocksKeepTheirLimit(t *testing.T) {
	t.Parallel()
	backlog := newUncachedBacklog(t, 60, 4*maxSmallReadBytes, 1, 10*time.Millisecond)
	backlog.transferChanges(t)
	for _, fs := range []*slowReadFS{backlog.sourceFS, backlog.receiverFS} {
		fs.mutex.Lock()
		if fs.large.peakCount == 0 || fs.large.peakCount > uncachedReadCount {
			t.Errorf("%d large blocks were read at once; expected 1 to %d", fs.large.peakCount, uncachedReadCount)
		}
		fs.mutex.Unlock()
	}
}

func TestPrefetchedValuesAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 32, maxPrefetchedBytes / 8
	source := newUncachedBacklog(t, keyCount, valueBytes, keyCount, 0).source
	view, err := source.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	var keys []string
	for keyIndex := range keyCount {
		keys = append(keys, formatKey(keyIndex))
	}
	records, err := view.prefetchValues(keys, keyCount, &readSteps{store: source.Store})
	requireNoError(t, err)
	heldBytes := 0
	for index, record := range records {
		if heldBytes += len(record.value); record.isRead && string(record.value) != string(source.model.records[keys[index]]) {
			t.Errorf("key %s has another value than the model", keys[index])
		}
	}
	if heldBytes != maxPrefetchedBytes {
		t.Errorf("the workers hold %d bytes, expected %d", heldBytes, maxPrefetchedBytes)
	}
}

func TestWorkerLimitFollowsTheDiskAndTheCPU(t *testing.T) {
	const coreCount, readsPerWorker = 4, 10
	for name, test := range map[string]struct {
		// The disk serves diskDepth reads at once.
		diskDepth, availableCount int
		latency, cpuDuration      time.Duration
		minExpected, maxExpected  int
	}{
		"a deep disk":          {1000, 64, time.Millisecond, 20 * time.Microsecond, 64, 64},
		"a capped disk":        {1, 64, time.Millisecond, 20 * time.Microsecond, minDiskWorkerCount, 2 * minDiskWorkerCount},
		"a disk of depth 16":   {16, 64, time.Millisecond, 20 * time.Microsecond, 16, 32},
		"a fast disk":          {1000, 64, 80 * time.Microsecond, 40 * time.Microsecond, 8, 9},
		"other stores' reads":  {1000, 10, time.Millisecond, 20 * time.Microsecond, 10, 10},
		"mostly cached blocks": {1000, 64, time.Millisecond, 10 * time.Millisecond, 0, 0},
	} {
		var steps readSteps
		for range 20 {
			workerCount := max(steps.diskWorkerLimit, 1)
			latency := test.latency * time.Duration(max(workerCount, test.diskDepth)) / time.Duration(test.diskDepth)
			readCount := workerCount * readsPerWorker
			steps.recordStep(stepMeasurement{
				keyCount: readCount, workerCount: workerCount, diskReadCount: readCount,
				diskDuration: time.Duration(readCount) * latency, workerDuration: time.Duration(readCount) * (latency + test.cpuDuration),
			}, 0, test.availableCount, coreCount)
		}
		if limit := steps.diskWorkerLimit; limit < test.minExpected || limit > test.maxExpected {
			t.Errorf("%s: the limit is %d, expected %d to %d", name, limit, test.minExpected, test.maxExpected)
		}
	}
}

// BenchmarkExportUncachedChanges exports a backlog at 1 ms for each read.
func BenchmarkExportUncachedChanges(b *testing.B) {
	for _, shape := range []struct{ valueBytes, keyStride int }{{100, 1}, {100, 200}, {1000, 1}, {1000, 25}, {64_000, 3}} {
		b.Run(fmt.Sprintf("value=%d/stride=%d", shape.valueBytes, shape.keyStride), func(b *testing.B) {
			backlog := newUncachedBacklog(b, 200_000_000/(shape.valueBytes+100), shape.valueBytes, shape.keyStride, time.Millisecond)
			var logicalBytes uint64
			initialCPUTime := getCPUTime()
			for b.Loop() {
				for from := backlog.receiver.GetState().Move.ChangesThrough; from < backlog.source.getIndex(); {
					batch := backlog.exportBatch(b, from).transfer.Changes
					from, logicalBytes = batch.Through, logicalBytes+batch.LogicalBytes
				}
			}
			reportThroughput(b, logicalBytes, initialCPUTime)
		})
	}
}
