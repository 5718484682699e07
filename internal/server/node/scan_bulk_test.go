package node

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

func TestBulkPagesEqualOrdinaryOnes(t *testing.T) {
	t.Parallel()
	requireSuccess := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.NewMem()})
	t.Cleanup(engine.Close)
	store, err := engine.Open("/store")
	requireSuccess(err)
	requireSuccess(store.Create(1))
	// Each layer replaces or deletes some keys of the earlier ones. The last stays in the memtable.
	for layer, stride := range []int{1, 3, 7} {
		write := &clusterpb.Write{}
		for index := 0; index < 30_000; index += stride {
			mutation := &bulkmoverpb.Mutation{Key: fmt.Appendf(nil, "%05d", index), Delete: index%5 == layer}
			if !mutation.Delete {
				mutation.Value = bytes.Repeat([]byte{byte(layer)}, index%300)
			}
			write.Mutations = append(write.Mutations, mutation)
		}
		requireSuccess(store.Flush())
		_, err = store.ApplyWrites([]partition.IndexedWrite{{Index: uint64(2 + layer), Write: write}})
		requireSuccess(err)
	}
	view, err := store.NewView()
	requireSuccess(err)
	defer view.Close()
	for _, request := range []*bulkmoverpb.ScanRequest{{}, {Prefix: []byte("1")}, {StartKey: []byte("29000")}, {EndKey: []byte("00003")}} {
		for hasMore := true; hasMore; {
			expected, bulk, actual := &bulkmoverpb.ScanResponse{}, &bulkmoverpb.ScanResponse{}, &bulkmoverpb.ScanResponse{}
			_, err := visitPage(t.Context(), view, request, expected, func() {}, newRecordAppender(expected))
			requireSuccess(err)
			_, err = readPage(t.Context(), view, request, bulk, func() {}, request.Limit == 0)
			requireSuccess(err)
			encoded, err := proto.Marshal(bulk)
			requireSuccess(err)
			if requireSuccess(proto.Unmarshal(encoded, actual)); len(expected.Records) == 0 || !proto.Equal(actual, expected) {
				t.Fatalf("{%v} gave %d records and next key %q; expected %d and %q",
					request, len(actual.Records), actual.NextKey, len(expected.Records), expected.NextKey)
			}
			request.StartKey, hasMore = expected.NextKey, len(expected.NextKey) > 0
		}
	}
}
