package storecopy

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// exportStagedChanges returns a change batch from index 1 that is too large to be inline, and its file.
func exportStagedChanges(t *testing.T, engine *partition.Engine) (*clusterpb.ChangeBatch, []byte) {
	source, err := engine.Open(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, source.Create(1))
	mutation := &bulkmoverpb.Mutation{Key: []byte("key"), Value: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(mutation.Value)
	_, err = source.ApplyWrites([]partition.IndexedWrite{
		{Index: 2, Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{mutation}}},
	})
	requireNoError(t, err)
	view, err := source.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	changes, buffer, err := view.ExportChanges(t.Context(), &clusterpb.ExportRequest_Changes{From: 1},
		8<<20, pacing.Unlimited{})
	requireNoError(t, err)
	return changes, buffer.TakeBytes()
}

func TestStagedChangeBatchIsKeptUntilAFlush(t *testing.T) {
	t.Run("by maintenance", func(t *testing.T) { checkStagedChangeBatch(t, false) })
	t.Run("by a Prepare", func(t *testing.T) { checkStagedChangeBatch(t, true) })
}

func checkStagedChangeBatch(t *testing.T, isPrepared bool) {
	set, closeSet := openSet(t, vfs.Default, t.TempDir())
	defer closeSet()
	changes, content := exportStagedChanges(t, set.config.Engine)
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	area := set.config.Staging
	requireNoError(t, area.Stage(t.Context(), testStoreID, changes.File, open, pacing.Unlimited{}))
	begin, ingest := &clusterpb.BeginIncoming{StartIndex: 1}, &clusterpb.Ingest{
		Transfer: &clusterpb.Transfer{Changes: changes},
	}
	set.Enqueue(testStoreID, storemachine.Entry{
		Index: 1, Command: &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}},
	})
	set.Enqueue(testStoreID,
		storemachine.Entry{Index: 2, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	// The state of index 3 follows the bookkeeping of index 2.
	ingest = &clusterpb.Ingest{Transfer: &clusterpb.Transfer{}}
	set.Enqueue(testStoreID,
		storemachine.Entry{Index: 3, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	local := set.Get(testStoreID)
	waitUntil(t, "the commands are applied", func() bool {
		return local.hasApplied(3) && local.getRequiredIndex() == 3
	})

	isKept := func() bool {
		requireNoError(t, area.Collect(t.Context(), time.Now().Add(time.Hour),
			func(uint64) bool { return local.isIdle() }, pacing.Unlimited{}))
		return area.Has(testStoreID, changes.File)
	}
	if durableIndex := local.GetStore().GetDurableIndex(); durableIndex >= 2 || !isKept() {
		t.Fatalf("expected a durable index below 2 and a staged file; the index is %d", durableIndex)
	}
	if isPrepared {
		set.Enqueue(testStoreID, storemachine.Entry{Index: 4, Command: &clusterpb.Command{
			Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{PrepareAttempt: 1}},
		}})
	}
	waitUntil(t, "the file is released", func() bool {
		if !isPrepared {
			requireNoError(t, set.Maintain(t.Context(), true))
		}
		return !isKept()
	})
	if durableIndex := local.GetStore().GetDurableIndex(); durableIndex < 2 {
		t.Errorf("the file of index 2 was released at durable index %d", durableIndex)
	}
}
