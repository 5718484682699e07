package embedded_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/digest"

	"example.com/embedded/kv"
)

// writeRawRecords writes to the database of a killed node, and flushes it.
func writeRawRecords(t *testing.T, node *testNode, records ...kv.Record) {
	defer blockForks()()
	database, err := kv.OpenDatabase(filepath.Join(node.getDirectory(), "data"))
	requireNoError(t, err)
	for _, record := range records {
		requireNoError(t, database.Update(func(update *badger.Txn) error { return kv.WriteRecord(update, nil, record) }))
	}
	requireNoError(t, database.Close())
}

func hasRawRecord(t *testing.T, node *testNode, key string) bool {
	defer blockForks()()
	database, err := kv.OpenDatabase(filepath.Join(node.getDirectory(), "data"))
	requireNoError(t, err)
	transaction := database.NewTransaction(false)
	record, err := kv.ReadRecord(transaction, nil, []byte(key))
	transaction.Discard()
	requireNoError(t, errors.Join(err, database.Close()))
	return !record.IsDeleted
}

func TestPartitionWithReappearedKeysIsRepairedAndMovedOnceAccepted(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 2, func(group uint64) []string {
		return []string{fmt.Sprint("-group=", group)}
	})}
	ctx, sources := newContext(t), cluster.listNodes(1)
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	// Each node's store gets a record that its digest does not cover, and the surplus that an upgrade stores for it.
	surplus, storePrefix := &clusterpb.Summary{}, string(binary.BigEndian.AppendUint64(nil, 1))
	digest.HashRecord([]byte("reappeared"), nil).AddTo(surplus)
	encoded, err := proto.Marshal(surplus)
	requireNoError(t, err)
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("live")}))
	for _, node := range sources {
		cluster.killNodeAfterApply(node, storePrefix+"rlive")
		writeRawRecords(t, node, kv.Record{Key: []byte(storePrefix + "rreappeared")},
			kv.Record{Key: []byte(storePrefix + "x"), Value: encoded})
		requireNoError(t, cluster.startNode(node))
	}

	ctx = newContext(t)
	for range 2 { // A repeated request changes nothing.
		_, err = cluster.sendRequest(ctx, sources, http.MethodPost, "/partitions/users/accept-records", nil)
		requireNoError(t, err)
	}
	cluster.killNode(sources[0])
	requireNoError(t, os.RemoveAll(filepath.Join(sources[0].getDirectory(), "data")))
	requireNoError(t, cluster.startNode(sources[0]))
	// Its replay of the log gives it a store without the surplus.
	cluster.waitForLogText(sources[0], "repair finished")
	requireNoError(t, cluster.StartMove(ctx, "users", 2, nil))
	for state := messagepb.MoveState(0); state != messagepb.MoveState_MOVE_STATE_COMPLETED; time.Sleep(retryInterval) {
		progress, err := cluster.GetProgress(ctx)
		if state = progress.GetState(); err != nil || state == messagepb.MoveState_MOVE_STATE_ABORTED {
			t.Fatalf("the move has the progress {%v} and the error %v", progress, err)
		}
	}
	keys := ""
	requireNoError(t, cluster.Scan(ctx, "users", func(key, _ []byte) { keys += " " + string(key) }))
	if keys != " live reappeared" {
		t.Errorf("the moved partition has the keys%s", keys)
	}
}
