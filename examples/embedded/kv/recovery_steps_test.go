package kv

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/raft"
)

func requireRecoverySteps(t *testing.T, err error, steps string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), steps) {
		t.Fatalf("the error is %v, expected one with %q", err, steps)
	}
}

func TestMissingTableIsReportedWithRecoverySteps(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	node, err := OpenNode(config)
	requireNoError(t, err)
	requireNoError(t, node.Database.Update(func(update *badger.Txn) error { return update.Set([]byte("key"), nil) }))
	requireNoError(t, errors.Join(node.Log.Close(), node.Database.Close()))
	requireNoError(t, os.Remove(filepath.Join(config.Directory, "data", "000001.sst")))
	_, err = OpenNode(config)
	requireRecoverySteps(t, err, "delete the subdirectory data")
}

func TestMissingSnapshotIsReportedWithRecoverySteps(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	storeTermOfGroup(t, node, 2)
	requireNoError(t, node.Log.StoreLog(&raft.Log{Index: 5, Term: 2, Type: raft.LogNoop}))
	requireRecoverySteps(t, node.StartRaft(StateMachine{Node: node}), replacementSteps)
}
