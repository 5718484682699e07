package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestDefaultChangeIndexLimitGrowsWithThePartition(t *testing.T) {
	for _, test := range []struct{ configuredBytes, logicalBytes, freeBytes, expectedBytes uint64 }{
		{0, 1 << 30, 1 << 40, RetainedChangeIndexBytes},
		{0, 2 << 40, 1 << 40, 256 << 30},
		{0, 2 << 40, 100<<30 + reservedFreeBytes, 50 << 30},
		{8 << 30, 2 << 40, 1 << 40, 8 << 30},
	} {
		store := openSourceWithConfig(t, EngineConfig{FS: vfs.NewMem(), RetainedChangeIndexBytes: test.configuredBytes})
		store.SetRetainChanges(true)
		store.engine.SetFreeDiskBytes(test.freeBytes)
		if err := store.UpdateState(func(state *clusterpb.StoreState) error {
			state.Summary.LogicalBytes = test.logicalBytes
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if limitBytes := store.GetChangeIndexLimit(); limitBytes != test.expectedBytes {
			t.Errorf("%+v has a limit of %d bytes", test, limitBytes)
		}
	}
}
