package embedded_test

import (
	"strings"
	"testing"
	"time"

	"example.com/embedded/kv"
)

func TestFinalizedGroupServesAfterALeaderChange(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	ctx := newContext(t)
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	for {
		_, err := cluster.sendRequest(ctx, cluster.listNodes(1), "POST", "/finalize-upgrade", nil)
		if err == nil || !strings.Contains(err.Error(), "not answer") || ctx.Err() != nil {
			requireNoError(t, err)
			break
		}
		time.Sleep(retryInterval)
	}
	restart, err := cluster.KillLeader(ctx, 1)
	requireNoError(t, err)
	requireNoError(t, restart())
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("a"), Value: []byte("1")}))
	if value, _, err := cluster.Get(ctx, "users", []byte("a")); string(value) != "1" {
		t.Fatalf("the read gave %q and %v; expected the written value", value, err)
	}
}
