package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func newEntries(index uint64, data []byte) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}
}

func appendSyncedEntry(t testing.TB, l *Log, data []byte) (index uint64) {
	t.Helper()
	_, lastIndex := getBounds(l)
	requireNoError(t, l.Append(nil, newEntries(lastIndex+1, data)))
	requireNoError(t, l.Sync())
	return lastIndex + 1
}

func listSegments(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List(testDirectory)
	requireNoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if _, _, isSegment := parseSegmentName(name); isSegment {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func flipByte(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, writeCategory)
	requireNoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	requireNoError(t, err)
	data[0] ^= 0x10
	_, err = file.WriteAt(data, offset)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func requireCorrupt(t *testing.T, fs vfs.FS, damage string) {
	t.Helper()
	if _, err := openWithLimits(fs, testDirectory, smallLimits); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open after %s returned %v, expected ErrCorrupt", damage, err)
	}
}

func TestDamageBeforeTailIsCorruption(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openTestLog(t, fs)
	for range 40 {
		appendSyncedEntry(t, l, make([]byte, 500))
	}
	cloneDisk := func() *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }
	paths := listSegments(t, fs)
	for offset := int64(0); offset < int64(smallLimits.minSegmentBytes); offset += 1 + offset/100 {
		clone := cloneDisk()
		flipByte(t, clone, paths[0], offset)
		requireCorrupt(t, clone, fmt.Sprint("a flipped bit at offset ", offset))
	}
	for _, path := range []string{paths[0], paths[1], fs.PathJoin(testDirectory, manifestName)} {
		clone := cloneDisk()
		requireNoError(t, clone.Remove(fs.PathJoin(testDirectory, manifestCopyName)))
		flipByte(t, clone, path, 20)
		requireCorrupt(t, clone, "a flipped bit in "+path)
		requireNoError(t, clone.Remove(path))
		requireCorrupt(t, clone, "the removal of "+path)
		_, err := clone.Create(path, writeCategory)
		requireNoError(t, err)
		requireCorrupt(t, clone, "the truncation of "+path)
	}
	flipByte(t, fs, paths[0], 100)
	if _, err := l.Entries(1, 2, math.MaxUint64); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Entries of a damaged record returned %v, expected ErrCorrupt", err)
	}
}

func TestDamageToLastEntryAfterCloseIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	l := openTestLog(t, fs)
	appendSyncedEntry(t, l, make([]byte, 100))
	requireNoError(t, l.Close())
	flipByte(t, fs, listSegments(t, fs)[0], 50)
	requireCorrupt(t, fs, "a flipped bit in the last entry")
}

func TestTornRecordsDoNotReappear(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openTestLog(t, fs)
	// The first record is one block, so that its replacement ends where the second record starts.
	data := make([]byte, blockBytes-headerBytes-7)
	requireNoError(t, errors.Join(l.Append(nil, newEntries(1, data)), l.Append(nil, newEntries(2, nil)), l.Sync()))
	if sizeBytes := l.index.spans[0].sizeBytes; sizeBytes != blockBytes {
		t.Fatalf("first record has %d bytes, expected %d", sizeBytes, blockBytes)
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	flipByte(t, fs, listSegments(t, fs)[0], 100)
	if index := appendSyncedEntry(t, openTestLog(t, fs), data); index != 1 {
		t.Fatalf("appended index %d after the torn tail, expected 1", index)
	}
	if _, lastIndex := getBounds(openTestLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))); lastIndex != 1 {
		t.Fatalf("last index is %d, expected 1", lastIndex)
	}
}

func TestWriteAndSyncFailuresArePermanent(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		disk := vfs.NewCrashableMem()
		var shouldFail atomic.Bool
		l := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && shouldFail.Swap(false) {
				return syscall.EIO
			}
			return nil
		})))
		appendSyncedEntry(t, l, nil)
		shouldFail.Store(true)
		requireNoError(t, l.Append(nil, newEntries(2, nil)))
		for i, err := range []error{
			l.Sync(), l.Sync(), l.Append(nil, newEntries(3, nil)), l.SetMetadata(nil),
			l.Truncate(newSnapshot(1, 1)), l.Reset(newSnapshot(9, 1), nil), l.Close(),
		} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("call %d after a failure of operation kind %d returned %v, expected EIO", i, kind, err)
			}
		}
		// A restart without power loss makes whatever it recovers durable.
		expected := describeLog(t, openTestLog(t, disk))
		if actual := describeLog(t, openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))); actual != expected {
			t.Errorf("state after power loss is %s, expected %s", actual, expected)
		}
	}
}

func TestFullDiskUsesRecycledSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var isFull atomic.Bool
		l := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "segment") {
				return syscall.ENOSPC
			}
			return nil
		})))
		for range 100 {
			appendSyncedEntry(t, l, make([]byte, 1000))
		}
		synctest.Wait()
		isFull.Store(true)
		for range 2000 {
			index := appendSyncedEntry(t, l, make([]byte, 1000))
			synctest.Wait()
			if l.segments.needsSpareSegment(l.writer.writtenOffset.Load()) {
				requireNoError(t, l.Truncate(newSnapshot(index-1, 1)))
			}
		}
		if actual, expected := describeLog(t, openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))), describeLog(t,
			l); actual != expected {
			t.Fatalf("state after power loss is %s, expected %s", actual, expected)
		}
	})
}

func TestFailedTruncateLeavesLogUsable(t *testing.T) {
	var isFull atomic.Bool
	l := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	appendSyncedEntry(t, l, nil)
	isFull.Store(true)
	if err := l.Truncate(newSnapshot(1, 1)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Truncate returned %v, expected ENOSPC", err)
	}
	appendSyncedEntry(t, l, nil)
	isFull.Store(false)
	requireNoError(t, l.Truncate(newSnapshot(1, 1)))
	if firstIndex, lastIndex := getBounds(l); firstIndex != 2 || lastIndex != 2 {
		t.Fatalf("log has [%d, %d], expected [2, 2]", firstIndex, lastIndex)
	}
}

// TestBlockedIODoesNotBlockOtherCalls deadlocks if a call waits for the blocked operation.
func TestBlockedIODoesNotBlockOtherCalls(t *testing.T) {
	truncateLog := func(l *Log) error { return l.Truncate(newSnapshot(20, 1)) }
	for name, testCase := range map[string]struct {
		kind    errorfs.OpKind
		path    string
		call    func(*Log) error
		canSync bool
	}{
		"sync": {
			errorfs.OpFileSyncData, "", func(l *Log) error { return errors.Join(l.SetMetadata(nil), l.Sync()) }, false,
		},
		"write": {
			errorfs.OpFileWriteAt, "", func(l *Log) error { return errors.Join(l.SetMetadata(nil), l.Sync()) }, false,
		},
		"manifest sync": {errorfs.OpFileSync, manifestName + nextSuffix, truncateLog, true},
		"recycling":     {errorfs.OpRename, ".segment", truncateLog, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var shouldBlock atomic.Bool
				unblocked := make(chan struct{})
				l := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == testCase.kind && strings.HasSuffix(operation.Path, testCase.path) &&
						shouldBlock.Swap(false) {
						<-unblocked
					}
					return nil
				})))
				for range 40 {
					appendSyncedEntry(t, l, make([]byte, 1000))
					synctest.Wait()
				}
				shouldBlock.Store(true)
				result := make(chan error)
				go func() { result <- testCase.call(l) }()
				synctest.Wait()
				if shouldBlock.Load() {
					t.Fatal("no operation blocked")
				}
				requireNoError(t, l.Append(nil, newEntries(41, nil)))
				if testCase.canSync {
					requireNoError(t, l.Sync())
				}
				if entries, err := l.Entries(21, 42, math.MaxUint64); len(entries) != 21 {
					t.Fatalf("Entries(21, 42) returned %d entries, %v", len(entries), err)
				}
				close(unblocked)
				requireNoError(t, <-result)
			})
		})
	}
}

func TestGroupCommitIsOneWriteAndOneSync(t *testing.T) {
	var operations []errorfs.OpKind
	var hasTestEnded atomic.Bool // Close wakes the zero filler, which runs beside it.
	defer hasTestEnded.Store(true)
	l := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !hasTestEnded.Load() {
			operations = append(operations, operation.Kind)
		}
		return nil
	})))
	operations = nil
	for index := uint64(1); index <= 5; index++ {
		requireNoError(t, l.Append(&raftpb.HardState{Term: new(uint64(1))}, newEntries(index, make([]byte, 100))))
	}
	requireNoError(t, errors.Join(l.Sync(), l.Sync()))
	if expected := []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}; !slices.Equal(operations,
		expected) {
		t.Fatalf("operation kinds are %v, expected %v", operations, expected)
	}
}

func TestConcurrentAppendSyncTruncateAndRead(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	getData := func(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, int(index*37%900)) }
	var isDone atomic.Bool
	var workers sync.WaitGroup
	for _, step := range []func(firstIndex, lastIndex uint64) error{
		func(_, _ uint64) error { return l.Sync() },
		func(_, lastIndex uint64) error { return l.Truncate(newSnapshot(max(lastIndex, 50)-50, 1)) },
		func(firstIndex, lastIndex uint64) error {
			entries, err := l.Entries(firstIndex, lastIndex+1, math.MaxUint64)
			if firstIndex > lastIndex || errors.Is(err, raft.ErrCompacted) {
				return nil
			}
			for i, entry := range entries {
				if index := firstIndex + uint64(i); entry.GetIndex() != index ||
					!bytes.Equal(entry.Data, getData(index)) {
					return fmt.Errorf("entry %d has wrong content", index)
				}
			}
			return err
		},
	} {
		workers.Go(func() {
			for !isDone.Load() {
				if err := step(getBounds(l)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer workers.Wait()
	defer isDone.Store(true)
	for index := uint64(1); index <= 20000; index++ {
		requireNoError(t, l.Append(nil, newEntries(index, getData(index))))
	}
}

func TestLargeEntryOnDiskIsNotCached(t *testing.T) {
	directory := t.TempDir()
	l, err := Open(vfs.Default, directory)
	requireNoError(t, err)
	if idleBytes := l.segments.getEndOffset(); idleBytes > 256<<10 {
		t.Errorf("idle log has %d bytes of segments, expected at most 256 KiB", idleBytes)
	}
	data := bytes.Repeat([]byte("0123456789abcdefgh"), 2<<20)
	appendSyncedEntry(t, l, data)
	if retainedBytes := int(l.cache.sizeBytes) + cap(l.writer.buffer) +
		cap(l.writer.idleBuffer); retainedBytes > 1<<20 {
		t.Errorf("log retains %d bytes of memory, expected at most 1 MiB", retainedBytes)
	}
	requireNoError(t, l.Close())
	if err := l.Append(nil, newEntries(2, nil)); !errors.Is(err, ErrClosed) {
		t.Errorf("Append after Close returned %v, expected ErrClosed", err)
	}
	l, err = Open(vfs.Default, directory)
	requireNoError(t, err)
	defer l.Close()
	if entries, err := l.Entries(1, 2, 0); err != nil || !bytes.Equal(entries[0].Data, data) {
		t.Fatalf("entry of %d bytes differs after reopening (error %v)", len(data), err)
	}
}

func TestInvalidArgumentsChangeNothing(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	appendSyncedEntry(t, l, nil)
	expected := describeLog(t, l)
	for name, err := range map[string]error{
		"gap":                          l.Append(nil, newEntries(3, nil)),
		"nonconsecutive indexes":       l.Append(nil, append(newEntries(2, nil), newEntries(4, nil)...)),
		"snapshot past the log":        l.Truncate(newSnapshot(2, 1)),
		"snapshot of a different term": l.Truncate(newSnapshot(1, 2)),
	} {
		if err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	requireNoError(t, l.Sync())
	if actual := describeLog(t, l); actual != expected {
		t.Fatalf("state is %s, expected %s", actual, expected)
	}
}

func TestUnknownFormatVersionIsNotCorruption(t *testing.T) {
	data, err := encodeManifest(manifest{})
	requireNoError(t, err)
	data[8] = formatVersion + 1
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	if _, err := decodeManifest(data); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("decodeManifest returned %v, expected a version error", err)
	}
}

// Each new segment adds a directory sync to the burst's latency.
func TestBurstIntoANewLogAddsOneSegment(t *testing.T) {
	fs := vfs.NewMem()
	appendSyncedEntry(t, openTestLog(t, fs), make([]byte, smallLimits.maxSegmentBytes))
	paths := listSegments(t, fs)
	if start, end, _ := parseSegmentName(fs.PathBase(paths[1])); end-start != smallLimits.maxSegmentBytes {
		t.Errorf("the segments are %v; expected %d bytes in the second", paths, smallLimits.maxSegmentBytes)
	}
}
