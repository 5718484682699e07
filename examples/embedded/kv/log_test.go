package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/raft"
)

// openTestNode opens the only member of a group. Port 65535 wraps around, so that Raft listens on any free port.
func openTestNode(t *testing.T, directory string) *Node {
	// The address names the marker, which concurrent runs must not share.
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(rand.IntN(256))})
	self := Member{ID: 1, Address: netip.AddrPortFrom(address, 65535)}
	node, err := OpenNode(Config{
		Self: self, Members: []Member{self}, Directory: directory, SnapshotEntries: 100, ElectionTimeout: time.Hour,
		MarkerDirectory: t.TempDir(),
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		if node.Raft != nil {
			requireNoError(t, node.Raft.Shutdown().Error())
		}
		requireNoError(t, node.Log.Close())
		requireNoError(t, node.Database.Close())
		requireNoError(t, os.RemoveAll(self.GetMarkerPath()))
	})
	return node
}

// storeTermOfGroup gives node the term and the identity of a member whose group has run.
func storeTermOfGroup(t *testing.T, node *Node, term uint64) {
	requireNoError(t, node.Log.SetUint64(currentTermKey, term))
	requireNoError(t, node.Log.writeGroupIdentity(7))
}

func TestSnapshotDiscardsOnlyTheEntriesThatItDoesNotConfirm(t *testing.T) {
	// The log has the entries 1 to 6, all of term 2.
	for _, test := range []struct {
		snapshotIndex, snapshotTerm uint64
		expectedIndexes             string
	}{{4, 2, "123456"}, {4, 3, "56"}, {9, 3, ""}} {
		node := openTestNode(t, t.TempDir())
		storeTermOfGroup(t, node, 3)
		for index := range uint64(6) {
			requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index + 1, Term: 2, Type: raft.LogNoop}))
		}
		snapshots, err := raft.NewFileSnapshotStore(node.Config.Directory, 1, t.Output())
		requireNoError(t, err)
		_, transport := raft.NewInmemTransport("")
		group := raft.Configuration{Servers: []raft.Server{node.Config.Self.GetRaftServer()}}
		sink, err := snapshots.Create(raft.SnapshotVersionMax, test.snapshotIndex, test.snapshotTerm, group, 1, transport)
		requireNoError(t, err)
		requireNoError(t, sink.Close())

		requireNoError(t, node.StartRaft(StateMachine{Node: node}))
		indexes := ""
		for index := range uint64(10) {
			if node.Log.GetLog(index, &raft.Log{}) == nil {
				indexes += fmt.Sprint(index)
			}
		}
		if indexes != test.expectedIndexes {
			t.Errorf("with %+v, the log keeps the indexes %q", test, indexes)
		}
	}
}

func TestNodeWithRecordsAndNoLogRefusesToStart(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	requireNoError(t, node.Database.Update(func(update *badger.Txn) error { return update.Set([]byte("key"), nil) }))
	if err := node.StartRaft(StateMachine{Node: node}); err == nil || !strings.Contains(err.Error(), "lost its log") {
		t.Errorf("StartRaft returned %v, expected a refusal", err)
	}
}

func TestDamagedLogEntryEndsTheProcess(t *testing.T) {
	const directoryVariable = "KV_TEST_DIRECTORY"
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		if output, err := child.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("entry 1 is damaged")) {
			t.Errorf("the child process ended with %v:\n%s", err, output)
		}
		return
	}
	node, data := openTestNode(t, directory), []byte("the content of an entry")
	requireNoError(t, node.Log.StoreLog(&raft.Log{Index: 1, Term: 2, Data: data}))
	path := filepath.Join(directory, "log")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, data, bytes.ToUpper(data)), 0o600))
	requireNoError(t, node.Log.GetLog(1, &raft.Log{}))
}

func TestLogThatHasLostItsEndIsRefused(t *testing.T) {
	for _, fault := range []string{"none", "meta page", "earlier content"} {
		config := Config{Directory: t.TempDir()}
		path := filepath.Join(config.Directory, "log")
		node, err := OpenNode(config)
		requireNoError(t, err)
		requireNoError(t, node.Log.StoreLogs([]*raft.Log{{Index: 1}, {Index: 2}}))
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: 3}))
		if fault != "earlier content" {
			requireNoError(t, node.Log.DeleteRange(2, 3))
		}
		requireNoError(t, node.Log.Close())
		requireNoError(t, node.Database.Close())
		if fault == "meta page" {
			content[64] ^= 1
		}
		if fault != "none" {
			requireNoError(t, os.WriteFile(path, content, 0o600))
		}
		if node, err = OpenNode(config); (err == nil) != (fault == "none") {
			t.Errorf("with the fault %q, OpenNode returned %v", fault, err)
		}
		if err == nil {
			requireNoError(t, node.Log.Close())
			requireNoError(t, node.Database.Close())
		}
	}
}
