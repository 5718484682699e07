package staging

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	testDirectory = "data/staging"
	testStoreID   = 7
)

// testFile is a file with its content. It counts its downloads.
type testFile struct {
	*clusterpb.File
	data      []byte
	openCount atomic.Int64
}

func newTestFile(seed byte, sizeBytes int) *testFile {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	checksum := xxh3.Hash128(data)
	return &testFile{
		File: &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(sizeBytes)}, data: data,
	}
}

func (f *testFile) openContent() (io.ReadCloser, error) {
	f.openCount.Add(1)
	return io.NopCloser(bytes.NewReader(f.data)), nil
}

func (f *testFile) stageIn(a *Area, storeID uint64) error {
	return a.Stage(context.Background(), storeID, f.File, f.openContent, pacing.Unlimited{})
}

type pacerFunc func(ctx context.Context, byteCount int) error

func (p pacerFunc) Wait(ctx context.Context, byteCount int) error { return p(ctx, byteCount) }

func newCountingPacer(totalBytes *int) pacing.Pacer {
	return pacerFunc(func(_ context.Context, byteCount int) error {
		*totalBytes += byteCount
		return nil
	})
}

func isAlwaysIdle(uint64) bool { return true }

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func openTestArea(t testing.TB, fs vfs.FS) *Area {
	t.Helper()
	a, err := openOn(fs, testDirectory)
	requireError(t, err, nil)
	return a
}

func requireContent(t testing.TB, a *Area, f *testFile) {
	t.Helper()
	file, err := a.OpenFile(testStoreID, f.File)
	requireError(t, err, nil)
	defer file.Close()
	data, err := io.ReadAll(file)
	requireError(t, err, nil)
	requireEqual(t, "equality of content", bytes.Equal(data, f.data), true)
}

func requireEntryCount(t *testing.T, fs interface {
	List(string) ([]string, error)
}, directory string, expected int) {
	t.Helper()
	if names, _ := fs.List(directory); len(names) != expected {
		t.Fatalf("%s has %v, expected %d entries", directory, names, expected)
	}
}

func TestOpenRepeatsAFailedDirectorySyncOnce(t *testing.T) {
	fs, file := vfs.NewMem(), newTestFile(1, 1000)
	requireError(t, file.stageIn(openTestArea(t, fs), testStoreID), nil)
	for _, directory := range []string{testDirectory, fs.PathJoin(testDirectory, fmt.Sprint(testStoreID))} {
		for remainingFailures, expected := range map[int]error{1: nil, 2: syscall.EIO} {
			a, err := openOn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileSync || operation.Path != directory || remainingFailures == 0 {
					return nil
				}
				remainingFailures--
				return syscall.EIO
			})), testDirectory)
			requireError(t, err, expected)
			requireEqual(t, "remainingFailures", remainingFailures, 0)
			if err == nil {
				requireContent(t, a, file)
			}
		}
	}
}

func TestStageOnDisk(t *testing.T) {
	for _, options := range [][]Option{nil, {WithBufferedWrites()}} {
		a, err := openOn(vfs.Default, t.TempDir(), options...)
		requireError(t, err, nil)
		for _, sizeBytes := range []int{0, 1, 4096, 4097, writeBytes, writeBytes + 1, 9*writeBytes + 12345} {
			f, pacedBytes := newTestFile(1, sizeBytes), 0
			for range 2 {
				requireError(t, a.Stage(t.Context(), testStoreID, f.File, f.openContent,
					newCountingPacer(&pacedBytes)), nil)
			}
			requireEqual(t, "paced bytes", pacedBytes, sizeBytes)
			requireEqual(t, "download count", f.openCount.Load(), 1)
			requireContent(t, a, f)
		}
	}
}

func TestRefusedDirectWriteFallsBack(t *testing.T) {
	var hasRefused atomic.Bool
	directory := t.TempDir()
	probe, err := vfs.Default.Create(vfs.Default.PathJoin(directory, "probe"), "staging")
	requireError(t, err, nil)
	defer probe.Close()
	if !enableDirectWrites(probe, 0) {
		t.Skip("file system does not support O_DIRECT")
	}
	a, err := openOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && !hasRefused.Swap(true) {
			return syscall.EINVAL
		}
		return nil
	})), directory)
	requireError(t, err, nil)
	f := newTestFile(1, 3*writeBytes+5)
	requireError(t, f.stageIn(a, testStoreID), nil)
	requireContent(t, a, f)
}

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	type crashImage struct {
		fs                *vfs.MemFS
		acknowledgedCount int
	}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var images []crashImage
	acknowledgedCount := 0
	recordImages := func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50, 100} {
			images = append(images, crashImage{
				disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), acknowledgedCount,
			})
		}
		return nil
	}
	a := openTestArea(t, errorfs.Wrap(disk, errorfs.InjectorFunc(recordImages)))
	files := []*testFile{newTestFile(1, 9000), newTestFile(2, writeBytes+9000)}
	for _, f := range files {
		requireError(t, f.stageIn(a, testStoreID), nil)
		acknowledgedCount++
		_ = recordImages(errorfs.Op{})
	}
	requireError(t, files[0].stageIn(a, testStoreID+1), nil)
	requireError(t, a.RemoveStore(t.Context(), testStoreID+1, pacing.Unlimited{}), nil)

	for _, image := range images {
		recovered := openTestArea(t, image.fs)
		for i, f := range files {
			if i >= image.acknowledgedCount {
				requireError(t, f.stageIn(recovered, testStoreID), nil)
			}
			requireContent(t, recovered, f)
		}
		requireEntryCount(t, image.fs, recovered.getStoreDirectory(testStoreID), len(files))
		for _, storeID := range recovered.ListStores() {
			requireError(t, recovered.RemoveStore(t.Context(), storeID, pacing.Unlimited{}), nil)
		}
		requireEntryCount(t, image.fs, testDirectory, 0)
	}
}

func TestFailureOfEveryFileOperationIsRecoverable(t *testing.T) {
	for failureIndex, hasFailed := int64(1), true; hasFailed; failureIndex++ {
		disk := vfs.NewCrashableMem()
		var remainingCount atomic.Int64
		var failedKind errorfs.OpKind
		a := openTestArea(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if remainingCount.Add(-1) == 0 {
				failedKind = operation.Kind
				return syscall.ENOSPC
			}
			return nil
		})))
		f := newTestFile(1, 2*writeBytes+1)
		remainingCount.Store(failureIndex)
		err := f.stageIn(a, testStoreID)
		hasFailed = remainingCount.Swap(0) <= 0
		if hasFailed && failedKind != errorfs.OpStat { // a failed Stat only causes a redundant MkdirAll
			requireError(t, err, syscall.ENOSPC)
			requireEqual(t, "Has", a.Has(testStoreID, f.File), false)
			requireEqual(t, "GetSizeBytes", a.GetSizeBytes(), 0)
			requireEntryCount(t, disk, a.getStoreDirectory(testStoreID), 0)
			f.openCount.Store(0)
		}
		requireError(t, f.stageIn(a, testStoreID), nil)
		requireEqual(t, "download count", f.openCount.Load(), 1)
		requireContent(t, openTestArea(t, disk.CrashClone(vfs.CrashCloneCfg{})), f)
	}
}

func TestDamagedDownloadIsRejected(t *testing.T) {
	f := newTestFile(1, writeBytes+10)
	for name, testCase := range map[string]struct {
		input    io.Reader
		expected error
	}{
		"other content": {bytes.NewReader(newTestFile(2, len(f.data)).data), ErrDamaged},
		"short":         {bytes.NewReader(f.data[:writeBytes]), ErrDamaged},
		"long":          {io.MultiReader(bytes.NewReader(f.data), strings.NewReader("x")), ErrDamaged},
		"reset": {
			io.MultiReader(bytes.NewReader(f.data[:9]), iotest.ErrReader(syscall.ECONNRESET)), syscall.ECONNRESET,
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := openTestArea(t, vfs.NewMem())
			open := func() (io.ReadCloser, error) { return io.NopCloser(testCase.input), nil }
			requireError(t, a.Stage(t.Context(), testStoreID, f.File, open, pacing.Unlimited{}), testCase.expected)
			requireEntryCount(t, a.fs, a.getStoreDirectory(testStoreID), 0)
			requireError(t, f.stageIn(a, testStoreID), nil)
			requireContent(t, a, f)
		})
	}
}

func TestChangedFileIsDownloadedAgain(t *testing.T) {
	overwriteFile := func(path string, data []byte) error {
		return errors.Join(os.WriteFile(path, data, 0o644), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	}
	for name, damageFile := range map[string]func(path string) error{
		"content":           func(path string) error { return overwriteFile(path, make([]byte, 5000)) },
		"size":              func(path string) error { return os.Truncate(path, 10) },
		"file removed":      os.Remove,
		"directory removed": func(path string) error { return os.RemoveAll(vfs.Default.PathDir(path)) },
	} {
		for _, shouldRestart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restart=%t", name, shouldRestart), func(t *testing.T) {
				a, err := openOn(vfs.Default, t.TempDir())
				requireError(t, err, nil)
				f := newTestFile(1, 5000)
				requireError(t, f.stageIn(a, testStoreID), nil)
				requireError(t, damageFile(a.GetPath(testStoreID, f.File)), nil)
				if shouldRestart {
					a, err = openOn(vfs.Default, a.directory)
					requireError(t, err, nil)
				}
				_, err = os.Stat(a.GetPath(testStoreID, f.File))
				requireError(t, err, os.ErrNotExist)
				requireError(t, f.stageIn(a, testStoreID), nil)
				requireEqual(t, "download count", f.openCount.Load(), 2)
				requireContent(t, a, f)
			})
		}
	}
}

func TestSurvivingFileIsVerifiedOnce(t *testing.T) {
	disk, f := vfs.NewMem(), newTestFile(1, 5000)
	requireError(t, f.stageIn(openTestArea(t, disk), testStoreID), nil)
	openCount := 0
	a := openTestArea(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			if openCount++; openCount == 1 {
				return syscall.EMFILE
			}
		}
		return nil
	})))
	requireError(t, f.stageIn(a, testStoreID), syscall.EMFILE) // a transient error keeps the file
	requireEqual(t, "Has", a.Has(testStoreID, f.File), true)
	requireError(t, f.stageIn(a, testStoreID), nil)
	requireEqual(t, "open count", openCount, 2)
	requireEqual(t, "download count", f.openCount.Load(), 1)
	a.Discard(testStoreID, f.File)
	requireEqual(t, "Has after Discard", a.Has(testStoreID, f.File), false)
	requireEntryCount(t, disk, a.getStoreDirectory(testStoreID), 0)
}

// startBlockedStage starts a Stage whose pacer blocks until unblocked is closed or ctx ends.
func startBlockedStage(ctx context.Context, a *Area, f *testFile, unblocked <-chan struct{}) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- a.Stage(ctx, testStoreID, f.File, f.openContent, pacerFunc(func(ctx context.Context, _ int) error {
			select {
			case <-unblocked:
			case <-ctx.Done():
			}
			return ctx.Err()
		}))
	}()
	synctest.Wait()
	return result
}

func TestConcurrentCallsShareDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, f, unblocked := openTestArea(t, vfs.NewMem()), newTestFile(1, 5000), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		first := startBlockedStage(ctx, a, f, unblocked)
		second, third := startBlockedStage(t.Context(), a, f, unblocked),
			startBlockedStage(t.Context(), a, f, unblocked)
		requireEqual(t, "Has during the download", a.Has(testStoreID, f.File), false)
		requireError(t, a.Collect(t.Context(), time.Now().Add(time.Hour), isAlwaysIdle, pacing.Unlimited{}), nil)
		cancel()
		requireError(t, <-first, context.Canceled)
		close(unblocked)
		requireError(t, errors.Join(<-second, <-third), nil)
		requireEqual(t, "download count", f.openCount.Load(), 2)
		requireContent(t, a, f)
	})
}

func TestRemoveStoreFailsDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, held, downloading := openTestArea(t, vfs.NewMem()), newTestFile(1, 5000), newTestFile(2, 5000)
		requireError(t, held.stageIn(a, testStoreID), nil)
		first, second := startBlockedStage(t.Context(), a, downloading, nil), startBlockedStage(t.Context(),
			a, downloading, nil)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		requireError(t, a.RemoveStore(ctx, testStoreID, pacing.Unlimited{}), context.Canceled)
		requireError(t, <-first, ErrStoreRemoved)
		requireError(t, <-second, ErrStoreRemoved)
		requireEqual(t, "store count", len(a.ListStores()), 0)
		requireEqual(t, "Has", a.Has(testStoreID, held.File), false)

		requireError(t, held.stageIn(a, testStoreID), nil)
		requireError(t, a.Collect(t.Context(), time.Now(), isAlwaysIdle, pacing.Unlimited{}), nil)
		requireEqual(t, "GetSizeBytes", a.GetSizeBytes(), held.Size)
		requireEntryCount(t, a.fs, testDirectory, 1)
		requireContent(t, a, held)
	})
}

func TestUnappliedBytesAreLimitedPerStore(t *testing.T) {
	a := openTestArea(t, vfs.NewMem())
	requireError(t, (&testFile{File: &clusterpb.File{Size: defaultMaxUnappliedBytes + 1}}).stageIn(a, testStoreID),
		ErrFull)
	a.maxUnappliedBytes = 2000
	files := []*testFile{newTestFile(1, 1000), newTestFile(2, 1000), newTestFile(3, 1)}
	requireError(t, errors.Join(files[0].stageIn(a, testStoreID), files[1].stageIn(a, testStoreID)), nil)
	requireError(t, files[2].stageIn(a, testStoreID), ErrFull)
	requireError(t, errors.Join(files[0].stageIn(a, testStoreID), files[2].stageIn(a, testStoreID+1)), nil)
	a.MarkApplied(testStoreID, files[0].File)
	requireError(t, files[2].stageIn(a, testStoreID), nil)
}

func TestCollectAppliesRetentionRules(t *testing.T) {
	now := time.Unix(1000, 0)
	a, err := openOn(vfs.NewMem(), testDirectory, WithClock(func() time.Time { return now }))
	requireError(t, err, nil)
	a.maxAppliedBytes = 3000
	var files []*testFile
	for i := range byte(5) {
		files = append(files, newTestFile(i, 1000))
		requireError(t, files[i].stageIn(a, testStoreID), nil)
	}
	for _, f := range files[:4] {
		now = now.Add(time.Second)
		a.MarkApplied(testStoreID, f.File)
	}
	requireHeldAfter := func(elapsed time.Duration, isIdle bool, expected ...int) {
		t.Helper()
		now = now.Add(elapsed)
		requireError(t, a.Collect(t.Context(), now, func(uint64) bool { return isIdle }, pacing.Unlimited{}), nil)
		for i, f := range files {
			requireEqual(t, fmt.Sprint("Has of file ", i), a.Has(testStoreID, f.File), slices.Contains(expected, i))
		}
		requireEntryCount(t, a.fs, a.getStoreDirectory(testStoreID), len(expected))
	}
	requireHeldAfter(0, true, 1, 2, 3, 4)
	requireHeldAfter(appliedRetention-2*time.Second, false, 2, 3, 4)
	requireError(t, files[3].stageIn(a, testStoreID), nil) // unapplied again
	requireHeldAfter(59*time.Second, false, 3, 4)
	requireHeldAfter(0, true, 3)
	requireHeldAfter(time.Hour, false, 3)
	requireHeldAfter(0, true)
}

func TestStageDuringPacedRemovalKeepsFile(t *testing.T) {
	a, f := openTestArea(t, vfs.NewMem()), newTestFile(1, 1000)
	requireError(t, f.stageIn(a, testStoreID), nil)
	a.MarkApplied(testStoreID, f.File)
	pacer := pacerFunc(func(context.Context, int) error { return f.stageIn(a, testStoreID) })
	requireError(t, a.Collect(t.Context(), time.Now().Add(time.Hour), isAlwaysIdle, pacer), nil)
	requireContent(t, a, f)
}

func TestOnlyLastLinkRemovalIsPaced(t *testing.T) {
	a, err := openOn(vfs.Default, t.TempDir())
	requireError(t, err, nil)
	linked, unlinked := newTestFile(1, 1000), newTestFile(2, writeBytes+1)
	requireError(t, errors.Join(linked.stageIn(a, testStoreID), unlinked.stageIn(a, testStoreID)), nil)
	requireError(t, os.Link(a.GetPath(testStoreID, linked.File), t.TempDir()+"/link"), nil)
	pacedBytes := 0
	requireError(t, a.Collect(t.Context(), time.Now().Add(time.Hour), isAlwaysIdle, newCountingPacer(&pacedBytes)), nil)
	requireEqual(t, "paced bytes", pacedBytes, len(unlinked.data))
	requireEntryCount(t, a.fs, a.getStoreDirectory(testStoreID), 0)
}

func TestConcurrentOperationsLeakNothing(t *testing.T) {
	a := openTestArea(t, vfs.NewMem())
	files := []*testFile{newTestFile(1, 100), newTestFile(2, 200), newTestFile(3, 300)}
	var workers sync.WaitGroup
	for seed := range uint64(6) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				f, storeID := files[random.IntN(len(files))], random.Uint64N(2)
				var err error
				switch random.IntN(10) {
				case 0:
					err = a.RemoveStore(t.Context(), storeID, pacing.Unlimited{})
				case 1:
					err = a.Collect(t.Context(), time.Now().Add(time.Hour), isAlwaysIdle, pacing.Unlimited{})
				case 2:
					a.Discard(storeID, f.File)
				case 3:
					a.MarkApplied(storeID, f.File)
				case 4:
					a.Has(storeID, f.File)
				default:
					err = f.stageIn(a, storeID)
				}
				if err != nil && !errors.Is(err, ErrStoreRemoved) {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	requireError(t, a.Collect(t.Context(), time.Now().Add(time.Hour), isAlwaysIdle, pacing.Unlimited{}), nil)
	requireEqual(t, "GetSizeBytes", a.GetSizeBytes(), 0)
	requireEntryCount(t, a.fs, testDirectory, len(a.ListStores()))
	for _, storeID := range a.ListStores() {
		requireEntryCount(t, a.fs, a.getStoreDirectory(storeID), 0)
	}
}

func TestIngestedFileExpiresAfterRestartOnceStoreIsIdle(t *testing.T) {
	directory := t.TempDir()
	a, err := openOn(vfs.Default, directory)
	requireError(t, err, nil)
	ingested, unapplied := newTestFile(1, 1000), newTestFile(2, 1000)
	requireError(t, errors.Join(ingested.stageIn(a, testStoreID), unapplied.stageIn(a, testStoreID)), nil)
	requireError(t, os.Link(a.GetPath(testStoreID, ingested.File), t.TempDir()+"/link"), nil)
	a, err = openOn(vfs.Default, directory)
	requireError(t, err, nil)
	requireError(t, a.Collect(t.Context(), time.Now(), func(uint64) bool { return false }, pacing.Unlimited{}), nil)
	requireEntryCount(t, a.fs, a.getStoreDirectory(testStoreID), 2)
	requireError(t, a.Collect(t.Context(), time.Now(), isAlwaysIdle, pacing.Unlimited{}), nil)
	requireEntryCount(t, a.fs, a.getStoreDirectory(testStoreID), 1)
	requireContent(t, a, unapplied)
}

// openOn opens an area on the operating system's own file system if fs is vfs.Default, and otherwise on fs.
func openOn(fs vfs.FS, directory string, options ...Option) (*Area, error) {
	if fs == vfs.Default {
		return Open(filesystem.System, directory, options...)
	}
	return Open(durablefs.Adapt(fs), directory, options...)
}

// WithClock replaces time.Now as the source of the times that Collect compares with its argument.
func WithClock(getTime func() time.Time) Option {
	return func(a *Area) { a.getTime = getTime }
}
