package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// damagedKeyIndex is in the second block of the fourth table.
const damagedKeyIndex = 410

// newReplicas returns stores with the same tables at the same index.
func newReplicas(t *testing.T, replicaCount int) (replicas []*testStore) {
	source := newScrubbedSource(t)
	for range replicaCount {
		replicas = append(replicas, newDestination(source).receiveTables(source))
	}
	return replicas
}

// damageRecord flips a bit of a record in its oldest table, and returns the range that the scrub then finds.
func (s *testStore) damageRecord(keyIndex int) *clusterpb.KeyRange {
	s.t.Helper()
	value := s.model.records[formatKey(keyIndex)]
	path := s.getTablePath(s.findOldestTable(encodeDataKey([]byte(formatKey(keyIndex)))))
	damageFile(
		s.t.(*testing.T),
		s.fs,
		path,
		func(content []byte) []byte { return flipBit(content, bytes.Index(content, value[100:132])) },
	)
	requireError(s.t.(*testing.T), s.runScrubPass(unpaced), ErrRangeDamaged)
	damage, err := s.ListDamage()
	requireNoError(s.t, err)
	if len(damage.Ranges) != 1 {
		s.t.Fatalf("the damage is %v; expected one range", damage)
	}
	return damage.Ranges[0]
}

// addChunk adds the start of what repair lacks. It returns false if that is damaged at exporter.
func (s *testStore) addChunk(rangeRepair *RangeRepair, exporter *testStore) bool {
	view, err := exporter.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	chunk, buffer, err := view.ExportChunk(s.t.Context(), rangeRepair.ListMissingRanges()[0], 48<<10, unpaced)
	if errors.Is(err, ErrRangeDamaged) {
		return false
	}
	requireNoError(s.t, err)
	if chunk.File != nil {
		writeDurableFile(
			s.t,
			s.fs,
			getStagedPath(chunk.File),
			newExported(s.t, nil, chunk.File, buffer).files[chunk.File.FormatChecksum()],
		)
	}
	requireNoError(s.t, rangeRepair.AddChunk(chunk, view.GetState(), getStagedPath))
	return true
}

// fetchRange returns a range repair that has all of keyRange, each part from the first exporter that can read it.
func (s *testStore) fetchRange(keyRange *clusterpb.KeyRange, exporters ...*testStore) *RangeRepair {
	s.t.Helper()
	rangeRepair := s.NewRangeRepair(keyRange)
	s.t.Cleanup(rangeRepair.Close)
	for len(rangeRepair.ListMissingRanges()) > 0 {
		if !slices.ContainsFunc(exporters, func(exporter *testStore) bool { return s.addChunk(rangeRepair, exporter) }) {
			s.t.Fatalf("no exporter can read %v", rangeRepair.ListMissingRanges()[0])
		}
	}
	return rangeRepair
}

// requireIntact checks the records, also after a power loss, and that a whole scrub finds no damage.
func (s *testStore) requireIntact(expected *model) {
	s.t.Helper()
	damage, err := s.ListDamage()
	if err != nil || len(damage.Ranges) > 0 || damage.IncludesMetadata || s.GetDamagedTableCount() > 0 {
		s.t.Fatalf("the damage is %v with error %v; expected none", damage, err)
	}
	s.requireContent(expected)
	restarted := s.cloneAfterPowerLoss()
	restarted.requireContent(expected)
	for range 2 {
		requireNoError(s.t, restarted.runScrubPass(unpaced))
	}
}

func TestRestoreFromOlderCopyKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			replicas, random := newReplicas(t, 2), newRandom(seed)
			store, older := replicas[0], replicas[1]
			keyRange := store.damageRecord(damagedKeyIndex)
			rangeRepair := store.fetchRange(keyRange, older)
			for range 100 {
				// The keys are in the damaged table and beyond its end, but not in the damaged block.
				key := formatKey(damagedKeyIndex + 20 + random.IntN(120))
				switch random.IntN(4) {
				case 0:
					store.write(newDelete(key))
				case 1:
					store.write(newPut(key+"/inserted", generateBytes(random, 10)))
				default:
					store.write(newPut(key, generateBytes(random, 10)))
				}
				if random.IntN(40) == 0 {
					requireNoError(t, store.Flush())
				}
			}
			state := storemachine.CopyState(store.GetState())
			state.PendingRescanCount++
			requireNoError(t, rangeRepair.Apply())
			requireEqualMessages(t, store.GetState(), state)
			store.requireIntact(store.model)
		})
	}
}

func TestReplicasWithAdjacentDamagedBlocksRestoreEachOther(t *testing.T) {
	replicas := newReplicas(t, 3)
	var keyRanges []*clusterpb.KeyRange
	for position, replica := range replicas {
		keyRanges = append(keyRanges, replica.damageRecord(damagedKeyIndex+17*position))
	}
	var rangeRepairs []*RangeRepair
	for position, replica := range replicas {
		rangeRepairs = append(rangeRepairs, replica.fetchRange(keyRanges[position], replicas...))
	}
	for position, replica := range replicas {
		requireNoError(t, rangeRepairs[position].Apply())
		replica.requireIntact(replica.model)
	}
}

func TestStoreStoppedByDamageIsRepairedFromNewerCopy(t *testing.T) {
	replicas := newReplicas(t, 2)
	store, newer := replicas[0], replicas[1]
	keyRange := store.damageRecord(damagedKeyIndex)
	newer.write(newPut(formatKey(damagedKeyIndex), []byte("changed")), newDelete(formatKey(0)))
	_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: &clusterpb.Write{
		Mutations: []*bulkmoverpb.Mutation{newDelete(formatKey(damagedKeyIndex))},
	}}})
	requireError(t, err, ErrRangeDamaged)
	rangeRepair := store.fetchRange(keyRange, newer)
	requireNoError(t, rangeRepair.Apply())
	newer.write(newDelete(formatKey(damagedKeyIndex + 1)))
	restarted := store.cloneAfterPowerLoss()
	if restarted.GetState().Repair == nil {
		t.Fatalf("the state is %v; expected a repair", restarted.GetState())
	}
	restarted.catchUp(newer)
	requireNoError(t, restarted.FinishRepair(newer.GetState()))
	restarted.requireIntact(newer.model)
}

// Each chunk comes from a later index, and the writes in between include conditions on keys in and outside the range.
func TestStoreStoppedByDamageReplaysItsLogToTheNewestChunk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			replicas, random := newReplicas(t, 2), newRandom(seed)
			store, newer := replicas[0], replicas[1]
			rangeRepair := store.NewRangeRepair(store.damageRecord(damagedKeyIndex))
			defer rangeRepair.Close()
			var writes []IndexedWrite
			for len(rangeRepair.ListMissingRanges()) > 0 {
				for range 150 {
					key := formatKey(damagedKeyIndex - 60 + 4*random.IntN(50))
					write := &clusterpb.Write{
						Mutations: []*bulkmoverpb.Mutation{newPut(key, []byte{byte(random.IntN(2))})},
					}
					switch random.IntN(4) {
					case 0:
						write.Mutations = append(
							write.Mutations,
							newDelete(formatKey(damagedKeyIndex-60+4*random.IntN(50))),
						)
					case 1:
						write.Condition = &clusterpb.Write_Condition{Key: []byte(key), ExpectedValue: []byte{0}}
					case 2:
						write.Condition = &clusterpb.Write_Condition{Key: []byte(key), ExpectedAbsent: true}
					}
					writes = append(writes, IndexedWrite{Index: newer.getIndex() + 1, Write: write})
					_, err := newer.ApplyWrites(writes[len(writes)-1:])
					requireNoError(t, err)
					newer.model.applyWrite(write)
				}
				store.addChunk(rangeRepair, newer)
			}
			requireNoError(t, rangeRepair.Apply())
			for _, write := range writes {
				requireNoError(t, rangeRepair.ReplayWrite(write))
			}
			requireNoError(t, rangeRepair.FinishReplay())
			if store.getIndex() != newer.getIndex() {
				t.Fatalf("the store is at index %d; expected %d", store.getIndex(), newer.getIndex())
			}
			store.requireIntact(newer.model)
		})
	}
}

func TestChunkOlderThanTheChangeIndexIsRefused(t *testing.T) {
	replicas := newReplicas(t, 2)
	store := replicas[0]
	rangeRepair := store.fetchRange(store.damageRecord(damagedKeyIndex), replicas[1])
	store.write(newDelete(formatKey(damagedKeyIndex + 30)))
	requireNoError(t, store.ResetMetadata())
	requireError(t, rangeRepair.Apply(), storemachine.ErrBelowFloor)
}

func TestDamagedMetadataIsRewrittenFromMemory(t *testing.T) {
	store := newScrubbedSource(t)
	requireNoError(t, store.Flush())
	damageFile(t, store.fs, store.getTablePath(store.findOldestTable(encodeChangeKey(2))), damages["middle-byte"])
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	if damage, err := store.ListDamage(); err != nil || !damage.IncludesMetadata || len(damage.Ranges) > 0 {
		t.Fatalf("the damage is %v with error %v; expected only metadata", damage, err)
	}
	requireNoError(t, store.ResetMetadata())
	store.requireIntact(store.model)
	requireError(t, store.tryExportChanges(1), storemachine.ErrBelowFloor)
}

func TestReplacementHidesNoRecordFromConcurrentReads(t *testing.T) {
	replicas := newReplicas(t, 2)
	store, key := replicas[0], []byte(formatKey(damagedKeyIndex))
	exportView, err := store.NewExportView()
	requireNoError(t, err)
	defer exportView.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				if _, found, err := store.Get(key); !found {
					t.Errorf("a read found no record, with error %v", err)
					return
				}
			}
		})
	}
	for range 50 {
		rangeRepair := store.fetchRange(newRange(formatKey(damagedKeyIndex), formatKey(damagedKeyIndex+1)), replicas[1])
		requireNoError(t, rangeRepair.Apply())
	}
	// The snapshot has lost the record, and must not export that as a deletion.
	_, _, err = exportView.Get(key)
	requireError(t, err, errRangeReplaced)
}
