package scenario

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// batchHoldingProxy routes a client to itself, forwards its other calls, and never answers a batch that it holds.
type batchHoldingProxy struct {
	bulkmoverpb.UnimplementedKVServer
	bulkmoverpb.UnimplementedDirectoryServer
	upstream    *client.Client
	address     string
	heldBatches chan *bulkmoverpb.BatchRequest
	// remainingForwardCount is the number of batches to forward before one is held.
	remainingForwardCount atomic.Int64
	// forwardDelay is the time.Duration for which each forwarded batch waits.
	forwardDelay atomic.Int64
}

func (c *testCluster) startBatchHoldingProxy() *batchHoldingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireNoError(err)
	proxy := &batchHoldingProxy{
		upstream: c.client, address: listener.Addr().String(), heldBatches: make(chan *bulkmoverpb.BatchRequest, 1),
	}
	server := grpc.NewServer()
	bulkmoverpb.RegisterKVServer(server, proxy)
	bulkmoverpb.RegisterDirectoryServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return proxy
}

func (p *batchHoldingProxy) Lookup(
	ctx context.Context, request *bulkmoverpb.LookupRequest,
) (*bulkmoverpb.Route, error) {
	route, err := bulkmoverpb.NewDirectoryClient(p.upstream).Lookup(ctx, request)
	if err == nil {
		route.Addresses, route.LeaderAddress = []string{p.address}, p.address
	}
	return route, err
}

func (p *batchHoldingProxy) AdvanceFence(
	ctx context.Context, request *bulkmoverpb.AdvanceFenceRequest,
) (*bulkmoverpb.AdvanceFenceResponse, error) {
	return bulkmoverpb.NewKVClient(p.upstream).AdvanceFence(ctx, request)
}

func (p *batchHoldingProxy) GetWritePosition(
	ctx context.Context, request *bulkmoverpb.GetWritePositionRequest,
) (*bulkmoverpb.GetWritePositionResponse, error) {
	return bulkmoverpb.NewKVClient(p.upstream).GetWritePosition(ctx, request)
}

func (p *batchHoldingProxy) Batch(
	ctx context.Context, request *bulkmoverpb.BatchRequest,
) (*bulkmoverpb.WriteResponse, error) {
	if p.remainingForwardCount.Add(-1) >= 0 {
		time.Sleep(time.Duration(p.forwardDelay.Load()))
		return bulkmoverpb.NewKVClient(p.upstream).Batch(ctx, request)
	}
	p.heldBatches <- request
	<-ctx.Done()
	return nil, ctx.Err()
}

// killImport kills an import of input, and returns the batch that it had sent and that no node has received.
func (c *testCluster) killImport(name, input string) *bulkmoverpb.BatchRequest {
	c.t.Helper()
	proxy, ctx := c.startBatchHoldingProxy(), c.newContext()
	command := exec.CommandContext(ctx, binaryPath, "import", name, "-", "--endpoints", proxy.address)
	command.Stdin, command.Stderr = strings.NewReader(input), c.t.Output()
	c.requireNoError(command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	select {
	case batch := <-proxy.heldBatches:
		return batch
	case <-ctx.Done():
		c.t.Fatal("the import sent no batch")
		return nil
	}
}

func TestDelayedBatchOfKilledImportNeverApplies(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("users", sourceGroup)
	const firstLine, lastLine = `{"key": "k", "value": "first"}` + "\n", `{"key": "k", "value": "last"}` + "\n"
	delayedBatch := c.killImport("users", firstLine)

	inputFile := filepath.Join(t.TempDir(), "input.jsonl")
	c.requireNoError(os.WriteFile(inputFile, []byte(firstLine+lastLine), 0o600))
	c.runCommand("import users %s", inputFile)
	records.values["k"] = "last"

	deliverBatch := func(group uint64) {
		t.Helper()
		_, err := bulkmoverpb.NewKVClient(c.client).Batch(c.newContext(), delayedBatch)
		if !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("the delayed batch gave %v; expected a final refusal", err)
		}
		records.checkRecords(group)
	}
	deliverBatch(sourceGroup)
	for _, group := range []uint64{destinationGroup, sourceGroup} {
		c.runMove("users", group)
		deliverBatch(group)
	}
}

func TestFencedWritersContinueBesideEachOtherAndThroughMove(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("users", sourceGroup)
	putRecord := func(writer *client.FencedWriter, key string) {
		t.Helper()
		c.requireNoError(writer.Batch(c.newContext(), []*bulkmoverpb.Mutation{{Key: []byte(key), Value: []byte(key)}}))
		records.values[key] = key
	}
	first, err := c.client.NewFencedWriter(c.newContext(), "users")
	c.requireNoError(err)
	second, err := c.client.NewFencedWriter(c.newContext(), "users")
	c.requireNoError(err)
	putRecord(first, "a")
	putRecord(second, "b")
	c.runMove("users", destinationGroup)
	putRecord(first, "c")
	putRecord(second, "d")
	records.checkRecords(destinationGroup)
}
