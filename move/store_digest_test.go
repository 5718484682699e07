package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// openCopy returns the usable copy of the store that createStore left in directory.
func openCopy(t *testing.T, directory string) (local *move.StoreReplica, closeReplica func()) {
	t.Helper()
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	local = replica.GetCopy(testStoreID)
	waitUntil(t, "a usable copy", func() bool { return local.GetStore() != nil })
	return local, closeReplica
}

// isServing reports whether the copy answers a read at index. The alternative must be a refusal.
func isServing(t *testing.T, local *move.StoreReplica, index uint64) bool {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := local.Read(ctx, index, func(move.Store) error { return nil })
	if bulkmoverpb.GetRefusal(err) == nil {
		requireNoError(t, err)
	}
	return err == nil
}

// sampleCopy returns the copy's samples at testLastIndex, and the same with another digest.
func sampleCopy(local *move.StoreReplica) (same, different *clusterpb.DigestSamples) {
	local.GetReplica().RequestSamples(map[uint64]uint64{testStoreID: testLastIndex})
	same = local.GetReplica().GetSamples()
	different = proto.CloneOf(same)
	different.ByStoreId[testStoreID].Summary.DigestLow++
	return same, different
}

func TestCopyServesOnlyWithTheCommittedSummary(t *testing.T) {
	for name, change := range map[string]func(*clusterpb.Summary){
		"the same":        func(*clusterpb.Summary) {},
		"another digest":  func(summary *clusterpb.Summary) { summary.DigestHigh++ },
		"another version": func(summary *clusterpb.Summary) { summary.Version++ },
	} {
		t.Run(name, func(t *testing.T) {
			local, closeReplica := openCopy(t, createStore(t))
			defer closeReplica()
			activate := &clusterpb.Activate{Summary: proto.CloneOf(local.GetStore().GetState().Summary)}
			change(activate.Summary)
			command := &clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activate}}
			local.GetReplica().Enqueue(testStoreID, storemachine.Entry{Index: testLastIndex + 1, Command: command})
			expected := name == "the same"
			if actual := isServing(t, local, testLastIndex+1); actual != expected ||
				local.IsRepairing() == expected {
				t.Errorf("serving: %t, repairing: %t; expected %t and %t",
					actual, local.IsRepairing(), expected, !expected)
			}
		})
	}
}

func TestSampleIsTakenInsideABacklog(t *testing.T) {
	const sampleIndex, lastIndex = 10, 20
	replica, closeReplica := openReplica(t, vfs.Default, createStore(t))
	defer closeReplica()
	// The store cannot be opened without a slot, so all writes are queued before the first is applied.
	if !replica.GetOpenSlots().TryAcquire(move.MaxConcurrentOpens) {
		t.Fatal("an open slot is in use")
	}
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	for index := uint64(testLastIndex + 1); index <= lastIndex; index++ {
		if replica.Enqueue(testStoreID, newWriteEntry(index)); index == sampleIndex {
			replica.RequestSamples(map[uint64]uint64{testStoreID: sampleIndex})
		}
	}
	replica.GetOpenSlots().Release(1)
	waitUntil(t, "all writes", func() bool { return replica.GetCopy(testStoreID).HasApplied(lastIndex) })
	sample := replica.GetSamples().ByStoreId[testStoreID]
	if sample.GetAppliedIndex() != sampleIndex || sample.Summary.KeyCount != sampleIndex-1 {
		t.Errorf("the sample is {%v}; expected index %d and %d keys", sample, sampleIndex, sampleIndex-1)
	}
}

func TestDisputedCopyServesNothingUntilAMajorityAgrees(t *testing.T) {
	local, closeReplica := openCopy(t, createStore(t))
	defer closeReplica()
	same, different := sampleCopy(local)
	for step, test := range []struct {
		members   []*clusterpb.DigestSamples
		isServing bool
	}{
		{[]*clusterpb.DigestSamples{nil, nil}, true},
		{[]*clusterpb.DigestSamples{different, nil}, false},
		{[]*clusterpb.DigestSamples{nil, nil}, false},
		{[]*clusterpb.DigestSamples{different, same}, true},
	} {
		local.GetReplica().CompareSamples(test.members, 3)
		entry, results := newWriteEntry(uint64(testLastIndex+1+step)), make(chan error, 1)
		entry.Done = func(_ storemachine.WriteResult, err error) { results <- err }
		local.GetReplica().Enqueue(testStoreID, entry)
		hasResult := !errors.Is(<-results, storemachine.ErrResultUnavailable)
		actual := [3]bool{isServing(t, local, testLastIndex), hasResult, !local.IsLagging()}
		if expected := test.isServing; actual != [3]bool{expected, expected, expected} {
			t.Errorf("step %d: the copy reads, answers a write and is current: %v; expected %t", step, actual, expected)
		}
	}
}

func TestDivergentCopyStaysUnderRepairAfterARestart(t *testing.T) {
	directory := createStore(t)
	local, closeReplica := openCopy(t, directory)
	_, different := sampleCopy(local)
	local.GetReplica().CompareSamples([]*clusterpb.DigestSamples{different, different}, 3)
	if isServing(t, local, testLastIndex) {
		t.Error("the copy serves after the verdict")
	}
	waitUntil(t, "a repair without a sample", func() bool {
		return local.IsRepairing() && len(local.GetReplica().GetSamples().ByStoreId) == 0
	})
	closeReplica()
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	defer closeReplica()
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	if isServing(t, replica.GetCopy(testStoreID), testLastIndex) {
		t.Error("the copy serves after a restart")
	}
}

func TestReadThatOverlapsARepairIsRefused(t *testing.T) {
	local, closeReplica := openCopy(t, createStore(t))
	defer closeReplica()
	err := local.Read(t.Context(), testLastIndex, func(move.Store) error {
		local.GetReplica().RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex + 1})
		waitUntil(t, "a repair", func() bool { return local.GetStore() == nil })
		return nil
	})
	if bulkmoverpb.GetRefusal(err) == nil {
		t.Errorf("the read returned %v; expected a refusal, because it can have seen the repair's partial result", err)
	}
}

// The digests of such a copy equal its peers', so only a scan can find it.
func TestCopyWhoseRecordsDifferFromItsDigestIsRepaired(t *testing.T) {
	for _, isAltered := range []bool{false, true} {
		local, closeReplica := openCopy(t, createStore(t))
		if isAltered {
			local.GetStore().GetState().Summary.DigestLow++
		}
		command := &clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{}}
		local.GetReplica().Enqueue(testStoreID, storemachine.Entry{Index: testLastIndex + 1, Command: command})
		local.GetReplica().MarkRunning()
		_, err := local.GetReplica().GetPeerService().VerifyStore(t.Context(),
			&clusterpb.VerifyStoreRequest{StoreId: testStoreID, Index: testLastIndex + 1})
		requireNoError(t, err)
		if isAltered {
			waitUntil(t, "a repair", func() bool { return local.GetStore() == nil })
		}
		if actual := isServing(t, local, testLastIndex); actual == isAltered || local.IsDamaged() != isAltered {
			t.Errorf("altered: %t, serving: %t, damaged: %t", isAltered, actual, local.IsDamaged())
		}
		closeReplica()
	}
}

// BenchmarkDigestComparison measures one sample and one comparison with two peers, for 1,000 stores.
func BenchmarkDigestComparison(b *testing.B) {
	const storeCount = 1000
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	replica, closeReplica := openReplica(b, fs, "/data")
	defer closeReplica()
	lastIndexes := map[uint64]uint64{}
	for id := uint64(1); id <= storeCount; id++ {
		replica.Enqueue(id, storemachine.Entry{
			Index: 1, Command: &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{}},
		})
		replica.Enqueue(id, newWriteEntry(1e9))
		lastIndexes[id] = 1e9
		requireNoError(b, replica.GetCopy(id).Read(b.Context(), 1e9, func(move.Store) error { return nil }))
	}
	var sampleDuration time.Duration
	for b.Loop() {
		startedAt := time.Now()
		replica.RequestSamples(lastIndexes)
		sampleDuration += time.Since(startedAt)
		members := []*clusterpb.DigestSamples{{}, {}}
		for _, member := range members {
			encoded, err := proto.Marshal(replica.GetSamples())
			requireNoError(b, errors.Join(err, proto.Unmarshal(encoded, member)))
			b.ReportMetric(float64(len(encoded)), "bytes/response")
		}
		replica.CompareSamples(members, 3)
	}
	b.ReportMetric(float64(sampleDuration.Nanoseconds())/float64(b.N), "raft-loop-ns/op")
}
