package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

const (
	testClusterID       = "test"
	testStoreID         = 7
	testDescriptorCount = 32
	testMemoryBytes     = 128 << 20
	testTimeout         = time.Minute
)

// testNode is a Service that listens on a loopback port.
type testNode struct {
	*Service
	t          testing.TB
	address    clusterpb.PeerAddress
	dialCount  atomic.Int64
	stopServer func()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected within %v: %s", testTimeout, description)
		}
	}
}

// startNode checks at the end of the test that the node has released all memory and descriptors.
func startNode(t testing.TB, nodeID uint64, credentials *security.Credentials) *testNode {
	area, err := staging.Open(filesystem.System, t.TempDir())
	requireNoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	n := &testNode{t: t, address: clusterpb.NewPeerAddress(1, nodeID, listener.Addr().String())}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		n.dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	n.Service = NewService(Config{
		ClusterID: testClusterID, Address: n.address,
		Network: transport.Config{
			ClusterID: testClusterID, Address: n.address, Credentials: credentials, Dial: sharedport.AddBulkMarker(dial),
		},
		Staging: area, MemoryBytes: testMemoryBytes, Descriptors: semaphore.NewWeighted(testDescriptorCount),
		Budget: pacing.NewBudget(pacing.Config{FixedBytesPerSecond: 100e9, Logger: slog.New(slog.DiscardHandler)}),
	})
	initialBytes := n.chunkBudget.availableBytes
	n.startServer(listener)
	t.Cleanup(func() {
		n.stopServer()
		n.Close()
		if !n.config.Descriptors.TryAcquire(testDescriptorCount) || n.chunkBudget.availableBytes != initialBytes ||
			len(n.rateLimits.stores) > 0 {
			t.Errorf("node %d still holds descriptors, rate limits or %d bytes",
				nodeID, initialBytes-n.chunkBudget.availableBytes)
		}
	})
	return n
}

func (n *testNode) startServer(listener net.Listener) {
	_, _, bulkListener := sharedport.SplitListener(listener)
	var server sync.WaitGroup
	server.Go(func() { n.Serve(bulkListener) })
	n.stopServer = func() {
		_ = bulkListener.Close()
		server.Wait()
	}
}

type testFile struct {
	*clusterpb.File
	content []byte
}

func newTestFile(seed byte, sizeBytes int) testFile {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	checksum := xxh3.Hash128(content)
	return testFile{
		&clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(sizeBytes)}, content,
	}
}

// holdFile puts file into the node's staging area, from where the node serves it.
func (n *testNode) holdFile(file testFile) {
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(file.content)), nil }
	requireNoError(n.t, n.config.Staging.Stage(n.t.Context(), testStoreID, file.File, open, pacing.Unlimited{}))
}

func (n *testNode) newRequest(file testFile) *clusterpb.StageFileRequest {
	return &clusterpb.StageFileRequest{
		StoreId: testStoreID, File: file.File, LogicalBytes: file.Size, Holder: n.address.Encode(),
	}
}

func (n *testNode) stageFile(request *clusterpb.StageFileRequest) error {
	return n.StageFile(n.t.Context(), request, new(atomic.Uint64))
}

func (n *testNode) requireStaged(file testFile) {
	n.t.Helper()
	reader, err := n.config.Staging.OpenFile(testStoreID, file.File)
	requireNoError(n.t, err)
	defer reader.Close()
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, file.content) {
		n.t.Fatalf("%v staged %d bytes with error %v; expected the %d of the file",
			n.address, len(content), err, file.Size)
	}
}

func issueCredentials(t testing.TB, authorityDirectory string, role security.Role) *security.Credentials {
	authority, err := security.OpenAuthority(authorityDirectory, testClusterID)
	requireNoError(t, err)
	directory, request := t.TempDir(), security.Request{Role: role, Name: "tester", Lifetime: time.Hour}
	if role == security.RoleNode {
		request.Hosts = []string{"127.0.0.1"}
	}
	requireNoError(t, authority.Issue(directory, request))
	credentials, err := security.Load(directory)
	requireNoError(t, err)
	return credentials
}

func TestFilesOfAnySizeShareOneConnection(t *testing.T) {
	for name, credentials := range map[string]*security.Credentials{
		"plaintext": nil, "TLS": issueCredentials(t, t.TempDir(), security.RoleNode),
	} {
		t.Run(name, func(t *testing.T) {
			holder, receiver := startNode(t, 1, credentials), startNode(t, 2, credentials)
			var totalBytes uint64
			for index, sizeBytes := range []int{1, maxBlockBytes - 1, maxBlockBytes, maxBlockBytes + 1, 5<<20 + 3} {
				file := newTestFile(byte(index), sizeBytes)
				holder.holdFile(file)
				var arrivedBytes atomic.Uint64
				requireNoError(t, receiver.StageFile(t.Context(), holder.newRequest(file), &arrivedBytes))
				if receiver.requireStaged(file); arrivedBytes.Load() != file.Size {
					t.Errorf("the progress is %d bytes; expected %d", arrivedBytes.Load(), file.Size)
				}
				totalBytes += file.Size
			}
			if count, received := receiver.dialCount.Load(), receiver.GetCounters().ReceivedMoveBytes; count != 1 ||
				received != totalBytes {
				t.Errorf("%d connections carried %d bytes; expected 1 and %d", count, received, totalBytes)
			}
		})
	}
}

func TestSenderRefusesARequestThatIsNotMeantForIt(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	file := newTestFile(1, 1<<20)
	holder.holdFile(file)
	requireRefusal := func(request *clusterpb.StageFileRequest, expected string) {
		t.Helper()
		if err := receiver.stageFile(request); err == nil || !strings.Contains(err.Error(), expected) ||
			holder.GetCounters().SentBytes > 0 {
			t.Errorf("error %v after %d bytes; expected a refusal with %q",
				err, holder.GetCounters().SentBytes, expected)
		}
	}
	requireRefusal(holder.newRequest(newTestFile(2, 1<<20)), "does not hold file")
	request := holder.newRequest(file)
	request.Holder.NodeId = 3
	requireRefusal(request, "the call is for node 3 of group 1")
	request.Holder.NodeId, request.Holder.Group = 1, 2
	requireRefusal(request, "the call is for node 1 of group 2")
	receiver.config.ClusterID = "other"
	requireRefusal(holder.newRequest(file), `in cluster "other"`)
}

func TestSenderServesOnlyTheNodeRoleOfItsAuthority(t *testing.T) {
	authorityDirectory := t.TempDir()
	holder, file := startNode(t, 1, issueCredentials(t, authorityDirectory, security.RoleNode)), newTestFile(1, 1000)
	holder.holdFile(file)
	callers := map[string]*security.Credentials{
		"plaintext": nil, "another authority": issueCredentials(t, t.TempDir(), security.RoleNode),
	}
	for _, role := range security.Roles {
		callers[string(role)] = issueCredentials(t, authorityDirectory, role)
	}
	for name, credentials := range callers {
		if err := startNode(t, 2,
			credentials).stageFile(holder.newRequest(file)); (err == nil) != (name == string(security.RoleNode)) {
			t.Errorf("%s: the download ended with error %v", name, err)
		}
	}
}

func TestDownloadReplacesAConnectionThatTheSenderHasClosed(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	for seed := range byte(2) {
		file := newTestFile(seed, 1<<20)
		holder.holdFile(file)
		requireNoError(t, receiver.stageFile(holder.newRequest(file)))
		holder.stopServer()
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", holder.address.GetHostPort())
		requireNoError(t, err)
		holder.startServer(listener)
	}
}

func TestDownloadsWaitForDescriptors(t *testing.T) {
	receiver := startNode(t, 1, nil)
	var downloads errgroup.Group
	for nodeID := range uint64(4) {
		holder := startNode(t, 2+nodeID, nil)
		for seed := range byte(8) {
			file := newTestFile(8*byte(nodeID)+seed, 1<<20)
			holder.holdFile(file)
			downloads.Go(func() error { return receiver.stageFile(holder.newRequest(file)) })
		}
	}
	requireNoError(t, downloads.Wait())
}

// forwardingTest has a file on its way from holder through forwarder to receiver. The forwarder's rate is so low
// that it does not finish unless the test lifts its limit.
type forwardingTest struct {
	holder, forwarder, receiver     *testNode
	file                            testFile
	cancelForwarder                 context.CancelFunc
	forwarderResult, receiverResult chan error
}

func startForwarding(t *testing.T) *forwardingTest {
	f := &forwardingTest{
		holder: startNode(t, 1, nil), forwarder: startNode(t, 2, nil), receiver: startNode(t, 3, nil),
		file:            newTestFile(1, 16<<20),
		forwarderResult: make(chan error, 1), receiverResult: make(chan error, 1),
	}
	f.holder.holdFile(f.file)
	first, second := f.holder.newRequest(f.file), f.holder.newRequest(f.file)
	first.IsForwarded, first.MaxBytesPerSecond, second.Forwarder = true, 512<<10, f.forwarder.address.Encode()
	first.ForwardedReceiverCount = 1
	var ctx context.Context
	ctx, f.cancelForwarder = context.WithCancel(t.Context())
	go func() { f.forwarderResult <- f.forwarder.StageFile(ctx, first, new(atomic.Uint64)) }()
	waitUntil(t, "the forwarder's download has begun", func() bool {
		return f.forwarder.GetCounters().ReceivedMoveBytes > 0
	})
	go func() { f.receiverResult <- f.receiver.stageFile(second) }()
	waitUntil(t, "the forwarder sends before it has the file", func() bool {
		return f.receiver.GetCounters().ReceivedMoveBytes > 0
	})
	return f
}

// requireOneCopyReceived waits for the receiver, which must not have downloaded any byte twice.
func (f *forwardingTest) requireOneCopyReceived(t *testing.T) {
	t.Helper()
	requireNoError(t, <-f.receiverResult)
	if f.receiver.requireStaged(f.file); f.receiver.GetCounters().ReceivedMoveBytes != f.file.Size {
		t.Errorf("the receiver downloaded %d bytes of a file of %d",
			f.receiver.GetCounters().ReceivedMoveBytes, f.file.Size)
	}
}

func TestForwarderSendsAFileWhileItArrives(t *testing.T) {
	f := startForwarding(t)
	f.forwarder.LimitStagingRate(&clusterpb.LimitStagingRateRequest{StoreId: testStoreID})
	requireNoError(t, <-f.forwarderResult)
	f.forwarder.requireStaged(f.file)
	if f.requireOneCopyReceived(t); f.holder.GetCounters().SentBytes > f.file.Size {
		t.Errorf("the holder sent %d bytes; expected one copy of %d", f.holder.GetCounters().SentBytes, f.file.Size)
	}
}

func TestReceiverContinuesFromTheHolderWhenItsForwarderFails(t *testing.T) {
	f := startForwarding(t)
	f.cancelForwarder()
	if err := <-f.forwarderResult; !errors.Is(err, context.Canceled) {
		t.Errorf("the forwarder's download ended with %v; expected its cancellation", err)
	}
	f.requireOneCopyReceived(t)
}

func TestReceiverBypassesASlowForwarder(t *testing.T) {
	f := startForwarding(t)
	f.requireOneCopyReceived(t)
	f.cancelForwarder()
	if err := <-f.forwarderResult; err == nil {
		t.Error("the receiver waited until its forwarder had finished")
	}
}

func TestReceiverUsesTheHolderIfItsForwarderLacksTheFile(t *testing.T) {
	holder, forwarder, receiver, file :=
		startNode(t, 1, nil), startNode(t, 2, nil), startNode(t, 3, nil), newTestFile(1, 1<<20)
	holder.holdFile(file)
	request := holder.newRequest(file)
	request.Forwarder = forwarder.address.Encode()
	requireNoError(t, receiver.stageFile(request))
	receiver.requireStaged(file)
}

func TestReceiverRejectsWhatAForwarderHasChanged(t *testing.T) {
	holder, forwarder, receiver, file :=
		startNode(t, 1, nil), startNode(t, 2, nil), startNode(t, 3, nil), newTestFile(1, 1000)
	offered, damaged := forwarder.forwarding.offerFile(file.File, 0), newBlock(len(file.content))
	defer offered.release()
	copy(damaged.data, file.content)
	damaged.data[500]++
	offered.appendBlock(damaged)
	request := holder.newRequest(file)
	request.Forwarder = forwarder.address.Encode()
	if err := receiver.stageFile(request); !errors.Is(err, staging.ErrDamaged) ||
		receiver.config.Staging.Has(testStoreID, file.File) {
		t.Errorf("the download ended with %v; expected staging.ErrDamaged and no file", err)
	}
}

func TestRateLimitCountsLogicalBytesOfAllFilesButNotACutover(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	const maxRate, fileBytes = 4e6, 100_000
	startedAt := time.Now()
	var downloads errgroup.Group
	for seed := range byte(4) {
		file := newTestFile(seed, fileBytes)
		holder.holdFile(file)
		request := holder.newRequest(file)
		request.MaxBytesPerSecond, request.LogicalBytes = maxRate, 10*fileBytes
		downloads.Go(func() error { return receiver.stageFile(request) })
	}
	if requireNoError(t, downloads.Wait()); time.Since(startedAt) < 900*time.Millisecond {
		t.Errorf("4 MB arrived in %v at a limit of 4 MB/s", time.Since(startedAt))
	}
	final := newTestFile(9, 1<<20)
	holder.holdFile(final)
	request := holder.newRequest(final)
	request.MaxBytesPerSecond, request.Priority = 1, clusterpb.Priority_PRIORITY_CUTOVER
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireNoError(t, receiver.StageFile(ctx, request, new(atomic.Uint64)))
}

// scriptedConnection delivers input to the server, and counts what the server writes.
type scriptedConnection struct {
	net.Conn
	input        io.Reader
	writtenBytes int
}

func (c *scriptedConnection) Read(data []byte) (int, error) { return c.input.Read(data) }

func (c *scriptedConnection) Write(data []byte) (int, error) {
	c.writtenBytes += len(data)
	return len(data), nil
}

func FuzzServeRequest(f *testing.F) {
	holder, file := startNode(f, 1, nil), newTestFile(1, 1000)
	holder.holdFile(file)
	target := clusterpb.NewTarget(testClusterID, holder.address)
	receiving, sending := net.Pipe()
	go func() {
		defer sending.Close()
		_ = newStream(sending).writeMessage(&clusterpb.ReadFileRequest{
			ProtocolVersion: target.ProtocolVersion, ClusterId: []byte(testClusterID), Group: 1, NodeId: 1,
			StoreId: testStoreID, File: file.File,
		})
	}()
	request, err := io.ReadAll(receiving)
	requireNoError(f, err)
	for _, sizes := range [][]int{{1000}, {1, 999}, {0}, {1001}, {maxBlockBytes + 1}} {
		input := bytes.Clone(request)
		for _, sizeBytes := range sizes {
			input = append(input, encodeGrant(sizeBytes, noDelay)...)
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		connection, sentBefore := &scriptedConnection{input: bytes.NewReader(input)}, holder.GetCounters().SentBytes
		_ = holder.serveRequest(t.Context(), newStream(connection), func() {})
		if sent := holder.GetCounters().SentBytes - sentBefore; sent > file.Size ||
			connection.writtenBytes > len(input)+len(file.content)+maxMessageBytes {
			t.Errorf("the server wrote %d bytes, %d of them from a file of %d",
				connection.writtenBytes, sent, file.Size)
		}
	})
}

// BenchmarkDownload reports the CPU time of sender and receiver together, without the receiver's disk.
func BenchmarkDownload(b *testing.B) {
	for name, credentials := range map[string]*security.Credentials{
		"plaintext": nil, "TLS": issueCredentials(b, b.TempDir(), security.RoleNode),
	} {
		b.Run(name, func(b *testing.B) {
			holder, receiver, file := startNode(b, 1, credentials), startNode(b, 2, credentials), newTestFile(1, 32<<20)
			holder.holdFile(file)
			b.SetBytes(int64(file.Size))
			buffer, startSeconds := make([]byte, maxBlockBytes), getCPUSeconds()
			for b.Loop() {
				reader := receiver.startDownload(b.Context(), holder.newRequest(file), new(atomic.Uint64))
				_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, reader, buffer)
				requireNoError(b, errors.Join(err, reader.Close()))
			}
			b.ReportMetric((getCPUSeconds()-startSeconds)*1e9/float64(b.N)/float64(file.Size), "cpu-s/GB")
		})
	}
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
