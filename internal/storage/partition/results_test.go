package partition

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// resendingClient makes writes with IDs, repeats earlier ones, and checks each result against its model.
type resendingClient struct {
	t              testing.TB
	random         *rand.Rand
	model          *model
	generationSize uint32
	// generateKey returns the key of the next write.
	generateKey func() string

	sent []*clusterpb.Write
	// firstResults holds the result of each write that has applied. Its position is that of its stored result.
	firstResults map[*clusterpb.Write]WriteResult
	// endPosition counts those writes.
	endPosition               uint64
	repeatedCount, staleCount int
}

func newResendingClient(store *testStore, seed uint64, generationSize uint32) *resendingClient {
	random := newRandom(seed)
	return &resendingClient{
		t: store.t, random: random, model: store.model, generationSize: generationSize,
		generateKey:  func() string { return formatKey(damagedKeyIndex - 60 + 4*random.IntN(50)) },
		firstResults: map[*clusterpb.Write]WriteResult{},
	}
}

func (c *resendingClient) generateWrite(conditionShare float64) *clusterpb.Write {
	if len(c.sent) > 0 && c.random.IntN(3) == 0 {
		return c.sent[len(c.sent)-1-c.random.IntN(1+c.random.IntN(len(c.sent)))]
	}
	key, lag := c.generateKey(), min(c.endPosition, c.random.Uint64N(4))
	write := &clusterpb.Write{
		Mutations: []*bulkmoverpb.Mutation{newPut(key, []byte{byte(c.random.IntN(3))})},
		Id: &bulkmoverpb.WriteID{
			Position: c.endPosition - lag,
			Nonce:    generateBytes(c.random, bulkmoverpb.NonceBytes),
		},
		GenerationSize: c.generationSize,
	}
	if c.random.Float64() < conditionShare {
		write.Condition = &clusterpb.Write_Condition{Key: []byte(key), ExpectedValue: []byte{byte(c.random.IntN(3))}}
	}
	c.sent = append(c.sent, write)
	return write
}

// sendWrites applies batchCount batches of new and repeated writes to store, and returns them.
func (c *resendingClient) sendWrites(store *testStore, batchCount int, conditionShare float64) (all []IndexedWrite) {
	c.t.Helper()
	// With a small cache, some results are found there and others in the store.
	store.engine.results.epochSize = []int{1, 10, resultCacheEpochSize}[c.random.IntN(3)]
	for range batchCount {
		var writes []IndexedWrite
		for offset := range 1 + c.random.Uint64N(8) {
			writes = append(
				writes,
				IndexedWrite{Index: store.getIndex() + 1 + offset, Write: c.generateWrite(conditionShare)},
			)
		}
		results, err := store.ApplyWrites(writes)
		requireNoError(c.t, err)
		for position, result := range results {
			c.checkResult(writes[position].Write, result)
		}
		all = append(all, writes...)
	}
	return all
}

func (c *resendingClient) checkResult(write *clusterpb.Write, result WriteResult) {
	c.t.Helper()
	expected, isRepeated := c.firstResults[write]
	switch age := c.endPosition - write.Id.Position; {
	case result.IsStale && age > uint64(c.generationSize):
		expected = WriteResult{IsStale: true}
		c.staleCount++
	case age > 2*uint64(c.generationSize):
		c.t.Fatalf("a write that is %d positions old has the result %+v; expected it to be stale", age, result)
	case isRepeated:
		c.repeatedCount++
	default:
		expected = c.model.applyWrite(write)
		c.firstResults[write] = expected
		c.endPosition++
	}
	if expected.Position = c.endPosition; result != expected {
		c.t.Fatalf("the write {%v} has the result %+v, expected %+v", write, result, expected)
	}
}

// requireRecords checks the records of store against the model, and its stored results against the table's bound.
func (c *resendingClient) requireRecords(store *testStore) {
	c.t.Helper()
	view := store.openView()
	defer view.Close()
	computed, err := view.ComputeSummary(c.t.Context(), unpaced)
	requireNoError(c.t, err)
	requireEqualMessages(c.t, computed, c.model.computeSummary())
	if !computed.HasSameRecords(view.GetState().Summary) {
		c.t.Fatalf("the maintained summary is %v, expected %v", view.GetState().Summary, computed)
	}
	keyCount, bounds := 0, &pebble.IterOptions{LowerBound: resultLowerBound, UpperBound: resultUpperBound}
	requireNoError(c.t, view.scanBounds(bounds, nil, func(_, _ []byte) (bool, error) {
		keyCount++
		return true, nil
	}))
	// Each result has at most one segment.
	if limit := 2 * int(c.generationSize); keyCount > limit {
		c.t.Fatalf("the store has %d keys of write results; the limit is %d", keyCount, limit)
	}
}

// receiveChanges applies one batch with the changes and results of source that s lacks.
func (s *testStore) receiveChanges(source *testStore) *clusterpb.ChangeBatch {
	s.t.Helper()
	part := source.exportRequestedChanges(&clusterpb.ExportRequest_Changes{
		From: storemachine.GetCheckpoint(
			s.GetState(),
		).ChangesThrough,
		ResultsFrom: s.GetState().Summary.Results.GetEnd(),
	}, 1<<20)
	s.receive(part)
	return part.transfer.Changes
}

func TestWritesApplyOnceThroughMovesRepairsAndRestarts(t *testing.T) {
	runWithEachDeferral(t, testWritesApplyOnceThroughMovesRepairsAndRestarts)
}

func testWritesApplyOnceThroughMovesRepairsAndRestarts(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			owner := newSource(t)
			client := newResendingClient(owner, seed, []uint32{5, 40}[seed%2])
			var kept *testStore
			for step := range 12 {
				client.sendWrites(owner, client.random.IntN(30), 0.5)
				var next *testStore
				switch step % 4 {
				case 0:
					next = newDestination(owner)
					next.receive(owner.exportChunk(newRange("", ""), 1<<20))
				case 1:
					next = kept
					requireNoError(t, next.BeginMove(next.getIndex()+1, owner.GetState().ChangeIndexFloor))
				default:
					requireNoError(t, owner.Flush())
					next = owner.cloneAfterPowerLoss()
					requireNoError(t, next.BeginRepair(next.getIndex()))
				}
				for range 3 {
					client.sendWrites(owner, client.random.IntN(1+client.random.IntN(40)), 0.5)
					end, floor := next.GetState().Summary.Results.GetEnd(), owner.GetState().Summary.Results.GetFloor()
					if batch := next.receiveChanges(owner); batch.ResultsFrom != max(end, floor) {
						t.Fatalf(
							"the batch has the results after %d, expected after %d",
							batch.ResultsFrom,
							max(end, floor),
						)
					}
					requireEqualMessages(t, next.GetState().Summary, owner.GetState().Summary)
				}
				if next.GetState().Repair != nil {
					requireNoError(t, next.FinishRepair(owner.GetState()))
				}
				kept, owner = owner, next
				client.requireRecords(owner)
			}
			if client.repeatedCount == 0 || client.staleCount == 0 {
				t.Fatalf(
					"%d writes were repeated and %d were stale; expected some of each",
					client.repeatedCount,
					client.staleCount,
				)
			}
		})
	}
}

func TestStoresThatShareACacheApplyEachWriteOnce(t *testing.T) {
	first := newSource(t)
	opened, err := first.engine.Open("/second")
	requireNoError(t, err)
	second := &testStore{Store: opened, t: t, fs: first.fs, model: newModel()}
	requireNoError(t, second.Create(1))
	// Both clients have the same seed, so the stores receive the same IDs at different times.
	stores, clients := []*testStore{
		first,
		second,
	}, []*resendingClient{
		newResendingClient(first, 1, 100),
		newResendingClient(second, 1, 100),
	}
	for random := newRandom(2); clients[0].endPosition < 2000; {
		selected := random.IntN(2)
		clients[selected].sendWrites(stores[selected], 1+random.IntN(5), 0.5)
	}
	clients[0].requireRecords(first)
	clients[1].requireRecords(second)
}

func TestBatchThatSkipsResultsIsRejected(t *testing.T) {
	source := newSource(t)
	destination := newDestination(source)
	newResendingClient(source, 1, 1000).sendWrites(source, 10, 0)
	destination.receive(source.exportRequestedChanges(&clusterpb.ExportRequest_Changes{From: 1, ResultsFrom: 1}, 1<<20))
	if state := destination.GetState(); state.Move.ChangesThrough != 1 || state.Summary.Results != nil {
		t.Fatalf("the state is %v; expected no change", state)
	}
}

func TestOtherResultsFailARepairAndAnActivation(t *testing.T) {
	source := newSource(t)
	destination := newDestination(source)
	destination.receive(source.exportChunk(newRange("", ""), 1<<20))
	newResendingClient(source, 1, 1000).sendWrites(source, 10, 0)
	destination.receiveChanges(source)
	other := proto.CloneOf(source.GetState())
	other.Summary.Results.NewerChecksum++
	activate := &clusterpb.Command{
		Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{Summary: other.Summary}},
	}
	requireError(t, destination.ApplyCommand(destination.getIndex()+1, activate, nil), storemachine.ErrDigestMismatch)
	requireNoError(t, source.BeginRepair(source.getIndex()))
	requireError(t, source.FinishRepair(other), storemachine.ErrDigestMismatch)
}

func TestWriteToADroppedPartitionDoesNotApplyInItsSuccessor(t *testing.T) {
	for _, creationIDs := range [][2]uint64{{1, 2}, {2, 1}} {
		store := openTestStore(t, vfs.NewMem())
		create := &clusterpb.CreatePartition{WritePosition: storemachine.NewWritePosition(creationIDs[0])}
		requireNoError(
			t,
			store.ApplyCommand(
				1,
				&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}},
				nil,
			),
		)
		id := &bulkmoverpb.WriteID{Position: storemachine.NewWritePosition(creationIDs[1])}
		results, err := store.ApplyWrites(
			[]IndexedWrite{
				{Index: 2, Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{newPut("a", nil)}, Id: id}},
			},
		)
		if err != nil || !results[0].IsStale || store.GetState().Summary.KeyCount != 0 {
			t.Fatalf("the result is %+v with error %v; expected a stale write", results, err)
		}
	}
}

// The replay cannot evaluate a condition on a repaired key. It must then leave the results to a repair.
func TestReplayAfterARestoreSkipsRepeatedWrites(t *testing.T) {
	for _, conditionShare := range []float64{0, 0.5} {
		t.Run(fmt.Sprint("conditionShare=", conditionShare), func(t *testing.T) {
			replicas := newReplicas(t, 2)
			store, newer := replicas[0], replicas[1]
			client := newResendingClient(newer, 1, 60)
			_, err := store.ApplyWrites(client.sendWrites(newer, 20, conditionShare))
			requireNoError(t, err)
			rangeRepair := store.NewRangeRepair(store.damageRecord(damagedKeyIndex + 1))
			defer rangeRepair.Close()
			var writes []IndexedWrite
			for len(rangeRepair.ListMissingRanges()) > 0 {
				writes = append(writes, client.sendWrites(newer, 20, conditionShare)...)
				store.addChunk(rangeRepair, newer)
			}
			requireNoError(t, rangeRepair.Apply())
			for _, write := range writes {
				requireNoError(t, rangeRepair.ReplayWrite(write))
			}
			if err = rangeRepair.FinishReplay(); conditionShare > 0 {
				requireError(t, err, storemachine.ErrDigestMismatch)
				store.receiveChanges(newer)
				err = store.FinishRepair(newer.GetState())
			}
			requireNoError(t, err)
			client.sendWrites(store, 20, conditionShare)
			client.requireRecords(store)
		})
	}
}

func TestDamagedMetadataKeepsOrRefetchesTheResults(t *testing.T) {
	for _, isResultDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isResultDamaged=", isResultDamaged), func(t *testing.T) {
			store := newSource(t)
			client := newResendingClient(store, 1, 2000)
			client.sendWrites(store, 1000, 0.5)
			store.compactAll()
			peer := store.cloneAfterPowerLoss()
			store = store.cloneAfterPowerLoss()
			path := store.getTablePath(store.findOldestTable(stateKey))
			damageFile(t, store.fs, path, func(content []byte) []byte {
				if !isResultDamaged {
					return flipBit(content, 10)
				}
				position := slices.IndexFunc(
					client.sent,
					func(write *clusterpb.Write) bool { return bytes.Contains(content, write.Id.Nonce) },
				)
				return flipBit(content, bytes.Index(content, client.sent[position].Id.Nonce))
			})
			err := store.ResetMetadata()
			if errors.Is(err, ErrRangeDamaged) != isResultDamaged {
				t.Fatalf("ResetMetadata returned %v", err)
			}
			if isResultDamaged {
				requireNoError(t, store.DiscardMetadata())
				store.receiveChanges(peer)
				err = store.FinishRepair(peer.GetState())
			}
			requireNoError(t, err)
			requireNoError(t, store.runScrubPass(unpaced))
			client.sendWrites(store, 100, 0.5)
			client.requireRecords(store)
		})
	}
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(
		appendToSegment(
			nil,
			storemachine.StoredResult{Position: 300, Outcome: storemachine.Outcome{Applied: true, Version: 7}},
		),
	)
	f.Fuzz(func(t *testing.T, segment []byte) {
		results, err := decodeSegment(nil, segment)
		if err != nil || len(results) == 0 {
			return
		}
		var encoded []byte
		for _, result := range results {
			encoded = appendToSegment(encoded, result)
		}
		if decoded, err := decodeSegment(nil, encoded); err != nil || !slices.Equal(decoded, results) {
			t.Errorf("decoded %v with error %v, expected %v", decoded, err, results)
		}
	})
}
