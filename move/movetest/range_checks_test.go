package movetest

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
)

// rangeDefectStorage returns stores whose Merge does nothing. With skipsNarrow, their Narrow changes only the state.
type rangeDefectStorage struct {
	nodeStorage
	skipsNarrow bool
}

type rangeDefectStore struct {
	*partition.Store
	skipsNarrow bool
}

func (s *rangeDefectStorage) OpenStore(id uint64) (move.Store, error) {
	store, err := s.nodeStorage.OpenStore(id)
	if err != nil {
		return nil, err
	}
	return &rangeDefectStore{store.(*partition.Store), s.skipsNarrow}, nil
}

func (s *rangeDefectStorage) CloneStore(source move.Store, id uint64) error {
	return s.nodeStorage.CloneStore(source.(*rangeDefectStore).Store, id)
}

func (s *rangeDefectStore) Narrow(update func(*clusterpb.StoreState) error) error {
	if s.skipsNarrow {
		return s.UpdateState(update)
	}
	return s.Store.Narrow(update)
}

func (s *rangeDefectStore) Merge(move.Preparation, func(_, _ *clusterpb.StoreState) error) error {
	return nil
}

func TestDefectiveSplitsAndMergesFail(t *testing.T) {
	for check, expectedError := range map[string]string{"SplitsKeepEveryRecord": "after Narrow", "MergesKeepEveryRecord": "after Merge"} {
		intact := newNodeHost("")
		err := runStorageCheck(t, StorageHost{
			OpenStorage: func(directory string) (move.Storage, func() error, error) {
				storage, closeStorage, err := intact.OpenStorage(directory)
				return &rangeDefectStorage{storage.(nodeStorage), check == "SplitsKeepEveryRecord"}, closeStorage, err
			},
			ReadRecords: func(store move.Store, visit func(key, value []byte)) error {
				return intact.ReadRecords(store.(*rangeDefectStore).Store, visit)
			},
		}, storageChecks[check])
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("check %s returned %v; expected an error that contains %q", check, err, expectedError)
		}
	}
}
