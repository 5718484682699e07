package staging

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestLowGroupLimitShortensTheWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := pacing.NewBudget(pacing.Config{Logger: slog.New(slog.DiscardHandler), Hints: pacing.Hints{"disk": 250e6}})
		budget.ObservePeer(2, true, &clusterpb.PacingReport{GroupBytesPerSecond: 24 << 20})
		go budget.Run(t.Context())
		synctest.Wait()
		writeCount := 0
		a, err := openOn(vfs.Default, t.TempDir(), WithWriteQueue(func(_ context.Context, write func() error) error {
			writeCount++
			return write()
		}))
		requireError(t, err, nil)
		f, pacer := newTestFile(1, 10*64<<10+12345), budget.NewWritePacer(&clusterpb.StageFileRequest{})
		requireError(t, a.Stage(t.Context(), testStoreID, f.File, f.openContent, pacer), nil)
		requireEqual(t, "write count", writeCount, 21) // Writes of 32 KiB, the smallest.
		requireContent(t, a, f)
	})
}
