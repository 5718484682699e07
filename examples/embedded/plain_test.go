package embedded_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"example.com/embedded/kv"
)

func TestPlainStoreKeepsWritesThroughLeaderKills(t *testing.T) {
	cluster := startCluster(t, "plainkv", 1, func(uint64) []string { return []string{"-snapshot-entries=16"} })
	ctx, writeCount := newContext(t), 0
	// After the first restart, a majority needs the member that has missed writes.
	for range 3 {
		restart, err := cluster.KillLeader(ctx, 1)
		requireNoError(t, err)
		for range 100 {
			record := kv.Record{Key: fmt.Appendf(nil, "%04d", writeCount), Value: fmt.Append(nil, writeCount)}
			requireNoError(t, cluster.writeRecords(ctx, "users", record))
			writeCount++
		}
		requireNoError(t, restart())
	}
	recordCount := 0
	requireNoError(t, cluster.Scan(ctx, "users", func(key, value []byte) {
		if string(key) != fmt.Sprintf("%04d", recordCount) || string(value) != fmt.Sprint(recordCount) {
			t.Errorf("record %d is %q=%q", recordCount, key, value)
		}
		recordCount++
	}))
	if recordCount != writeCount {
		t.Errorf("the partition has %d records, expected %d", recordCount, writeCount)
	}
}

func TestMovesAreASeparateAddition(t *testing.T) {
	dependencies, err := exec.Command("go", "list", "-deps", "./cmd/plainkv").Output()
	requireNoError(t, err)
	for path := range strings.FieldsSeq(string(dependencies)) {
		// Package origin only recognizes copied files, which a store without moves needs too.
		if strings.Contains(path, "bulkmover") && path != "github.com/porchester-graph/bulkmover/move/origin" {
			t.Errorf("the plain store depends on %s", path)
		}
	}
}
