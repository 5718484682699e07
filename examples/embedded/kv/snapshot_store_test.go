package kv

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
)

func TestDamagedSnapshotMetadataIsRefused(t *testing.T) {
	for _, test := range []struct{ intactText, damagedText string }{
		{`"Index":113`, `"Index":513`},
		{`"Term":2`, `"Term":3`},
		{`"Suffrage":0`, `"Suffrage":1`},
		{`"ID":"1"`, `"ID":"3"`},
		{`"Servers"`, `"Serwers"`},
	} {
		node := openTestNode(t, t.TempDir())
		requireNoError(t, node.Log.SetUint64(currentTermKey, 3))
		snapshots, err := raft.NewFileSnapshotStore(node.Config.Directory, 1, io.Discard)
		requireNoError(t, err)
		_, transport := raft.NewInmemTransport("")
		group := raft.Configuration{Servers: []raft.Server{node.Config.Self.GetRaftServer()}}
		sink, err := snapshots.Create(raft.SnapshotVersionMax, 113, 2, group, 1, transport)
		requireNoError(t, err)
		requireNoError(t, sink.Close())
		path := filepath.Join(node.Config.Directory, "snapshots", sink.ID(), "meta.json")
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), test.intactText, test.damagedText, 1)), 0o600))
		requireRecoverySteps(t, node.StartRaft(StateMachine{Node: node}), replacementSteps)
	}
}
