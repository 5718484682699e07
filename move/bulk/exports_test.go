package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const chunkBudgetBytes, changeBudgetBytes = 256 << 20, 64 << 20

// exportFixture has a store with change index floor 10 and a 64 KiB record at each of 11 to 20.
type exportFixture struct {
	*Exports
	t     *testing.T
	store *partition.Store
}

func runExportTest(t *testing.T, test func(t *testing.T, f *exportFixture)) {
	engine := partition.NewEngine(partition.EngineConfig{
		FS: vfs.NewMem(), CacheBytes: 8 << 20, MemtableBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	defer engine.Close()
	store, err := engine.Open("store")
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var writes []partition.IndexedWrite
	for index := uint64(11); index <= 20; index++ {
		mutation := &messagepb.Mutation{Key: fmt.Append(nil, index), Value: make([]byte, 64<<10)}
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(mutation.Value)
		writes = append(writes,
			partition.IndexedWrite{Index: index, Write: &clusterpb.Write{Mutations: []*messagepb.Mutation{mutation}}})
	}
	// A repair sets the change index floor.
	peer := &clusterpb.StoreState{AppliedIndex: 10, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
	beginRepair := func(state *clusterpb.StoreState) error { storemachine.BeginRepair(state, 10); return nil }
	createErr := errors.Join(store.Create(1), store.UpdateState(beginRepair), store.FinishRepair(peer))
	if _, err := store.ApplyWrites(writes); errors.Join(createErr, err) != nil {
		t.Fatal(createErr, err)
	}
	synctest.Test(t, func(t *testing.T) {
		f := &exportFixture{Exports: newExports(chunkBudgetBytes, changeBudgetBytes), t: t, store: store}
		test(t, f)
		f.Close()
		if f.chunkBudget.availableBytes != chunkBudgetBytes ||
			f.changeBudget.availableBytes != changeBudgetBytes || len(f.files) > 0 {
			t.Errorf("after Close: chunk budget %+v, change budget %+v, %d files",
				f.chunkBudget, f.changeBudget, len(f.files))
		}
	})
}

func newChunkExportRequest(priority clusterpb.Priority) *clusterpb.ExportRequest {
	return &clusterpb.ExportRequest{
		Kind: &clusterpb.ExportRequest_Range{Range: &clusterpb.KeyRange{}}, Priority: priority,
	}
}

func newChangesExportRequest(from uint64) *clusterpb.ExportRequest {
	return &clusterpb.ExportRequest{
		Kind: &clusterpb.ExportRequest_Changes_{Changes: &clusterpb.ExportRequest_Changes{From: from}},
	}
}

func (f *exportFixture) runExport(request *clusterpb.ExportRequest) *clusterpb.ExportResponse {
	f.t.Helper()
	response, err := f.Export(f.t.Context(), request, f.openView, pacing.Unlimited{})
	if err != nil {
		f.t.Fatal(err)
	}
	return response
}

func (f *exportFixture) exportFile(request *clusterpb.ExportRequest) *clusterpb.File {
	f.t.Helper()
	return f.runExport(request).Transfer.ListStagedFiles()[0]
}

func (f *exportFixture) expectHeld(file *clusterpb.File, expected bool) {
	f.t.Helper()
	reader, isHeld := f.OpenFile(file)
	if isHeld != expected {
		f.t.Fatalf("the file is held: %t; expected %t", isHeld, expected)
	}
	if isHeld {
		f.verifyAndClose(reader, file)
	}
}

func (f *exportFixture) verifyAndClose(reader io.ReadCloser, file *clusterpb.File) {
	f.t.Helper()
	content, err := io.ReadAll(reader)
	checksum := xxh3.Hash128(content)
	if err := errors.Join(err, reader.Close(), reader.Close()); err != nil ||
		(exportKey{checksum.Hi, checksum.Lo, uint64(len(content))}) != getExportKey(file) {
		f.t.Errorf("read %d bytes with checksum %v, error %v; expected %v", len(content), checksum, err, file)
	}
}

func TestExportsCountReferencesAndReaders(t *testing.T) {
	runExportTest(t, func(_ *testing.T, f *exportFixture) {
		for _, request := range []*clusterpb.ExportRequest{newChunkExportRequest(0), newChangesExportRequest(10)} {
			file := f.exportFile(request)
			f.Release(f.exportFile(request))
			f.expectHeld(file, true)
			reader, _ := f.OpenFile(file)
			f.Release(file)
			f.Release(file)
			f.verifyAndClose(reader, file)
			f.expectHeld(file, false)
		}
	})
}

func TestExportsExpireOnlyUnreadFiles(t *testing.T) {
	runExportTest(t, func(_ *testing.T, f *exportFixture) {
		file := f.exportFile(newChunkExportRequest(0))
		reader, _ := f.OpenFile(file)
		time.Sleep(3 * transfer.UnreadExportTimeout)
		f.verifyAndClose(reader, file)
		time.Sleep(transfer.UnreadExportTimeout - time.Millisecond)
		f.expectHeld(file, true)
		time.Sleep(transfer.UnreadExportTimeout + time.Millisecond)
		f.expectHeld(file, false)
	})
}

func TestExportsHandleRequestVariants(t *testing.T) {
	runExportTest(t, func(t *testing.T, f *exportFixture) {
		if response := f.runExport(newChangesExportRequest(1)); response.Transfer != nil ||
			response.State.AppliedIndex != 20 {
			t.Errorf("below the floor: %v; expected only the state", response)
		}
		if file := f.runExport(newChangesExportRequest(19)).Transfer.Changes.File; len(file.InlineData) == 0 ||
			len(f.files) > 0 {
			t.Errorf("a batch of one record has %d inline bytes, and %d files are held",
				len(file.InlineData), len(f.files))
		}
		request := newChunkExportRequest(0)
		request.MaxChunkBytes = 200 << 10
		if file := f.exportFile(request); file.Size > request.MaxChunkBytes {
			t.Errorf("the file has %d bytes; max_chunk_bytes is %d", file.Size, request.MaxChunkBytes)
		}
		request.MinIndex = 21
		for _, request := range []*clusterpb.ExportRequest{request, {}} {
			if _, err := f.Export(t.Context(), request, f.openView, pacing.Unlimited{}); err == nil {
				t.Errorf("Export(%v) succeeded", request)
			}
		}
	})
}

func TestExportsWaitForBudgetInPriorityOrder(t *testing.T) {
	runExportTest(t, func(t *testing.T, f *exportFixture) {
		admitted, finish, results := make(chan string, 16), make(chan struct{}), make(chan error, 16)
		errNoView := errors.New("no view")
		startExport := func(ctx context.Context, name string, priority clusterpb.Priority) {
			go func() {
				_, err := f.Export(ctx, newChunkExportRequest(priority), func() (move.View, error) {
					admitted <- name
					<-finish
					return nil, errNoView
				}, pacing.Unlimited{})
				results <- err
			}()
			synctest.Wait()
		}
		expectAdmitted := func(expected ...string) {
			t.Helper()
			synctest.Wait()
			var names []string
			for len(admitted) > 0 {
				names = append(names, <-admitted)
			}
			if !slices.Equal(names, expected) {
				t.Errorf("admitted %q; expected %q", names, expected)
			}
		}
		for range chunkBudgetBytes / transfer.MaxChunkFileBytes {
			startExport(t.Context(), "running", clusterpb.Priority_PRIORITY_MOVE)
			expectAdmitted("running")
		}
		ctx, cancel := context.WithCancel(t.Context())
		startExport(ctx, "canceled", clusterpb.Priority_PRIORITY_REPAIR)
		startExport(t.Context(), "move", clusterpb.Priority_PRIORITY_MOVE)
		startExport(t.Context(), "repair", clusterpb.Priority_PRIORITY_REPAIR)
		startExport(t.Context(), "closed", clusterpb.Priority_PRIORITY_MOVE)
		startExport(t.Context(), "cutover", clusterpb.Priority_PRIORITY_CUTOVER)
		expectAdmitted("cutover")
		f.exportFile(newChangesExportRequest(10)) // Change batches have their own budget.
		cancel()
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("error = %v; expected context.Canceled", err)
		}
		for _, expected := range [][]string{nil, {"repair"}, {"move"}} {
			finish <- struct{}{}
			if err := <-results; !errors.Is(err, errNoView) {
				t.Errorf("error = %v; expected errNoView", err)
			}
			expectAdmitted(expected...)
		}
		f.Close()
		if err := <-results; !errors.Is(err, errExportsClosed) {
			t.Errorf("error = %v; expected errExportsClosed", err)
		}
		close(finish)
		synctest.Wait()
	})
}

func (f *exportFixture) openView() (move.View, error) { return f.store.NewView() }
