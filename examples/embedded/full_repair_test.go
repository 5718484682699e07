package embedded_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"example.com/embedded/kv"
)

// killNodeAfterApply kills node once its database has key.
func (c *testCluster) killNodeAfterApply(node *testNode, key string) {
	ctx := newContext(c.t)
	for c.killNode(node); !hasRawRecord(c.t, node, key); c.killNode(node) {
		requireNoError(c.t, errors.Join(ctx.Err(), c.startNode(node)))
		time.Sleep(5 * time.Second)
	}
}

func TestTwoWrongStoresAreRepairedFromTheThird(t *testing.T) {
	t.Parallel()
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	ctx, storePrefix := newContext(t), string(binary.BigEndian.AppendUint64(nil, 1))
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("live")}))
	wrongNodes := cluster.nodes[:2]
	cluster.killNodeAfterApply(wrongNodes[0], storePrefix+"rlive")
	requireNoError(t, cluster.startNode(wrongNodes[0]))
	cluster.killNodeAfterApply(wrongNodes[1], storePrefix+"rlive")
	cluster.killNode(wrongNodes[0])
	for _, node := range wrongNodes {
		writeRawRecords(t, node, kv.Record{Key: []byte(storePrefix + "rreappeared")})
		requireNoError(t, cluster.startNode(node))
	}
	for _, node := range wrongNodes {
		cluster.waitForLogText(node, "repair finished")
	}
	cluster.killNode(cluster.nodes[2])
	keys := ""
	requireNoError(t, cluster.Scan(newContext(t), "users", func(key, _ []byte) { keys += " " + string(key) }))
	if keys != " live" {
		t.Errorf("the repaired partition has the keys%s", keys)
	}
}
