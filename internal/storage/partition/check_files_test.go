package partition

import (
	"context"
	"sync"
	"testing"
)

func TestCheckFilesFindsDamageOfCachedBlock(t *testing.T) {
	store := newReplicas(t, 1)[0]
	store.requireContent(store.model)
	view := store.openView()
	defer view.Close()
	requireNoError(t, view.CheckFiles(t.Context(), unpaced))
	store.flipValueBit(store.getRecordPath(damagedKeyIndex), store.model.records[formatKey(damagedKeyIndex)])
	requireError(t, view.CheckFiles(t.Context(), unpaced), ErrRangeDamaged)
	if count := store.GetDamagedTableCount(); count != 1 {
		t.Errorf("%d tables are marked as damaged, expected 1", count)
	}
}

// callbackPacer calls onWait instead of waiting.
type callbackPacer struct{ onWait func() }

func (p callbackPacer) Wait(context.Context, int) error {
	p.onWait()
	return nil
}

func TestCheckFilesKeepsNoReplacedTable(t *testing.T) {
	store := newSource(t)
	replaceTables := func() {
		store.write(newPut("key", generateBytes(newRandom(store.getIndex()), 1<<20)))
		store.compactAll()
	}
	replaceTables()
	view, err := store.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	isReplaced := false
	requireNoError(t, view.CheckFiles(t.Context(), callbackPacer{sync.OnceFunc(func() {
		replaceTables()
		waitUntil(t, "no replaced table is in use", func() bool { return store.database.Metrics().Table.ZombieCount == 0 })
		isReplaced = true
	})}))
	if count := store.GetDamagedTableCount(); count != 0 || !isReplaced {
		t.Errorf("%d tables are marked as damaged, and isReplaced is %t; expected 0 and true", count, isReplaced)
	}
}
