package node

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

func TestScanBoundsSelectExactlyTheRequestedKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generateKey := func() []byte {
		key := make([]byte, random.IntN(4))
		for index := range key {
			key[index] = []byte{0, 1, 0xfe, 0xff}[random.IntN(4)]
		}
		return key
	}
	isInRange := func(key, start, end []byte) bool {
		return bytes.Compare(start, key) <= 0 && (len(end) == 0 || bytes.Compare(key, end) < 0)
	}
	for range 100_000 {
		request := &bulkmoverpb.ScanRequest{StartKey: generateKey(), EndKey: generateKey(), Prefix: generateKey()}
		key := generateKey()
		start, end := getScanBounds(request)
		isSelected := isInRange(key, request.StartKey, request.EndKey) && bytes.HasPrefix(key, request.Prefix)
		if isInRange(key, start, end) != isSelected {
			t.Fatalf("bounds [%x, %x) of {%v} are wrong for key %x", start, end, request, key)
		}
	}
}

// openViewAfterMassDelete returns a view with the records "a" and "c", and deletedCount deleted keys with prefix "b".
func openViewAfterMassDelete(t testing.TB, deletedCount int) *partition.View {
	requireSuccess := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.NewMem()})
	t.Cleanup(engine.Close)
	store, err := engine.Open("/store")
	requireSuccess(err)
	requireSuccess(store.Create(1))
	write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Key: []byte("a")}, {Key: []byte("c")}}}
	for index := range deletedCount {
		write.Mutations = append(write.Mutations,
			&bulkmoverpb.Mutation{Key: fmt.Appendf(nil, "b%08d", index), Delete: true})
	}
	_, err = store.ApplyWrites([]partition.IndexedWrite{{Index: 2, Write: write}})
	requireSuccess(err)
	view, err := store.NewView()
	requireSuccess(err)
	t.Cleanup(view.Close)
	return view
}

// A scan notices its cancellation only in a long run of deleted keys, so a cancelled scan that succeeds
// has passed no such run.
func TestScanPassesOnlyTheDeletedKeysThatItMust(t *testing.T) {
	view := openViewAfterMassDelete(t, 10*tombstoneStepCount)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	requirePage := func(ctx context.Context, request *bulkmoverpb.ScanRequest, expectedKey string) (nextKey []byte) {
		t.Helper()
		page := &bulkmoverpb.ScanResponse{}
		_, err := visitPage(ctx, view, request, page, func() {}, newRecordAppender(page))
		if err != nil || len(page.Records) != 1 || string(page.Records[0].Key) != expectedKey {
			t.Fatalf("{%v} gave {%v} and error %v; expected only key %q", request, page, err, expectedKey)
		}
		return page.NextKey
	}
	if nextKey := requirePage(cancelled, &bulkmoverpb.ScanRequest{Prefix: []byte("a")}, "a"); len(nextKey) > 0 {
		t.Errorf("the prefix scan has next key %q; expected none", nextKey)
	}
	nextKey := requirePage(cancelled, &bulkmoverpb.ScanRequest{Limit: 1}, "a")
	if !bytes.HasPrefix(nextKey, []byte("b")) {
		t.Errorf("the full page has next key %q; expected a deleted key", nextKey)
	}
	requirePage(t.Context(), &bulkmoverpb.ScanRequest{StartKey: nextKey, Limit: 1}, "c")
	_, err := readPage(cancelled, view, &bulkmoverpb.ScanRequest{}, &bulkmoverpb.ScanResponse{}, func() {}, true)
	if status.Code(err) != codes.Canceled {
		t.Errorf("the cancelled scan of all keys gave %v; expected code Canceled", err)
	}
}

func newRecordAppender(response *bulkmoverpb.ScanResponse) func(key, value []byte) {
	return func(key, value []byte) {
		response.Records = append(response.Records, &bulkmoverpb.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}
