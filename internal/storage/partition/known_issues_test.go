package partition

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueOverwritesExceedRequiredDiskBytes(t *testing.T) {
	source := newScrubbedSource(t)
	summary := source.GetState().Summary
	requiredBytes := bulkmoverpb.GetRequiredDiskBytes(source.GetStoredBytes(), summary.LogicalBytes, summary.KeyCount)
	destination := openLayeredStore(t, vfs.NewCrashableMem()) // A move defers its compactions too.
	requireNoError(t, destination.BeginMove(1, source.getIndex()))
	destination.receiveTables(source)
	random := newRandom(2)
	for keyIndex := range scrubbedRecordCount {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, scrubbedValueBytes)))
	}
	destination.catchUp(source)
	requireNoError(t, destination.Flush())
	var violation error
	if storedBytes := destination.GetStoredBytes(); storedBytes > requiredBytes {
		violation = fmt.Errorf("the destination stores %d bytes, and the move required %d", storedBytes, requiredBytes)
	}
	knownissue.ExpectFailure(t, violation)
}

// See journal/bugs/disk-space.md#long-key-prefix-exceeds-disk-estimate.
func TestKnownIssueLongKeyPrefixExceedsRequiredDiskBytes(t *testing.T) {
	t.Parallel()
	source, random := newSource(t), newRandom(1)
	prefix := string(generateBytes(random, 16_000))
	for keyIndex := range 100 {
		source.write(newPut(prefix+formatKey(keyIndex), generateBytes(random, 500)))
	}
	summary := source.GetState().Summary
	requiredBytes := bulkmoverpb.GetRequiredDiskBytes(source.GetStoredBytes(), summary.LogicalBytes, summary.KeyCount)
	var violation error
	if storedBytes := newDestination(source).receiveTables(source).GetStoredBytes(); storedBytes > requiredBytes {
		violation = fmt.Errorf("the destination stores %d bytes, and the move required %d", storedBytes, requiredBytes)
	}
	knownissue.ExpectFailure(t, violation)
}
