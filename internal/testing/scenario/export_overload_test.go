package scenario

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
)

// overloadedWriteProxy refuses GetWritePosition for overloadDuration, from the first such call after a scan.
type overloadedWriteProxy struct {
	*batchHoldingProxy
	overloadDuration time.Duration
	hasScanned       atomic.Bool
	firstRefusedAt   atomic.Pointer[time.Time]
}

func (p *overloadedWriteProxy) Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	p.hasScanned.Store(true)
	return p.upstream.Scan(ctx, request)
}

func (p *overloadedWriteProxy) GetWritePosition(
	ctx context.Context, request *bulkmoverpb.GetWritePositionRequest,
) (*bulkmoverpb.GetWritePositionResponse, error) {
	if p.hasScanned.Load() {
		if p.firstRefusedAt.CompareAndSwap(nil, new(time.Now())); time.Since(*p.firstRefusedAt.Load()) < p.overloadDuration {
			return nil, fairshare.ErrOverShare
		}
	}
	return p.batchHoldingProxy.GetWritePosition(ctx, request)
}

func TestWriteOverloadDoesNotFailAFinishedExport(t *testing.T) {
	const retryTimeout = 3 * time.Second
	c := startCluster(t)
	c.newRecordSet("users", sourceGroup).putRecord("k", "exported")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireNoError(err)
	proxy := &overloadedWriteProxy{
		batchHoldingProxy: &batchHoldingProxy{upstream: c.client, address: listener.Addr().String()}, overloadDuration: retryTimeout + time.Second,
	}
	server := grpc.NewServer()
	bulkmoverpb.RegisterKVServer(server, proxy)
	bulkmoverpb.RegisterDirectoryServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	output, err := exec.CommandContext(c.newContext(), binaryPath,
		"export", "users", "--no-snapshot", "--retry-timeout", retryTimeout.String(), "--endpoints", proxy.address).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "exported") || proxy.firstRefusedAt.Load() == nil {
		t.Fatalf("the export printed %q and returned %v; the first refusal was at %v", output, err, proxy.firstRefusedAt.Load())
	}
}
