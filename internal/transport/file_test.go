package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/security"
)

func startFileServer(t testing.TB, source func(send func([]byte) error) error) (address clusterpb.PeerAddress) {
	return startServer(t, func(server *grpc.Server) {
		RegisterFileSource(server, func(_ context.Context, _ *clusterpb.ReadFileRequest, send func([]byte) error) error {
			return source(send)
		})
	})
}

func readFile(ctx context.Context, pool *Pool, address clusterpb.PeerAddress) ([]byte, error) {
	reader, err := pool.OpenFile(ctx, address, &clusterpb.ReadFileRequest{}, 0)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestOpenFileReturnsContentFromReusedBuffer(t *testing.T) {
	expected := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	address := startFileServer(t, func(send func([]byte) error) error {
		buffer, source := make([]byte, 1<<20), bytes.NewReader(expected)
		for index := 0; source.Len() > 0; index++ {
			byteCount, _ := source.Read(buffer[:[]int{0, 1, 1500, maxFrameBytes, len(buffer)}[index%5]])
			if err := send(buffer[:byteCount]); err != nil {
				return err
			}
			clear(buffer)
		}
		return nil
	})
	if content, err := readFile(t.Context(), newTestPool(t, testConfig), address); err != nil || !bytes.Equal(content, expected) {
		t.Errorf("read %d bytes, error %v; expected the %d bytes that were sent", len(content), err, len(expected))
	}
}

func TestOpenFileReturnsSourceError(t *testing.T) {
	address := startFileServer(t, func(send func([]byte) error) error {
		_ = send([]byte("partial"))
		return status.Error(codes.DataLoss, "damaged")
	})
	if _, err := readFile(t.Context(), newTestPool(t, testConfig), address); status.Code(err) != codes.DataLoss {
		t.Errorf("error = %v; expected DataLoss", err)
	}
}

func TestWindowBoundsSenderAndCloseEndsIt(t *testing.T) {
	var sentBytes atomic.Int64
	sourceErr := make(chan error, 1)
	address := startFileServer(t, func(send func([]byte) error) error {
		for data := make([]byte, maxFrameBytes); ; sentBytes.Add(maxFrameBytes) {
			if err := send(data); err != nil {
				sourceErr <- err
				return err
			}
		}
	})
	pool := newTestPool(t, testConfig)
	reader, err := pool.OpenFile(t.Context(), address, &clusterpb.ReadFileRequest{}, 0)
	if err != nil {
		t.Fatal(err)
	}
	windowBytes := int64(minBulkWindowBytes)
	for readBytes := int64(maxFrameBytes); readBytes <= 16<<20; readBytes += maxFrameBytes {
		if _, err := io.CopyN(io.Discard, reader, maxFrameBytes); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
		if lead := sentBytes.Load() - readBytes; lead > windowBytes+2*maxFrameBytes {
			t.Fatalf("the sender is %d bytes ahead; the window is %d", lead, windowBytes)
		}
	}
	_ = reader.Close()
	if err := receiveValue(t, sourceErr); err == nil {
		t.Error("send succeeded after Close")
	}
}

// FuzzDecodeFrame compares the frame codec with the generated FileFrame type.
func FuzzDecodeFrame(f *testing.F) {
	for _, seed := range []string{"", "\x0a\x03abc", "\x0a\x04abc", "\x0a\x80", "\x12\x00"} {
		f.Add([]byte(seed), uint(1))
	}
	f.Fuzz(func(t *testing.T, input []byte, split uint) {
		var frame clusterpb.FileFrame
		if err := proto.Unmarshal((&outgoingFrame{input}).encode().Materialize(), &frame); err != nil || !bytes.Equal(frame.Data, input) {
			t.Fatalf("encode(%x) decodes as %x, error %v", input, frame.Data, err)
		}
		split %= uint(len(input) + 1)
		var reader fileReader
		if reader.decodeFrame(mem.BufferSlice{mem.SliceBuffer(input[:split]), mem.SliceBuffer(input[split:])}) != nil {
			return
		}
		data, _ := io.ReadAll(&reader.frame)
		if err := proto.Unmarshal(input, &frame); err != nil || !bytes.Equal(frame.Data, data) {
			t.Fatalf("decodeFrame(%x) = %x; protobuf gives %x, error %v", input, data, frame.Data, err)
		}
	})
}

// BenchmarkOpenFile reports the CPU time of sender and receiver together.
func newTLSConfig(t testing.TB) Config {
	config, directory := testConfig, t.TempDir()
	authority, err := security.OpenAuthority(t.TempDir(), config.ClusterID)
	if err == nil {
		err = authority.Issue(directory, security.Request{Role: security.RoleNode, Name: "node", Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour})
	}
	if err == nil {
		config.Credentials, err = security.Load(directory)
	}
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestOpenFileReturnsContentThroughTLS(t *testing.T) {
	expected, config := make([]byte, 5<<20+1), newTLSConfig(t)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(expected)
	if actual, err := readFile(t.Context(), newTestPool(t, config), startContentServer(t, config, expected)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes with error %v; expected the %d that were sent", len(actual), err, len(expected))
	}
}

func startContentServer(t testing.TB, config Config, content []byte) (address clusterpb.PeerAddress) {
	return startConfiguredServer(t, config, func(server *grpc.Server) {
		RegisterFileSource(server, func(_ context.Context, _ *clusterpb.ReadFileRequest, send func([]byte) error) error {
			return send(content)
		})
	})
}

func BenchmarkOpenFile(b *testing.B) {
	b.Run("plaintext", func(b *testing.B) { measureOpenFile(b, testConfig) })
	b.Run("tls", func(b *testing.B) { measureOpenFile(b, newTLSConfig(b)) })
}

func measureOpenFile(b *testing.B, config Config) {
	content, destination := make([]byte, 32<<20), make([]byte, 256<<10)
	address := startContentServer(b, config, content)
	pool := newTestPool(b, config)
	b.SetBytes(int64(len(content)))
	b.ReportAllocs()
	startSeconds := getCPUSeconds()
	for b.Loop() {
		reader, err := pool.OpenFile(b.Context(), address, &clusterpb.ReadFileRequest{}, 0)
		for err == nil {
			_, err = reader.Read(destination)
		}
		if err != io.EOF { //nolint:errorlint // Read returns io.EOF unwrapped.
			b.Fatal(err)
		}
		_ = reader.Close()
	}
	b.ReportMetric((getCPUSeconds()-startSeconds)*1e9/float64(b.N*len(content)), "cpu-s/GB")
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
