package partition

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
)

func requireSnapshotContent(t *testing.T, snapshot *Snapshot, expected *model) {
	t.Helper()
	view, err := snapshot.NewView()
	requireNoError(t, err)
	defer view.Close()
	records := map[string][]byte{}
	requireNoError(t, view.ScanGated(nil, nil, func([]byte) bool { return true }, func(key, value []byte) bool {
		records[string(key)] = bytes.Clone(value)
		return true
	}))
	if !maps.EqualFunc(records, expected.records, bytes.Equal) {
		t.Fatalf("the snapshot's %d records differ from the model's %d", len(records), len(expected.records))
	}
	requireEqualMessages(t, view.GetState().Summary, expected.computeSummary())
}

func TestSnapshotsKeepTheirVersionThroughCompactions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			store, random, models := newSource(t), newRandom(seed), map[*Snapshot]*model{}
			for range 4 {
				store.writeRandom(random, 100)
				store.write(newPut("hot", generateBytes(random, 10)))
				snapshot, err := store.NewSnapshot()
				requireNoError(t, err)
				models[snapshot] = store.model.clone()
				// A scan skips a hot key that the record cache knows as deleted, but only at the current version.
				for range 2 * minSkippedVersions {
					store.write(newDelete("hot"))
				}
				if random.IntN(2) == 0 {
					store.compactAll()
				}
				for snapshot, expected := range models {
					requireSnapshotContent(t, snapshot, expected)
				}
			}
		})
	}
}

func TestSnapshotDoesNotDelayStoreClose(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	snapshot, err := store.NewSnapshot()
	requireNoError(t, err)
	requireNoError(t, store.Close())
	_, err = snapshot.NewView()
	requireError(t, err, ErrClosed)
	snapshot.Close()
}

func TestRangeRepairEndsSnapshot(t *testing.T) {
	t.Parallel()
	replicas := newReplicas(t, 2)
	snapshot, err := replicas[0].NewSnapshot()
	requireNoError(t, err)
	requireNoError(t, replicas[0].fetchRange(replicas[0].damageRecord(damagedKeyIndex), replicas[1]).Apply())
	_, err = snapshot.NewView()
	requireError(t, err, ErrSnapshotDamaged)
}
