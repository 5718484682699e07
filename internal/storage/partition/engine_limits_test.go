package partition

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStorePastTheLimitOpensOnceAnotherIsClosed(t *testing.T) {
	engine := NewEngine(EngineConfig{FS: vfs.NewMem(), StoreCount: 1, Logger: slog.New(slog.DiscardHandler)})
	defer engine.Close()
	for range 2 {
		store, err := engine.Open("/first")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := engine.Open("/second"); err == nil || !strings.Contains(err.Error(), "open file limit") {
			t.Fatalf("the second store opened with error %v; expected the limit", err)
		}
		// A repeated Close must not free a second slot.
		for range 2 {
			if err := store.Close(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
