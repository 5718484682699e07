package movetest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// StorageHost gives TestStorage access to a host's storage.
type StorageHost struct {
	// OpenStorage opens the storage in directory, which is empty or was left by an earlier call, perhaps in a process
	// that was killed. closeStorage is called once every store is closed.
	OpenStorage func(directory string) (storage move.Storage, closeStorage func() error, err error)
	// ReadRecords visits every record of store as the host reads it for its clients.
	ReadRecords func(store move.Store, visit func(key, value []byte)) error
}

// storageChecks maps the name of each subtest to its check.
var storageChecks = map[string]func(*fixture){
	"StoresAreSeparate":        checkStoresAreSeparate,
	"SupersededStoresAreKept":  checkSupersededStoresAreKept,
	"SplitsKeepEveryRecord":    checkSplitsKeepEveryRecord,
	"MergesKeepEveryRecord":    checkMergesKeepEveryRecord,
	"WritesMaintainTheSummary": checkWritesMaintainTheSummary,
	"FailedMutationsAreAtomic": checkFailedMutationsAreAtomic,
	"ViewsAreSnapshots":        checkViewsAreSnapshots,
	"ViewsAreConsistent":       checkViewsAreConsistent,
	"SplitRangeIsContiguous":   checkSplitRangeIsContiguous,
	"ExportsArePaced":          checkExportsArePaced,
	"ChangeIndexIsComplete":    checkChangeIndexIsComplete,
	"GrownValuesAreOmitted":    checkGrownValuesAreOmitted,
	"TransfersFollowTheRules":  checkTransfersFollowTheRules,
	"RepairsConverge":          checkRepairsConverge,
	"BadFilesAreReported":      checkBadFilesAreReported,
	"CrashesLoseOnlyASuffix":   checkCrashesLoseOnlyASuffix,
	"DamageAtRestIsNotServed":  checkDamageAtRestIsNotServed,
	"DamageInUseIsNotServed":   checkDamageInUseIsNotServed,
	"ReadBackFindsDamage":      checkReadBackFindsDamage,
}

// TestStorage runs one subtest for each rule of Storage, Store and View. Its writes have no condition and no ID.
//
// Some subtests start the test binary again with their name, to kill it or to damage its files. The calling test must
// therefore reach TestStorage in that process too. To damage a value they search the files for it, so the storage must
// not be encrypted.
func TestStorage(t *testing.T, host StorageHost) {
	for _, name := range slices.Sorted(maps.Keys(storageChecks)) {
		t.Run(name, func(t *testing.T) {
			if err := runStorageCheck(t, host, storageChecks[name]); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func runStorageCheck(t *testing.T, host StorageHost, check func(*fixture)) error {
	f := &fixture{t: t, host: host, random: rand.New(rand.NewPCG(1, 1))}
	return errors.Join(captureFailure(func() { check(f) }), captureFailure(f.closeStorage))
}

// fixture is the environment of one check.
type fixture struct {
	t      *testing.T
	host   StorageHost
	random *rand.Rand

	// directory holds the storage and the staged files. It is empty until the storage is first opened.
	directory string
	// storage is nil while it is closed.
	storage     move.Storage
	closeOpened func() error
	openStores  map[uint64]move.Store
}

func (f *fixture) getStorage() move.Storage {
	if f.directory == "" {
		f.directory = f.t.TempDir()
	}
	if f.storage == nil {
		storageDirectory := filepath.Join(f.directory, "storage")
		requireSuccess(os.MkdirAll(storageDirectory, 0o700), "create the storage's directory")
		storage, closeStorage, err := f.host.OpenStorage(storageDirectory)
		requireSuccess(err, "OpenStorage")
		f.storage, f.closeOpened, f.openStores = storage, closeStorage, map[uint64]move.Store{}
	}
	return f.storage
}

func (f *fixture) closeStorage() {
	if f.storage == nil {
		return
	}
	for id := range f.openStores {
		f.closeStore(id)
	}
	f.storage = nil
	requireSuccess(f.closeOpened(), "close the storage")
}

// openStore opens store id, which must equal expected.
func (f *fixture) openStore(id uint64, expected *model) *checkedStore {
	opened := &checkedStore{fixture: f, id: id, store: f.openUncheckedStore(id), expected: expected}
	opened.requireExpectedContent("OpenStore")
	return opened
}

func (f *fixture) openUncheckedStore(id uint64) move.Store {
	store, err := f.getStorage().OpenStore(id)
	requireSuccess(err, "OpenStore")
	store.SetRetainChanges(true)
	f.openStores[id] = store
	return store
}

func (f *fixture) closeStore(id uint64) {
	store := f.openStores[id]
	delete(f.openStores, id)
	requireSuccess(store.Close(), "Store.Close")
}

// getPath is a move.PathFunc.
func (f *fixture) getPath(file *clusterpb.File) string {
	return filepath.Join(f.directory, fmt.Sprintf("staged-%s", file.FormatChecksum()))
}

// stageFile stores and releases the result of an export.
func (f *fixture) stageFile(file *clusterpb.File, buffer *move.Buffer, isInline bool) {
	if (file == nil) != (buffer == nil) || buffer != nil && !proto.Equal(file, buffer.DescribeFile()) {
		failf("the export names the file {%v}, which is not Buffer.DescribeFile of its buffer", file)
	}
	switch {
	case buffer == nil:
	case isInline:
		file.InlineData = buffer.TakeBytes()
	default:
		// A store may hold a hard link to an earlier file of this name.
		_ = os.Remove(f.getPath(file))
		requireSuccess(os.WriteFile(f.getPath(file), buffer.TakeBytes(), 0o600), "stage a file")
	}
}
