package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

var unpaced = pacing.Unlimited{}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqualMessages(t testing.TB, actual, expected proto.Message) {
	t.Helper()
	if !proto.Equal(actual, expected) {
		t.Fatalf("the message is %v, expected %v", actual, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func generateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, 0, length+8)
	for len(data) < length {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:length]
}

// generateKey returns one of 340 short keys, many of which are prefixes or successors of others.
func generateKey(random *rand.Rand) []byte {
	key := make([]byte, 1+random.IntN(4))
	for index := range key {
		key[index] = []byte{0x00, 0x01, statePrefix, 0xff}[random.IntN(4)]
	}
	return key
}

func generateMutations(random *rand.Rand) []*bulkmoverpb.Mutation {
	mutations := make([]*bulkmoverpb.Mutation, 1+random.IntN(1+random.IntN(30)))
	for index := range mutations {
		mutations[index] = &bulkmoverpb.Mutation{Key: generateKey(random), Delete: random.IntN(4) == 0}
		if !mutations[index].Delete {
			// Package digest hashes a record over 8 KiB by another code path.
			mutations[index].Value = generateBytes(random, []int{0, 1, 40, 300, 300, 8<<10 - 2}[random.IntN(6)])
		}
	}
	return mutations
}

func newPut(key string, value []byte) *bulkmoverpb.Mutation {
	return &bulkmoverpb.Mutation{Key: []byte(key), Value: value}
}

func newDelete(key string) *bulkmoverpb.Mutation {
	return &bulkmoverpb.Mutation{Key: []byte(key), Delete: true}
}

func newRange(start, end string) *clusterpb.KeyRange {
	return &clusterpb.KeyRange{Start: []byte(start), End: []byte(end)}
}

// model is a partition that shares no code with Store.
type model struct {
	records map[string][]byte
	version uint64
}

func newModel() *model { return &model{records: map[string][]byte{}} }

func (m *model) clone() *model { return &model{maps.Clone(m.records), m.version} }

func (m *model) applyWrite(write *clusterpb.Write) WriteResult {
	for _, condition := range write.ListConditions() {
		value, found := m.records[string(condition.Key)]
		if found == condition.ExpectedAbsent || !bytes.Equal(value, condition.ExpectedValue) {
			return WriteResult{Version: m.version}
		}
	}
	for _, mutation := range write.Mutations {
		if mutation.Delete {
			delete(m.records, string(mutation.Key))
		} else {
			m.records[string(mutation.Key)] = mutation.Value
		}
	}
	m.version++
	return WriteResult{Applied: true, Version: m.version}
}

func (m *model) computeSummary() *clusterpb.Summary {
	summary, sum := &clusterpb.Summary{Version: m.version, KeyCount: uint64(len(m.records))}, new(big.Int)
	for key, value := range m.records {
		hash := xxh3.Hash128(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(key))),
			[]byte(key), value)).Bytes()
		sum.Add(sum, new(big.Int).SetBytes(hash[:]))
		summary.LogicalBytes += uint64(len(key) + len(value))
	}
	digest := sum.FillBytes(make([]byte, 24))
	summary.DigestHigh, summary.DigestLow = binary.BigEndian.Uint64(digest[8:]), binary.BigEndian.Uint64(digest[16:])
	return summary
}

// testStore is a store with its own engine and staging directory.
type testStore struct {
	*Store
	t  testing.TB
	fs vfs.FS
	// model follows the writes made through write.
	model *model
}

const deferredSubtestName = "compactions=deferred"

// runWithEachDeferral runs test twice, in parallel with other tests. In the second subtest, newTestEngine keeps the
// default policy, which defers compactions during a transfer.
func runWithEachDeferral(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	for _, name := range []string{"compactions=immediate", deferredSubtestName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func newTestEngine(t testing.TB, fs vfs.FS) *Engine {
	engine := NewEngine(EngineConfig{FS: fs, CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	if !strings.Contains(t.Name(), "/"+deferredSubtestName) {
		engine.deferralPolicy.decayTime = 0 // Small stores must compact during a transfer, as large ones do.
	}
	t.Cleanup(engine.Close)
	return engine
}

func openTestStore(t testing.TB, fs vfs.FS) *testStore {
	t.Helper()
	store, err := newTestEngine(t, fs).Open("/store")
	requireNoError(t, err)
	return &testStore{Store: store, t: t, fs: fs, model: newModel()}
}

// newSource returns an empty partition at index 1.
func newSource(t testing.TB) *testStore {
	t.Helper()
	source := openTestStore(t, vfs.NewCrashableMem())
	requireNoError(t, source.Create(1))
	return source
}

// newDestination returns a store that has begun a move from the current index of source.
func newDestination(source *testStore) *testStore {
	destination := openTestStore(source.t, vfs.NewCrashableMem())
	requireNoError(source.t, destination.BeginMove(1, source.getIndex()))
	return destination
}

func (s *testStore) getIndex() uint64 { return s.GetState().AppliedIndex }

// cloneAfterPowerLoss opens a copy of the store that holds only synced data.
func (s *testStore) cloneAfterPowerLoss() *testStore {
	clone := openTestStore(s.t, s.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
	clone.model = s.model.clone()
	return clone
}

func (s *testStore) write(mutations ...*bulkmoverpb.Mutation) {
	s.t.Helper()
	write := &clusterpb.Write{Mutations: mutations}
	_, err := s.ApplyWrites([]IndexedWrite{{Index: s.getIndex() + 1, Write: write}})
	requireNoError(s.t, err)
	s.model.applyWrite(write)
}

func (s *testStore) writeRandom(random *rand.Rand, writeCount int) {
	for range writeCount {
		s.write(generateMutations(random)...)
	}
}

func (s *testStore) compactAll() {
	defer s.deferral.renewedAt.Store(s.deferral.renewedAt.Swap(nil)) // A manual compaction is deferred too.
	requireNoError(s.t, s.Flush())
	requireNoError(s.t, s.database.Compact(s.t.Context(), []byte{0}, []byte{0xff}, false))
}

func (s *testStore) openView() *View {
	s.t.Helper()
	view, err := s.NewView()
	requireNoError(s.t, err)
	return view
}

// exported is a transfer with the content of its staged files, by checksum.
type exported struct {
	transfer *clusterpb.Transfer
	files    map[string][]byte
}

func newExported(t testing.TB, transfer *clusterpb.Transfer, file *clusterpb.File, buffer *move.Buffer) exported {
	result := exported{transfer, map[string][]byte{}}
	if buffer != nil {
		defer buffer.Release()
		content, err := io.ReadAll(io.NewSectionReader(buffer, 0, buffer.Size()))
		requireNoError(t, err)
		result.files[file.FormatChecksum()] = content
	}
	return result
}

func mergeExports(parts ...exported) exported {
	result := exported{&clusterpb.Transfer{}, map[string][]byte{}}
	for _, part := range parts {
		result.transfer.Chunks = append(result.transfer.Chunks, part.transfer.Chunks...)
		if part.transfer.Changes != nil {
			result.transfer.Changes = part.transfer.Changes
		}
		maps.Copy(result.files, part.files)
	}
	return result
}

func (s *testStore) exportChunk(keyRange *clusterpb.KeyRange, maxBytes int) exported {
	s.t.Helper()
	view := s.openView()
	defer view.Close()
	chunk, buffer, err := view.ExportChunk(s.t.Context(), keyRange, maxBytes, unpaced)
	requireNoError(s.t, err)
	return newExported(s.t, &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}, chunk.File, buffer)
}

func (s *testStore) exportChanges(from, maxThrough uint64, maxBytes int) exported {
	s.t.Helper()
	return s.exportRequestedChanges(&clusterpb.ExportRequest_Changes{From: from, MaxThrough: maxThrough}, maxBytes)
}

func (s *testStore) exportRequestedChanges(request *clusterpb.ExportRequest_Changes, maxBytes int) exported {
	s.t.Helper()
	view, err := s.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	batch, buffer, err := view.ExportChanges(s.t.Context(), request, maxBytes, unpaced)
	requireNoError(s.t, err)
	if buffer != nil && buffer.Size() <= move.MaxInlineBytes {
		batch.File.InlineData, buffer = buffer.TakeBytes(), nil
	}
	return newExported(s.t, &clusterpb.Transfer{Changes: batch}, batch.File, buffer)
}

func getStagedPath(file *clusterpb.File) string { return "/" + file.FormatChecksum() }

func writeDurableFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	requireNoError(t, err)
	requireNoError(t, file.Sync())
	requireNoError(t, file.Close())
	directory, err := fs.OpenDir(fs.PathDir(path))
	requireNoError(t, err)
	requireNoError(t, directory.Sync())
	requireNoError(t, directory.Close())
}

// stageFiles stages only the files that ListNeededFiles names.
func (s *testStore) stageFiles(part exported) []*clusterpb.File {
	files := s.ListNeededFiles(part.transfer)
	for _, file := range files {
		writeDurableFile(s.t, s.fs, getStagedPath(file), part.files[file.FormatChecksum()])
	}
	return files
}

// receive stages the transfer, and applies it as a repair step or at the next index.
func (s *testStore) receive(part exported) {
	s.t.Helper()
	files := s.stageFiles(part)
	if s.GetState().Repair != nil {
		requireNoError(s.t, s.ApplyRepair(part.transfer, getStagedPath))
	} else {
		requireNoError(s.t, s.ApplyTransfer(s.getIndex()+1, part.transfer, getStagedPath))
	}
	for _, file := range files {
		requireNoError(s.t, ignoreNotExist(s.fs.Remove(getStagedPath(file))))
	}
}

// catchUp transfers the missing ranges and then the changes of source.
func (s *testStore) catchUp(source *testStore) {
	s.t.Helper()
	for {
		missing := keyrange.Subtract(source.GetState().Coverage, s.GetState().Coverage...)
		if len(missing) == 0 {
			break
		}
		s.receive(source.exportChunk(missing[0], 64<<10))
	}
	for isDone := false; !isDone; isDone = storemachine.GetCheckpoint(
		s.GetState()).ChangesThrough == source.getIndex() {
		s.receive(source.exportChanges(storemachine.GetCheckpoint(s.GetState()).ChangesThrough, 0, 1<<20))
	}
}

// requireContent checks the records, the maintained summary and the computed summary.
func (s *testStore) requireContent(expected *model) {
	s.t.Helper()
	view := s.openView()
	defer view.Close()
	records := map[string][]byte{}
	requireNoError(s.t, view.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = bytes.Clone(value)
		return true
	}))
	if !maps.EqualFunc(records, expected.records, bytes.Equal) {
		s.t.Fatalf("the store's %d records differ from the model's %d", len(records), len(expected.records))
	}
	computed, err := view.ComputeSummary(s.t.Context(), unpaced)
	requireNoError(s.t, err)
	requireEqualMessages(s.t, computed, expected.computeSummary())
	if table := view.GetState().Summary.Results; table != nil {
		// A merge leaves an empty table at a later position.
		computed.Results = &clusterpb.ResultTable{Floor: table.End, Split: table.End, End: table.End}
	}
	requireEqualMessages(s.t, view.GetState().Summary, computed)
}

func formatKey(keyIndex int) string { return fmt.Sprintf("key-%012d", keyIndex) }

// waitForCompactions flushes the store and waits until it has been idle for several polls.
func (s *testStore) waitForCompactions() {
	requireNoError(s.t, s.Flush())
	idlePollCount := 0
	waitUntil(s.t, "no compaction runs", func() bool {
		if idlePollCount++; s.database.Metrics().Compact.NumInProgress > 0 {
			idlePollCount = 0
		}
		return idlePollCount > 20
	})
}
