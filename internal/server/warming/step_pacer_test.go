package warming

import (
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestStepPacerChargesAFullStepForEachScatteredBlock(t *testing.T) {
	_, store := openColdStore(t)
	var chargedBytes atomic.Uint64
	pacer := StepPacer{pacing.Counting{Pacer: pacing.Unlimited{}, AdmittedBytes: &chargedBytes}}
	const keyCount = 4
	reads := listReads(0, testRecordCount, testRecordCount/keyCount, 0)
	err := NewLoader(4<<20, keyCount).RepeatReads(t.Context(), store, reads, keyCount, pacer)
	if err != nil || chargedBytes.Load() != keyCount*maxStepBytes {
		t.Errorf("the pacer admitted %d bytes, with error %v; expected %d", chargedBytes.Load(), err, keyCount*maxStepBytes)
	}
}
