package partition

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func formatLongKey(keyIndex int) string { return fmt.Sprintf("%016000d", keyIndex) }

func TestRetainedChangeIndexYieldsToFullDisk(t *testing.T) {
	store := newSource(t)
	store.SetRetainChanges(true)
	for keyIndex := 0; getChangeIndexBytes(store.GetState()) < minRetainedChangeIndexBytes*5/4; keyIndex++ {
		store.write(newDelete(formatLongKey(keyIndex)))
	}
	store.engine.SetFreeDiskBytes(1 << 30)
	report := &clusterpb.StoreReport{State: store.GetState()}
	if store.FillReport(nil, report); store.NeedsChangeIndexTrim() || report.ChangeIndexLimitBytes > 1<<29 {
		t.Fatalf("with 1 GiB free, the limit is %d bytes and NeedsChangeIndexTrim is %t",
			report.ChangeIndexLimitBytes, store.NeedsChangeIndexTrim())
	}
	// The node refuses writes now, so no mutation trims the index.
	if store.engine.SetFreeDiskBytes(100 << 20); !store.NeedsChangeIndexTrim() {
		t.Fatal("NeedsChangeIndexTrim is false on a full disk")
	}
	requireNoError(t, store.TrimChangeIndex())
	if sizeBytes := getChangeIndexBytes(store.cloneAfterPowerLoss().GetState()); sizeBytes > minRetainedChangeIndexBytes {
		t.Errorf("the change index has %d bytes after the trim", sizeBytes)
	}
}

func TestIdleStoreFreesObsoleteRecordsOnLowDisk(t *testing.T) {
	store := openOverwrittenStore(t)
	store.writeKeys(0, 3)
	requireNoError(t, store.Flush())
	store.engine.SetAvailableDiskBytes(0)
	store.engine.SetFreeDiskBytes(500 << 20)
	waitUntil(t, "the obsolete records are freed",
		func() bool { return store.measureSpace().getObsoleteShare() < lowDiskObsoleteShare })
	store.requireContent(store.model)
}

func TestLargeBatchesCountAgainstTheMemtableLimit(t *testing.T) {
	const limitBytes, keyCount = 64 << 20, 22_000
	stores := openStores(openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), MemtableBytes: limitBytes}), 36)
	var mutations []*bulkmoverpb.Mutation
	for keyIndex := range keyCount {
		mutations = append(mutations, newPut(formatKey(keyIndex), make([]byte, 100)))
	}
	measureHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := measureHeapBytes()
	for _, store := range stores {
		_, err := store.ApplyWrites([]IndexedWrite{{Index: 2, Write: &clusterpb.Write{Mutations: mutations}}})
		requireNoError(t, err)
	}
	waitUntil(t, "the batches are within the limit",
		func() bool { return measureHeapBytes()-initialBytes <= limitBytes*5/4 })
	stores[0].model.applyWrite(&clusterpb.Write{Mutations: mutations})
	stores[0].requireContent(stores[0].model)
}

// The batches come alternately from a replica that has merged its change index and one that has not.
func TestOverwritesOfFewKeysKeepTheChangeIndexFloor(t *testing.T) {
	sources := []*testStore{newSource(t), newSource(t)}
	destination := newDestination(sources[0])
	destination.receive(sources[0].exportChunk(newRange("", ""), 1<<20))
	sources[1].SetRetainChanges(true)
	for _, source := range sources {
		random := newRandom(1)
		for writeIndex := range 1000 {
			source.write(newPut(formatLongKey(random.IntN(10)), generateBytes(random, 8)),
				newPut(formatKey(writeIndex), generateBytes(random, 8)), newDelete(formatKey(random.IntN(1000))))
		}
	}
	state := sources[0].GetState()
	backlog, err := sources[0].MeasureChangeBacklog(1, false)
	if err != nil || backlog.GetIndexBytes() != getChangeIndexBytes(state) || backlog.IndexBytes > minChangeIndexBytes+32<<10 {
		t.Fatalf("the backlog is {%v} with error %v, and the state is {%v}", backlog, err, state)
	}
	for round := 0; ; round++ {
		from := storemachine.GetCheckpoint(destination.GetState()).ChangesThrough
		if from == state.AppliedIndex {
			break
		}
		destination.receive(sources[round%2].exportChanges(from, from+37, 1<<20))
	}
	destination.requireContent(sources[0].model)
}

func TestLargeBatchesOfFewKeysKeepTheChangeIndexFloor(t *testing.T) {
	store := newSource(t)
	var mutations []*bulkmoverpb.Mutation
	for position := range 200 {
		mutations = append(mutations, newPut(formatLongKey(position%10), nil))
	}
	for range 6 {
		store.write(mutations...)
	}
	requireNoError(t, store.tryExportChanges(1))
}

func TestOverwritesOfFewKeysDisplaceOnlyOlderChanges(t *testing.T) {
	store := newSource(t)
	for keyIndex := range 150 {
		store.write(newPut(formatLongKey(keyIndex), nil))
	}
	from := store.getIndex()
	for position := range 1000 {
		store.write(newPut(formatLongKey(position%10), nil))
	}
	requireNoError(t, store.tryExportChanges(from))
}
