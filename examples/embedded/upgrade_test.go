package embedded_test

import (
	"net/http"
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

// The library returns a final refusal only for a command that has not reached the log.
func TestCommandOfALaterClusterVersionIsRefusedBeforeTheLog(t *testing.T) {
	cluster, ctx := startCluster(t, "movingkv", 1, func(uint64) []string { return nil }), newContext(t)
	const command = `{"createPartition": {"partition": "users", "id": 1}, "maxTerm": 1000}`
	answer, err := cluster.sendRequest(ctx, cluster.listNodes(1), "POST", "/commands", []byte(command))
	if answer.status != http.StatusBadRequest || !strings.Contains(string(answer.body), "is not active yet") {
		t.Fatalf("the command gave %v; expected status 400 and the refusal of cluster version 4", err)
	}
}
