package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// splitExactly is splitAt with exact digests.
func (s *testStore) splitExactly(key []byte) *testStore {
	upper := s.splitAt(key)
	upper.adjustDigests(s, 1<<20, func() {})
	return upper
}

func (s *testStore) prepareMerge() move.Preparation {
	s.t.Helper()
	prepared := s.NewPreparation(clusterpb.Preparation_PREPARATION_MERGE)
	s.t.Cleanup(prepared.Close)
	requireNoError(s.t, prepared.Advance(s.t.Context(), unpaced, unpaced))
	return prepared
}

// mergeWith applies a merge with upper, of which prepared is a preparation.
func (s *testStore) mergeWith(upper *testStore, prepared move.Preparation) {
	s.t.Helper()
	defer prepared.Close()
	index := max(s.getIndex(), upper.getIndex()) + 1
	requireNoError(s.t, prepared.Advance(s.t.Context(), unpaced, unpaced))
	requireNoError(s.t, s.Merge(prepared, func(state, sourceState *clusterpb.StoreState) error {
		return storemachine.ApplyMerge(state, index, sourceState)
	}))
	maps.Copy(s.model.records, upper.model.records)
	s.model.version = max(s.model.version, upper.model.version)
}

func TestRandomSplitsAndMergesKeepEveryRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		random, lower := newRandom(seed), newSource(t)
		writeRandom := func(stores ...*testStore) {
			for range random.IntN(20) {
				mutations := generateMutations(random)
				for _, store := range stores {
					store.write(slices.DeleteFunc(slices.Clone(mutations), func(mutation *messagepb.Mutation) bool {
						return !store.GetState().Bounds.ContainsKey(mutation.Key)
					})...)
					if random.IntN(4) == 0 {
						requireNoError(t, store.Flush())
					}
				}
			}
		}
		for range 3 {
			writeRandom(lower)
			upper := lower.splitExactly(generateKey(random))
			writeRandom(lower, upper)
			prepared := upper.prepareMerge()
			for range random.IntN(3) {
				writeRandom(lower, upper)
				requireNoError(t, prepared.Advance(t.Context(), unpaced, unpaced))
			}
			for key := range upper.model.records {
				_, _, err := lower.Get([]byte(key)) // The absence of the key must not stay cached.
				requireNoError(t, err)
			}
			lower.mergeWith(upper, prepared)
			for key, expected := range upper.model.records {
				if value, isFound, err := lower.Get([]byte(key)); !isFound || !bytes.Equal(value, expected) || err != nil {
					t.Fatalf("seed %d: key %q is %q, %t, %v after the merge", seed, key, value, isFound, err)
				}
			}
			restarted := lower.cloneAfterPowerLoss()
			restarted.requireContent(lower.model)
			restarted.engine.Close()
			if writeRandom(lower); random.IntN(2) == 0 {
				lower.compactAll()
			}
			destination := newDestination(lower)
			destination.catchUp(lower)
			destination.requireContent(lower.model)
			destination.engine.Close()
		}
		lower.engine.Close()
	}
}

func newSplitPair(t *testing.T) (lower, upper *testStore) {
	lower = newSource(t)
	lower.write(newPut("a", []byte("1")), newPut("x", []byte("2")), newPut("y", []byte("3")))
	return lower, lower.splitExactly([]byte("m"))
}

func TestMergeMakesTheWriteIDsOfBothRangesStale(t *testing.T) {
	t.Parallel()
	lower, upper := newSplitPair(t)
	applyWrite := func(store *testStore, key string, position uint64) WriteResult {
		write := &clusterpb.Write{
			Mutations: []*messagepb.Mutation{newPut(key, nil)}, GenerationSize: storemachine.GenerationSize,
			Id: &messagepb.WriteID{Position: position, Nonce: bytes.Repeat([]byte(key), messagepb.NonceBytes)},
		}
		results, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: write}})
		requireNoError(t, err)
		return results[0]
	}
	applyWrite(lower, "b", 0)
	applyWrite(upper, "n", 0)
	applyWrite(upper, "o", 1)
	lower.mergeWith(upper, upper.prepareMerge())
	var position uint64
	for key, earlierPosition := range map[string]uint64{"b": 0, "n": 0, "o": 1, "p": 2} {
		result := applyWrite(lower, key, earlierPosition)
		if position = result.Position; !result.IsStale {
			t.Errorf("the write of %q from before the merge has the result %+v", key, result)
		}
	}
	if first, repeated := applyWrite(lower, "q", position), applyWrite(lower, "q", position); !first.Applied || first != repeated {
		t.Errorf("a write after the merge has the results %+v and %+v", first, repeated)
	}
}

// cancellingPacer ends its job at the call with remainingCount.
type cancellingPacer struct{ remainingCount *int }

func (p cancellingPacer) Wait(context.Context, int) error {
	if *p.remainingCount--; *p.remainingCount == 0 {
		return context.Canceled
	}
	return nil
}

func TestInterruptedMergePreparationContinues(t *testing.T) {
	t.Parallel()
	lower, upper := newSplitPair(t)
	for index := range 20 {
		upper.write(newPut("n"+formatKey(index), generateBytes(newRandom(uint64(index)), 1<<20)))
	}
	prepared := upper.NewPreparation(clusterpb.Preparation_PREPARATION_MERGE)
	defer prepared.Close()
	// The first chunk takes 64 writes.
	if err := prepared.Advance(t.Context(), unpaced, cancellingPacer{new(70)}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the preparation ended with %v", err)
	}
	upper.write(newDelete("x"), newPut("z", nil))
	lower.mergeWith(upper, prepared)
	lower.requireContent(lower.model)
	names, err := upper.fs.List(upper.directory)
	if requireNoError(t, err); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, ingestFilePrefix) }) {
		t.Errorf("the upper store keeps the files %q", names)
	}
}

func TestMergePreparationWaitsWhileItsStoreAppliesAnEarlierMerge(t *testing.T) {
	t.Parallel()
	lower, upper := newSplitPair(t)
	last := upper.splitExactly([]byte("y"))
	prepared := upper.prepareMerge()
	upper.write(newPut("n", []byte("4")))
	index, advanced := max(upper.getIndex(), last.getIndex())+1, make(chan error, 1)
	// The update runs after the merge has emptied the change index, and before it ends the open exports.
	requireNoError(t, upper.Merge(last.prepareMerge(), func(state, sourceState *clusterpb.StoreState) error {
		go func() { advanced <- prepared.Advance(t.Context(), unpaced, unpaced) }()
		time.Sleep(50 * time.Millisecond)
		return storemachine.ApplyMerge(state, index, sourceState)
	}))
	requireNoError(t, <-advanced)
	maps.Copy(upper.model.records, last.model.records)
	lower.mergeWith(upper, prepared)
	lower.requireContent(lower.model)
}

func TestMergePreparationStartsAgainAfterAnEarlierSplitOrMerge(t *testing.T) {
	t.Parallel()
	lower, upper := newSplitPair(t)
	prepared := upper.prepareMerge()
	last := upper.splitAt([]byte("y"))
	requireNoError(t, prepared.Advance(t.Context(), unpaced, unpaced))
	last.adjustDigests(upper, 1<<20, func() {})
	last.write(newPut("z", []byte("4")))
	upper.mergeWith(last, last.prepareMerge())
	lower.mergeWith(upper, prepared)
	lower.requireContent(lower.model)
}

func TestMergePreparationFailsAboveItsLimitOfChanges(t *testing.T) {
	t.Parallel()
	_, upper := newSplitPair(t)
	prepared, value := upper.prepareMerge(), make([]byte, maxMergeChangeBytes/3)
	for range 4 {
		upper.write(newPut("x", value))
		requireNoError(t, prepared.Advance(t.Context(), unpaced, unpaced))
	}
	upper.write(newPut("y", value), newPut("z", value))
	if err := prepared.Advance(t.Context(), unpaced, unpaced); !errors.Is(err, errTooManyMergeChanges) {
		t.Fatalf("the preparation ended with %v", err)
	}
}

func TestMergePreparationComparesItsRecordsWithTheDigest(t *testing.T) {
	t.Parallel()
	for _, isAlteredLater := range []bool{false, true} {
		_, upper := newSplitPair(t)
		prepared := upper.NewPreparation(clusterpb.Preparation_PREPARATION_MERGE)
		if isAlteredLater {
			requireNoError(t, prepared.Advance(t.Context(), unpaced, unpaced))
			upper.write(newPut("x", []byte("4")))
		}
		requireNoError(t, upper.database.Set(encodeDataKey([]byte("x")), []byte("altered"), pebble.NoSync))
		if err := prepared.Advance(t.Context(), unpaced, unpaced); !errors.Is(err, storemachine.ErrDigestMismatch) {
			t.Errorf("the preparation ended with %v", err)
		}
		prepared.Close()
	}
}

func TestPowerLossDuringAMergeLeavesBothRangesOrTheMergedOne(t *testing.T) {
	t.Parallel()
	run := newPowerLossRun(t)
	lower := run.node.testStore
	requireNoError(t, lower.Create(1))
	lower.write(newPut("a", []byte("1")), newPut("x", []byte("2")), newPut("y", []byte("3")))
	upper := lower.splitExactly([]byte("m"))
	prepared := upper.prepareMerge()
	upper.write(newDelete("x"), newPut("z", []byte("4")))
	requireNoError(t, errors.Join(lower.Flush(), upper.Flush()))
	before := lower.model.clone()
	run.beginPhase("merge")
	lower.mergeWith(upper, prepared)
	run.beginPhase("end")
	outcomes := map[bool]int{}
	run.checkImages(t, []string{"merge"}, func(restarted *testNode, _ progress) {
		isMerged := restarted.GetState().Bounds == nil
		if outcomes[isMerged]++; !isMerged {
			restarted.requireContent(before)
			source, err := restarted.engine.Open(upper.directory)
			requireNoError(restarted.t, err)
			reopened := &testStore{Store: source, t: restarted.t, model: upper.model}
			restarted.mergeWith(reopened, reopened.prepareMerge())
		}
		restarted.requireContent(lower.model)
	})
	if len(outcomes) != 2 {
		t.Errorf("the numbers of merged and unmerged images are %v; expected both", outcomes)
	}
}

// BenchmarkMerge measures the pause of a merge on the disk. It depends on the number of prepared files, which have 16 MiB
// each, and not on their size.
func BenchmarkMerge(b *testing.B) {
	for _, fileCount := range []int{64, 4000, 16_000} {
		b.Run(fmt.Sprint("files=", fileCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				lower := newStoreWithTables(b, 1)
				upper := lower.splitExactly([]byte("m"))
				prepared := upper.prepareMerge().(*mergePreparation)
				for index := range fileCount {
					path := upper.getIngestPath(index)
					file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
					requireNoError(b, err)
					writer := sstable.NewWriter(objstorageprovider.NewFileWritable(unsyncedFile{file}), upper.engine.writerOptions)
					requireNoError(b, errors.Join(writer.Set(encodeDataKey([]byte("m"+formatKey(index))), nil), writer.Close()))
					prepared.paths = append(prepared.paths, path)
				}
				upper.write(newPut("z", nil))
				b.StartTimer()
				requireNoError(b, prepared.Advance(b.Context(), unpaced, unpaced))
				requireNoError(b, lower.Merge(prepared, func(state, sourceState *clusterpb.StoreState) error {
					return storemachine.ApplyMerge(state, 100, sourceState)
				}))
			}
		})
	}
}
