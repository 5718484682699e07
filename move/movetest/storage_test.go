package movetest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// defect is a mistake that a host's author can make.
type defect string

const (
	sharesPrefixes       defect = "SharesPrefixes"
	keepsRemovedStores   defect = "KeepsRemovedStores"
	ignoresDeletions     defect = "IgnoresDeletions"
	miscountsDigest      defect = "MiscountsDigest"
	commitsEachWrite     defect = "CommitsEachWrite"
	exportsLiveRecords   defect = "ExportsLiveRecords"
	readsStateAfterView  defect = "ReadsStateAfterView"
	leavesGapInSplit     defect = "LeavesGapInSplit"
	ignoresPacer         defect = "IgnoresPacer"
	ignoresChunkLimit    defect = "IgnoresChunkLimit"
	ignoresRetention     defect = "IgnoresRetention"
	omitsChanges         defect = "OmitsChanges"
	acceptsStaleChunks   defect = "AcceptsStaleChunks"
	consumesStagedFiles  defect = "ConsumesStagedFiles"
	hidesFileErrors      defect = "HidesFileErrors"
	overstatesDurability defect = "OverstatesDurability"
	ignoresReadErrors    defect = "IgnoresReadErrors"
	skipsReadBack        defect = "SkipsReadBack"
)

// expectedFailures has, for each defect, a check that it must fail and a part of the message.
var expectedFailures = map[defect][2]string{
	sharesPrefixes:       {"StoresAreSeparate", "after OpenStore"},
	keepsRemovedStores:   {"StoresAreSeparate", "ListStores returned"},
	ignoresDeletions:     {"WritesMaintainTheSummary", "has a value, expected none"},
	miscountsDigest:      {"WritesMaintainTheSummary", "after ApplyWrites, the state is"},
	commitsEachWrite:     {"FailedMutationsAreAtomic", "after a failed ApplyWrites"},
	exportsLiveRecords:   {"ViewsAreSnapshots", "ExportChunk of"},
	readsStateAfterView:  {"ViewsAreSnapshots", "after OpenView"},
	leavesGapInSplit:     {"SplitRangeIsContiguous", "SplitRange of"},
	ignoresPacer:         {"ExportsArePaced", "charged its pacer 0 bytes"},
	ignoresChunkLimit:    {"TransfersFollowTheRules", "for a limit of"},
	ignoresRetention:     {"ChangeIndexIsComplete", "floor rose"},
	omitsChanges:         {"RepairsConverge", "after ApplyTransfer"},
	acceptsStaleChunks:   {"TransfersFollowTheRules", "after ApplyTransfer"},
	consumesStagedFiles:  {"TransfersFollowTheRules", "find a staged file"},
	hidesFileErrors:      {"BadFilesAreReported", "did not return a FileError"},
	overstatesDurability: {"CrashesLoseOnlyASuffix", "below the durable index"},
	ignoresReadErrors:    {"DamageAtRestIsNotServed", "damage to a closed store"},
	skipsReadBack:        {"ReadBackFindsDamage", "has reported its ReadBackIndex"},
}

func TestNodeStorageConforms(t *testing.T) { TestStorage(t, newNodeHost("")) }

func TestDefectiveStorageFails(t *testing.T) {
	for name, expected := range expectedFailures {
		t.Run(string(name), func(t *testing.T) {
			err := runStorageCheck(t, newNodeHost(name), storageChecks[expected[0]])
			if err == nil || !strings.Contains(err.Error(), expected[1]) {
				t.Errorf("check %s returned %v; expected an error that contains %q", expected[0], err, expected[1])
			}
		})
	}
}

// newNodeHost returns the storage of the bulkmover node, with added unless that is empty.
func newNodeHost(added defect) StorageHost {
	return StorageHost{
		OpenStorage: func(directory string) (move.Storage, func() error, error) {
			logger := slog.New(slog.DiscardHandler)
			engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: logger})
			var storage move.Storage = nodeStorage{Directory: partition.Directory{Engine: engine, Path: directory}}
			if added != "" {
				storage = defectiveStorage{storage, added, map[uint64]move.Store{}}
			}
			return storage, func() error { engine.Close(); return nil }, nil
		},
		ReadRecords: func(store move.Store, visit func(key, value []byte)) error {
			if defective, isDefective := store.(*defectiveStore); isDefective {
				store = defective.Store
			}
			view, err := store.(*partition.Store).NewView()
			if err != nil {
				return err
			}
			defer view.Close()
			err = view.Scan(nil, nil, func(key, value []byte) bool { visit(key, value); return true })
			if added == ignoresReadErrors {
				return nil
			}
			return err
		},
	}
}

type nodeStorage struct {
	partition.Directory
	member.Disk
}

type defectiveStorage struct {
	move.Storage
	defect defect
	opened map[uint64]move.Store
}

func (s defectiveStorage) OpenStore(id uint64) (move.Store, error) {
	if shared := s.opened[id%256]; shared != nil && s.defect == sharesPrefixes {
		return &defectiveStore{shared, s.defect}, nil
	}
	store, err := s.Storage.OpenStore(id)
	s.opened[id] = store
	return &defectiveStore{store, s.defect}, err
}

func (s defectiveStorage) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	if s.defect == keepsRemovedStores {
		return nil
	}
	return s.Storage.RemoveStore(ctx, id, pacer)
}

type defectiveStore struct {
	move.Store
	defect defect
}

func (s *defectiveStore) ApplyWrites(writes []move.IndexedWrite) (results []storemachine.WriteResult, err error) {
	for _, write := range writes {
		if s.defect == ignoresDeletions {
			write.Write = proto.CloneOf(write.Write)
			write.Write.Mutations = slices.DeleteFunc(write.Write.Mutations, (*messagepb.Mutation).GetDelete)
		}
		// This is the defect commitsEachWrite, which shows only if a write fails.
		result, err := s.Store.ApplyWrites([]move.IndexedWrite{write})
		if err != nil {
			return nil, err
		}
		results = append(results, result...)
	}
	if s.defect == miscountsDigest {
		err = s.UpdateState(func(state *clusterpb.StoreState) error { state.Summary.DigestLow++; return nil })
	}
	return results, err
}

func (s *defectiveStore) ApplyTransfer(index uint64, transfer *clusterpb.Transfer, getPath move.PathFunc) error {
	if transfer = proto.CloneOf(transfer); s.defect == acceptsStaleChunks {
		for _, chunk := range transfer.Chunks {
			chunk.SnapshotIndex = max(chunk.SnapshotIndex, s.GetState().Move.ChangesThrough)
		}
	}
	err := s.Store.ApplyTransfer(index, transfer, getPath)
	if s.defect == consumesStagedFiles {
		for _, file := range transfer.ListStagedFiles() {
			err = errors.Join(err, os.Remove(getPath(file)))
		}
	}
	if err != nil && s.defect == hidesFileErrors {
		return errors.New(err.Error())
	}
	return err
}

func (s *defectiveStore) SetRetainChanges(isRetained bool) {
	s.Store.SetRetainChanges(isRetained && s.defect != ignoresRetention)
}

func (s *defectiveStore) GetDurableIndex() uint64 {
	if s.defect == overstatesDurability {
		return s.GetState().AppliedIndex
	}
	return s.Store.GetDurableIndex()
}

func (s *defectiveStore) FillReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	if s.Store.FillReport(request, report); s.defect == skipsReadBack {
		report.ReadBackIndex = s.GetState().AppliedIndex
	}
}

func (s *defectiveStore) SplitRange(
	keyRange *clusterpb.KeyRange, targetBytes uint64, maxCount int,
) ([]*clusterpb.KeyRange, error) {
	if s.defect == leavesGapInSplit {
		keyRange = &clusterpb.KeyRange{Start: append(slices.Clone(keyRange.Start), 0), End: keyRange.End}
	}
	return s.Store.SplitRange(keyRange, targetBytes, maxCount)
}

func (s *defectiveStore) OpenView() (move.View, error) {
	view, err := s.Store.OpenView()
	return defectiveView{view, s}, err
}

type defectiveView struct {
	move.View
	store *defectiveStore
}

func (v defectiveView) GetState() *clusterpb.StoreState {
	if v.store.defect == readsStateAfterView {
		return v.store.GetState()
	}
	return v.View.GetState()
}

func (v defectiveView) ExportChunk(
	ctx context.Context, keyRange *clusterpb.KeyRange, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.Chunk, *move.Buffer, error) {
	switch v.store.defect {
	case ignoresPacer:
		pacer = pacing.Unlimited{}
	case ignoresChunkLimit:
		maxBytes = math.MaxInt32
	case exportsLiveRecords:
		live, err := v.store.Store.OpenView()
		if err != nil {
			return nil, nil, err
		}
		defer live.Close()
		v.View = live
	}
	return v.View.ExportChunk(ctx, keyRange, maxBytes, pacer)
}

func (v defectiveView) ExportChanges(
	ctx context.Context, request *clusterpb.ExportRequest_Changes, maxBytes int, pacer pacing.Pacer,
) (*clusterpb.ChangeBatch, *move.Buffer, error) {
	batch, buffer, err := v.View.ExportChanges(ctx, request, maxBytes, pacer)
	if err != nil || buffer == nil || v.store.defect != omitsChanges {
		return batch, buffer, err
	}
	// The file has only the keys of the later half of the batch.
	later := &clusterpb.ExportRequest_Changes{From: (batch.From + batch.Through) / 2, MaxThrough: batch.Through}
	partial, partialBuffer, err := v.View.ExportChanges(ctx, later, math.MaxInt32, pacer)
	batch.File = cmp.Or(partial.GetFile(), batch.File)
	return batch, cmp.Or(partialBuffer, buffer), err
}
