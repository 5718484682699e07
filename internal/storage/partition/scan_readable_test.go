package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func (s *testStore) countReadableRecords() (recordCount int, _ error) {
	view, err := s.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	err = view.ScanReadable(s.t.Context(), func(_, _ []byte) { recordCount++ })
	return recordCount, err
}

func TestScanReadableContinuesPastDamageAndFails(t *testing.T) {
	store := newReplicas(t, 1)[0]
	store.damageRecord(damagedKeyIndex)
	recordCount, err := store.countReadableRecords()
	requireError(t, err, ErrRangeDamaged)
	if recordCount != scrubbedRecordCount-tableBlockBytes/scrubbedValueBytes {
		t.Errorf("%d records are readable; expected all but one block", recordCount)
	}
}

func TestScanReadableFailsIfRecordsDifferFromDigest(t *testing.T) {
	store := newScrubbedSource(t)
	_, err := store.countReadableRecords()
	requireNoError(t, err)
	requireNoError(t, store.database.Set(encodeDataKey([]byte(formatKey(0))), nil, pebble.NoSync))
	if _, err := store.countReadableRecords(); err == nil {
		t.Error("ScanReadable accepted a changed record")
	}
}
