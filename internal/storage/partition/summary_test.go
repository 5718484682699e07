package partition

import (
	"context"
	"testing"
)

// pacerFunc calls itself for each wait.
type pacerFunc func()

func (f pacerFunc) Wait(context.Context, int) error {
	f()
	return nil
}

func TestSummaryScanReleasesReplacedTables(t *testing.T) {
	store := openOverwrittenStore(t)
	view, err := store.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	store.writeKeys(0, sweptStride)
	store.compactAll()
	getPinnedBytes := func() uint64 { return store.database.Metrics().Table.ZombieSize }
	initialBytes := getPinnedBytes()

	var finalBytes uint64
	pacer := pacerFunc(func() {
		waitUntil(t, "no released table awaits deletion", func() bool {
			return store.database.Metrics().Table.ObsoleteCount == 0
		})
		finalBytes = getPinnedBytes()
	})
	summary, err := view.computeSummary(t.Context(), pacer, 10*sweptValueBytes, nil)
	requireNoError(t, err)
	if expected := view.GetState().Summary; !summary.HasSameRecords(expected) {
		t.Errorf("the scan gives {%v}; expected the snapshot's {%v}", summary, expected)
	}
	if initialBytes == 0 || finalBytes > 0 {
		t.Errorf("the view pins %d bytes before the scan and %d at its end; expected 0 only then", initialBytes, finalBytes)
	}
}
