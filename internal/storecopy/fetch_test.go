package storecopy

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storemachine"
	"github.com/porchester-graph/bulkmover/internal/transport"
)

// singlePeerGroup has one other member.
type singlePeerGroup struct {
	isolatedGroup
	address string
}

func (g singlePeerGroup) GetPeers() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Nodes: []*bulkmoverpb.NodeAddress{{Id: 2, Address: g.address}}}
}

func TestMissingFileIsFetchedFasterThanItsCatchUp(t *testing.T) {
	set, closeSet := openSet(t, vfs.Default, t.TempDir())
	defer closeSet()
	changes, content := exportStagedChanges(t, set.config.Engine)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := transport.NewServer(transport.Config{Address: clusterpb.NewPeerAddress(0, 2, listener.Addr().String())})
	defer server.Stop()
	var requestedRate atomic.Uint64
	transport.RegisterFileSource(server, func(_ context.Context, request *clusterpb.ReadFileRequest, send func([]byte) error) error {
		requestedRate.Store(request.MinBytesPerSecond)
		return send(content)
	})
	go func() { _ = server.Serve(listener) }()
	set.group, set.config.Pool = singlePeerGroup{address: listener.Addr().String()}, transport.NewPool(transport.Config{})
	defer set.config.Pool.Close()

	ingest := &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Changes: changes}, MinBytesPerSecond: 15e6}
	set.Enqueue(testStoreID, storemachine.Entry{Index: 1, Command: &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}}}})
	set.Enqueue(testStoreID, storemachine.Entry{Index: 2, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	waitUntil(t, "the batch is applied", func() bool { return set.Get(testStoreID).hasApplied(2) })
	if rate := requestedRate.Load(); rate != 30e6 {
		t.Errorf("the fetch requested at least %d bytes/s, expected twice the batch's %d", rate, ingest.MinBytesPerSecond)
	}
}
