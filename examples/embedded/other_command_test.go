package embedded_test

import (
	"testing"

	"example.com/embedded/kv"
)

func TestEachCommandRefusesTheOthersDirectory(t *testing.T) {
	t.Parallel()
	for command, otherCommand := range map[string]string{"plainkv": "movingkv", "movingkv": "plainkv"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := &movingCluster{testCluster: startCluster(t, command, 1, func(uint64) []string { return nil })}
			ctx := newContext(t)
			if command == "movingkv" {
				requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
			}
			body := kv.AppendRecord(nil, kv.Record{Key: []byte("alice")})
			answer, err := cluster.sendRequest(ctx, cluster.nodes, "POST", "/partitions/users/records", body)
			requireNoError(t, err)
			cluster.killNode(answer.node)
			cluster.binaryPath = buildCommand(t, otherCommand)
			cluster.requireExitWithText(answer.node, "the records of "+command)
		})
	}
}
