package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const testDirectory = "data/log"

// smallLimits make a few operations cross segments, spans and the cache boundary.
var smallLimits = limits{
	minSegmentBytes: 8 << 10,
	maxSegmentBytes: 32 << 10,
	zeroFilledBytes: 32 << 10,
	recycledBytes:   128 << 10,
	bufferBytes:     16 << 10,
	cacheBytes:      4 << 10,
	spanBytes:       2 << 10,
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestLog(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	l, err := openWithLimits(fs, testDirectory, smallLimits)
	requireNoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func newSnapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data: fmt.Appendf(nil, "catalog at %d", index),
		Metadata: &raftpb.SnapshotMetadata{
			Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{1, index + 2}},
		},
	}
}

// model applies random operations to a Log and to a raft.MemoryStorage.
type model struct {
	t        testing.TB
	random   *rand.Rand
	log      *Log
	expected *raft.MemoryStorage
	term     uint64
	// hardState and metadata are the expected values.
	hardState *raftpb.HardState
	metadata  []byte
	// beforeOperation is called once expected has an operation and before log has it.
	beforeOperation func()
}

func newModel(t testing.TB, seed uint64) *model {
	return &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), expected: raft.NewMemoryStorage(), term: 1,
		beforeOperation: func() {},
	}
}

func getBounds(storage raft.Storage) (firstIndex, lastIndex uint64) {
	firstIndex, _ = storage.FirstIndex()
	lastIndex, _ = storage.LastIndex()
	return firstIndex, lastIndex
}

func (m *model) drawIndex(low, high uint64) uint64 { return low + m.random.Uint64N(high-low+1) }

func (m *model) drawData() []byte {
	maxBytes := []int{1, 40, 40, 400, 400, 400, 400, 3000, 3000, 40 << 10}[m.random.IntN(10)]
	data := make([]byte, m.random.IntN(maxBytes))
	_, _ = rand.NewChaCha8([32]byte{byte(m.random.Uint32()), byte(m.random.Uint32())}).Read(data)
	return data
}

func (m *model) drawHardState(commit uint64) *raftpb.HardState {
	if m.random.IntN(2) == 0 {
		return nil
	}
	m.hardState = &raftpb.HardState{Term: new(m.term), Vote: new(m.random.Uint64N(4)), Commit: &commit}
	return m.hardState
}

// applyOperation runs one random operation and reports whether it made the log durable.
func (m *model) applyOperation() (isDurable bool) {
	firstIndex, lastIndex := getBounds(m.expected)
	switch choice := m.random.IntN(100); {
	case choice < 50:
		m.appendEntries(lastIndex + 1)
	case choice < 62:
		m.term += m.random.Uint64N(2)
		m.appendEntries(m.drawIndex(max(firstIndex, 4)-3, lastIndex+1))
	case choice < 67:
		m.metadata = m.drawData()
		m.beforeOperation()
		requireNoError(m.t, m.log.SetMetadata(m.metadata))
	case choice < 77 && lastIndex >= firstIndex:
		index := m.drawIndex(firstIndex, lastIndex)
		term, _ := m.expected.Term(index)
		snapshot := newSnapshot(index, term)
		_, err := m.expected.CreateSnapshot(index, snapshot.Metadata.ConfState, snapshot.Data)
		requireNoError(m.t, errors.Join(err, m.expected.Compact(index)))
		m.beforeOperation()
		requireNoError(m.t, m.log.Truncate(snapshot))
		requireNoError(m.t, m.log.Truncate(newSnapshot(index-1, term)))
		return true
	case choice < 80:
		m.term++
		snapshot := newSnapshot(m.drawIndex(firstIndex, lastIndex+5), m.term)
		requireNoError(m.t, m.expected.ApplySnapshot(snapshot))
		hardState := m.drawHardState(snapshot.Metadata.GetIndex())
		m.beforeOperation()
		requireNoError(m.t, m.log.Reset(snapshot, hardState))
		return true
	default:
		requireNoError(m.t, m.log.Sync())
		return true
	}
	return false
}

func (m *model) appendEntries(index uint64) {
	entries := make([]*raftpb.Entry, m.random.IntN(7))
	for i := range entries {
		m.term += m.random.Uint64N(20) / 19
		entries[i] = &raftpb.Entry{Index: new(index + uint64(i)), Term: new(m.term), Data: m.drawData()}
	}
	requireNoError(m.t, m.expected.Append(entries))
	hardState := m.drawHardState(m.drawIndex(0, index+8))
	m.beforeOperation()
	requireNoError(m.t, m.log.Append(hardState, entries))
}

// describeState returns a string that is equal for equal logs.
func describeState(t testing.TB, storage raft.Storage, hardState *raftpb.HardState, metadata []byte) string {
	t.Helper()
	snapshot, _ := storage.Snapshot()
	_, confState, _ := storage.InitialState()
	var description strings.Builder
	fmt.Fprintf(&description, "term=%d vote=%d commit=%d metadata=%x snapshot=%d/%d/%q voters=%v",
		hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit(), xxh3.Hash(metadata),
		snapshot.Metadata.GetIndex(), snapshot.Metadata.GetTerm(), snapshot.Data, confState.Voters)
	if firstIndex, lastIndex := getBounds(storage); firstIndex <= lastIndex {
		entries, err := storage.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		requireNoError(t, err)
		for _, entry := range entries {
			fmt.Fprintf(&description, " %d/%d/%x", entry.GetIndex(), entry.GetTerm(), xxh3.Hash(entry.Data))
		}
	}
	return description.String()
}

func describeLog(t testing.TB, l *Log) string {
	t.Helper()
	hardState, _, _ := l.InitialState()
	return describeState(t, l, hardState, l.GetMetadata())
}

func (m *model) describeExpected() string {
	firstIndex, lastIndex := getBounds(m.expected)
	commit := min(max(m.hardState.GetCommit(), firstIndex-1), lastIndex)
	hardState := &raftpb.HardState{Term: new(m.hardState.GetTerm()), Vote: new(m.hardState.GetVote()), Commit: &commit}
	return describeState(m.t, m.expected, hardState, m.metadata)
}

func (m *model) compareAnswers() {
	m.t.Helper()
	if actual, expected := describeLog(m.t, m.log), m.describeExpected(); actual != expected {
		m.t.Fatalf("state is\n%s\nexpected\n%s", actual, expected)
	}
	firstIndex, lastIndex := getBounds(m.expected)
	if sizeBytes := m.log.GetSizeBytes(); (sizeBytes == 0) != (lastIndex < firstIndex) {
		m.t.Fatalf("GetSizeBytes() = %d with entries [%d, %d]", sizeBytes, firstIndex, lastIndex)
	}
	for range 6 {
		low := m.drawIndex(max(firstIndex, 2)-2, lastIndex+1)
		actualTerm, actualErr := m.log.Term(low)
		if expectedTerm, expectedErr := m.expected.Term(low); actualTerm != expectedTerm ||
			!errors.Is(actualErr, expectedErr) {
			m.t.Fatalf("Term(%d) = %d, %v, expected %d, %v", low, actualTerm, actualErr, expectedTerm, expectedErr)
		}
		high := m.drawIndex(low, lastIndex+1)
		// The limit is within one byte of the size of a prefix of the range.
		maxBytes := uint64(0)
		prefix, _ := m.expected.Entries(low, m.drawIndex(low, high), math.MaxUint64)
		for _, entry := range prefix {
			maxBytes += uint64(proto.Size(entry))
		}
		maxBytes += m.random.Uint64N(3) - 1
		actual, actualErr := m.log.Entries(low, high, maxBytes)
		expected, expectedErr := m.expected.Entries(low, high, maxBytes)
		if !errors.Is(actualErr, expectedErr) ||
			!slices.EqualFunc(actual, expected, func(x, y *raftpb.Entry) bool { return proto.Equal(x, y) }) {
			m.t.Fatalf("Entries(%d, %d, %d) = %d entries, %v, expected %d entries, %v",
				low, high, maxBytes, len(actual), actualErr, len(expected), expectedErr)
		}
	}
}

func TestLogMatchesMemoryStorage(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			fs := vfs.NewMem()
			m := newModel(t, seed)
			m.log = openTestLog(t, fs)
			for range 400 {
				m.applyOperation()
				if m.random.IntN(25) == 0 {
					requireNoError(t, m.log.Close())
					m.log = openTestLog(t, fs)
				}
				m.compareAnswers()
			}
		})
	}
}

// crashImage is a disk after power loss, with the states that recovery may produce.
type crashImage struct {
	fs            *vfs.MemFS
	operation     errorfs.Op
	allowedStates []string
}

// crashRecorder clones a disk before every mutating file operation.
type crashRecorder struct {
	fs    *vfs.MemFS
	mutex sync.Mutex
	// allowedStates are the last durable state and all later ones.
	allowedStates []string
	random        *rand.Rand
	images        []crashImage
}

func (r *crashRecorder) recordImages(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 50, 90} {
		clone := r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r.random})
		r.images = append(r.images, crashImage{fs: clone, operation: operation, allowedStates: r.allowedStates})
	}
	return nil
}

// updateStates adds state or, if isDurable, makes it the only allowed one.
func (r *crashRecorder) updateStates(state string, isDurable bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isDurable {
		r.allowedStates = nil
	}
	r.allowedStates = append(r.allowedStates, state)
}

func (r *crashRecorder) takeImages() []crashImage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	images := r.images
	r.images = nil
	return images
}

// checkImage recovers image, then checks that a second power loss keeps the recovered state and one
// more synced entry, and brings back nothing else.
func checkImage(t *testing.T, image crashImage) {
	t.Helper()
	l, err := openWithLimits(image.fs, testDirectory, smallLimits)
	if err != nil {
		t.Fatalf("power loss before %+v: %v", image.operation, err)
	}
	defer l.Close()
	if state := describeLog(t, l); !slices.Contains(image.allowedStates, state) {
		t.Fatalf("power loss before %+v: state is\n%s\nexpected one of\n%s",
			image.operation, state, strings.Join(image.allowedStates, "\n"))
	}
	appendSyncedEntry(t, l, bytes.Repeat([]byte{1}, 100))
	second, err := openWithLimits(image.fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory, smallLimits)
	requireNoError(t, err)
	defer second.Close()
	if actual, expected := describeLog(t, second), describeLog(t, l); actual != expected {
		t.Fatalf("after a second power loss, state is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			recorder := &crashRecorder{fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 1))}
			recorder.updateStates(m.describeExpected(), true)
			m.beforeOperation = func() { recorder.updateStates(m.describeExpected(), false) }
			fs := errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(recorder.recordImages))
			m.log = openTestLog(t, fs)
			imageCount := 0
			for step := range 80 {
				if m.applyOperation() {
					recorder.updateStates(m.describeExpected(), true)
				}
				if step%30 == 29 {
					requireNoError(t, m.log.Close())
					m.log = openTestLog(t, fs)
				}
				for _, image := range recorder.takeImages() {
					checkImage(t, image)
					imageCount++
					if imageCount%40 == 0 {
						checkPowerLossDuringRecovery(t, recorder)
					}
				}
			}
			t.Logf("checked %d disk images", imageCount)
		})
	}
}

// checkPowerLossDuringRecovery tears the current disk and then interrupts Open at every operation.
func checkPowerLossDuringRecovery(t *testing.T, outer *crashRecorder) {
	outer.mutex.Lock()
	recorder := &crashRecorder{
		fs:            outer.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: outer.random}),
		random:        rand.New(rand.NewPCG(outer.random.Uint64(), 2)),
		allowedStates: outer.allowedStates,
	}
	outer.mutex.Unlock()
	requireNoError(t, openTestLog(t, errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(recorder.recordImages))).Close())
	for _, image := range recorder.takeImages() {
		checkImage(t, image)
	}
}
