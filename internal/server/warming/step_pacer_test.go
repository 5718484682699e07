package warming

import (
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestStepPacerChargesAFullStepForEachScatteredBlock(t *testing.T) {
	_, store := openColdStore(t)
	var chargedBytes atomic.Uint64
	const keyCount = 4
	pacer := NewStepPacer(pacing.Counting{Pacer: pacing.Unlimited{}, AdmittedBytes: &chargedBytes}, keyCount)
	reads := listReads(0, testRecordCount, testRecordCount/keyCount, 0)
	err := NewLoader(4<<20, keyCount).RepeatReads(t.Context(), store, reads, keyCount, pacer)
	if err != nil || chargedBytes.Load() != keyCount*maxStepBytes {
		t.Errorf("the pacer admitted %d bytes, with error %v; expected %d", chargedBytes.Load(), err, keyCount*maxStepBytes)
	}
}

func TestStepPacerChargesLessForABlockOfALargeRequest(t *testing.T) {
	for readCount, expectedBytes := range map[int]uint64{
		maxFullyChargedReadCount: maxStepBytes, 2 * maxFullyChargedReadCount: maxStepBytes / 2, 100 * maxFullyChargedReadCount: minChargedStepBytes,
	} {
		var chargedBytes atomic.Uint64
		pacer := NewStepPacer(pacing.Counting{Pacer: pacing.Unlimited{}, AdmittedBytes: &chargedBytes}, readCount)
		if err := pacer.Wait(t.Context(), 4<<10); err != nil || chargedBytes.Load() != expectedBytes {
			t.Errorf("for %d reads, the pacer admitted %d bytes, with error %v; expected %d", readCount, chargedBytes.Load(), err, expectedBytes)
		}
	}
}
