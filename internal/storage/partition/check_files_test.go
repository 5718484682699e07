package partition

import "testing"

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
