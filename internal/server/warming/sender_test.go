package warming

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/mover"
)

var testAddress = clusterpb.NewPeerAddress(2, 7, "node7.example.com:7001")

// fakeReplica collects the requests of a Sender.
type fakeReplica struct {
	mutex    sync.Mutex
	requests []*clusterpb.WarmCacheRequest
	// handle, if set, decides the result of each call.
	handle func(context.Context) error
}

func (f *fakeReplica) newSender(limitBytes int64) *Sender {
	return &Sender{Reads: NewRecentReads(limitBytes), Send: f.receiveRequest}
}

func (f *fakeReplica) receiveRequest(
	ctx context.Context,
	_ clusterpb.PeerAddress,
	request *clusterpb.WarmCacheRequest,
) error {
	if f.handle != nil {
		if err := f.handle(ctx); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests = append(f.requests, request)
	return nil
}

// takeReads returns the reads received since the last call, sorted, each as PARTITION/KEY/SCANNED_BYTES.
func (f *fakeReplica) takeReads() (texts []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, request := range f.requests {
		for _, reads := range request.Reads {
			for index, key := range reads.Keys {
				texts = append(texts, fmt.Sprintf("%s/%s/%d", reads.Partition, key, reads.ScannedBytes[index]))
			}
		}
	}
	f.requests = nil
	slices.Sort(texts)
	return texts
}

func (f *fakeReplica) expectReads(t *testing.T, expected ...string) {
	t.Helper()
	if actual := f.takeReads(); !slices.Equal(actual, expected) {
		t.Errorf("the replica received %q; expected %q", actual, expected)
	}
}

func warmPartitions(t *testing.T, sender *Sender, partitions ...string) {
	t.Helper()
	if err := sender.WarmReplica(t.Context(), testAddress, partitions); err != nil {
		t.Fatal(err)
	}
}

func TestReplicaReceivesTheReadsOfTheNamedPartitions(t *testing.T) {
	replica := &fakeReplica{}
	sender := replica.newSender(1 << 20)
	for range 1000 {
		sender.Reads.RecordGet("a", []byte("hot"))
	}
	sender.Reads.RecordGet("b", []byte("hot"))
	sender.Reads.RecordGet("unnamed", []byte("key"))
	sender.Reads.RecordScan("a", nil, 0)
	sender.Reads.RecordScan("a", []byte("hot"), 100)
	sender.Reads.RecordScan("b", []byte("export"), 2<<20)
	warmPartitions(t, sender, "a", "b")
	replica.expectReads(t, "a//16", "a/hot/0", "a/hot/0", "a/hot/0", "a/hot/112", "b/export/65552", "b/hot/0")
}

func TestOldReadsAreForgottenButHotKeysAreNot(t *testing.T) {
	const limitBytes, keyCount = 8 << 20, 1_000_000
	replica := &fakeReplica{}
	sender := replica.newSender(limitBytes)
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for index := reader; index < keyCount; index += 4 {
				sender.Reads.RecordGet("p", fmt.Appendf(nil, "%016d", index))
				sender.Reads.RecordGet("p", []byte("hot"))
			}
		})
	}
	readers.Wait()
	warmPartitions(t, sender, "p")
	if !slices.ContainsFunc(replica.requests[0].Reads[0].Keys, func(key []byte) bool { return string(key) == "hot" }) {
		t.Error("the request lacks the hot key")
	}
	if size := proto.Size(replica.requests[0]); size > limitBytes {
		t.Errorf("the request has %d bytes; the limit is %d", size, limitBytes)
	}
	totalCount, maxCount := int(replica.requests[0].TotalReadCount), limitBytes/(headerBytes+16)
	if count := len(replica.takeReads()); count != totalCount || count < maxCount*98/100 || count > maxCount*101/100 {
		t.Errorf("the replica received %d reads of %d; expected all of about %d", count, totalCount, maxCount)
	}
}

func TestAReadExpiresUnlessItIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := &fakeReplica{}
		sender := replica.newSender(1 << 20)
		for range 2 * hotReadCount {
			sender.Reads.RecordGet("p", []byte("a"))
		}
		time.Sleep(recentPeriod + time.Second)
		warmPartitions(t, sender, "p")
		replica.expectReads(t)
		sender.Reads.RecordGet("p", []byte("a"))
		warmPartitions(t, sender, "p")
		if !slices.Contains(replica.takeReads(), "p/a/0") {
			t.Error("a repeated read was not listed again")
		}
	})
}

func setCoverage(t *testing.T, move *Move, storeID uint64, coverage keyrange.Set) {
	move.SetCopy(t.Context(), &mover.IncomingCopy{Address: testAddress, StoreID: storeID, Coverage: coverage})
	synctest.Wait()
}

func waitForRound() {
	time.Sleep(roundInterval)
	synctest.Wait()
}

func TestMoveWarmsEachRangeOnceItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := &fakeReplica{}
		sender := replica.newSender(1 << 20)
		move := sender.NewMove("p")
		defer move.Close()
		sender.Reads.RecordGet("p", []byte("a"))
		sender.Reads.RecordGet("p", []byte("x"))
		setCoverage(t, move, 1, keyrange.Set{{End: []byte("m")}})
		replica.expectReads(t, "p/a/0")

		sender.Reads.RecordGet("p", []byte("b"))
		sender.Reads.RecordGet("p", []byte("y"))
		waitForRound()
		replica.expectReads(t)
		if move.IsWarm(testAddress.GetNodeID()) {
			t.Error("the replica is warm before it has every range")
		}

		// The last range does not wait for the next round.
		setCoverage(t, move, 1, keyrange.NewFull())
		replica.expectReads(t, "p/x/0", "p/y/0")
		if !move.IsWarm(testAddress.GetNodeID()) {
			t.Error("the replica is not warm after every range")
		}

		setCoverage(t, move, 2, keyrange.NewFull())
		replica.expectReads(t, "p/a/0", "p/b/0", "p/x/0", "p/y/0")
	})
}

func TestMoveWaitsForACallButNotForItsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		replica := &fakeReplica{handle: func(context.Context) error { return <-results }}
		sender := replica.newSender(1 << 20)
		sender.Reads.RecordGet("p", []byte("a"))
		move := sender.NewMove("p")
		defer move.Close()
		if setCoverage(t, move, 1, keyrange.NewFull()); move.IsWarm(testAddress.GetNodeID()) {
			t.Error("the replica is warm during the call")
		}
		results <- errors.New("connection refused")
		if synctest.Wait(); !move.IsWarm(testAddress.GetNodeID()) {
			t.Error("a failed call delays the cutover")
		}
		results <- nil
		waitForRound()
		replica.expectReads(t, "p/a/0")
	})
}

func TestAHeldMoveIsWarmedAgainAfterManyNewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		replica := &fakeReplica{handle: func(context.Context) error { return <-results }}
		sender := replica.newSender(1 << 20)
		move := sender.NewMove("p")
		defer move.Close()
		setCoverage(t, move, 1, keyrange.NewFull())
		for index := range 2 * refreshDivisor {
			sender.Reads.RecordGet("p", formatTestKey(index))
		}
		if waitForRound(); move.IsWarm(testAddress.GetNodeID()) {
			t.Error("the replica is warm during the call")
		}
		results <- nil
		sender.Reads.RecordGet("p", []byte("one more"))
		waitForRound()
		if count := len(replica.takeReads()); count != 2*refreshDivisor || !move.IsWarm(testAddress.GetNodeID()) {
			t.Errorf("the replica received %d reads; expected %d, and no further call", count, 2*refreshDivisor)
		}
	})
}

func BenchmarkRecordGet(b *testing.B) {
	for name, keyCount := range map[string]int{"hot": 100, "distinct": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			reads, key := NewRecentReads(16<<20), make([]byte, 16)
			for index := 0; b.Loop(); index = (index + 1) % keyCount {
				key[0], key[1], key[2] = byte(index), byte(index>>8), byte(index>>16)
				reads.RecordGet("bench-123456789-moving-1", key)
			}
		})
	}
}
