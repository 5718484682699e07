package move_test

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
	"github.com/porchester-graph/bulkmover/move/staging"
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
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	changes, content := exportStagedChanges(t, replica.GetConfig().Storage.(storage).Engine)
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	area := replica.GetConfig().Staging.(*staging.Area)
	requireNoError(t, area.Stage(t.Context(), testStoreID, changes.File, open, pacing.Unlimited{}))
	begin, ingest := &clusterpb.BeginIncoming{StartIndex: 1}, &clusterpb.Ingest{
		Transfer: &clusterpb.Transfer{Changes: changes},
	}
	replica.Enqueue(testStoreID, storemachine.Entry{
		Index: 1, Command: &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}},
	})
	replica.Enqueue(testStoreID,
		storemachine.Entry{Index: 2, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	// The state of index 3 follows the bookkeeping of index 2.
	ingest = &clusterpb.Ingest{Transfer: &clusterpb.Transfer{}}
	replica.Enqueue(testStoreID,
		storemachine.Entry{Index: 3, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	local := replica.GetCopy(testStoreID)
	waitUntil(t, "the commands are applied", func() bool {
		return local.HasApplied(3) && local.GetRequiredIndex() == 3
	})

	isKept := func() bool {
		requireNoError(t, area.Collect(t.Context(), time.Now().Add(time.Hour),
			func(uint64) bool { return local.IsIdle() }, pacing.Unlimited{}))
		return area.Has(testStoreID, changes.File)
	}
	if durableIndex := local.GetStore().GetDurableIndex(); durableIndex >= 2 || !isKept() {
		t.Fatalf("expected a durable index below 2 and a staged file; the index is %d", durableIndex)
	}
	if isPrepared {
		replica.Enqueue(testStoreID, storemachine.Entry{Index: 4, Command: &clusterpb.Command{
			Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{PrepareAttempt: 1}},
		}})
	}
	waitUntil(t, "the file is released", func() bool {
		if !isPrepared {
			requireNoError(t, replica.CollectFiles(t.Context()))
		}
		return !isKept()
	})
	if durableIndex := local.GetStore().GetDurableIndex(); durableIndex < 2 {
		t.Errorf("the file of index 2 was released at durable index %d", durableIndex)
	}
}
