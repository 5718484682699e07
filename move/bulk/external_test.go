package bulk

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// grantRecorder is a sender's connection. It keeps what the receiver has written.
type grantRecorder struct {
	net.Conn
	received bytes.Buffer
}

func (r *grantRecorder) Read(output []byte) (int, error) {
	return io.TeeReader(r.Conn, &r.received).Read(output)
}

// exchangeExternalFile returns the result of the receiver, and what that has written. A nil sentContent is not held.
func exchangeExternalFile(receiver *testNode, request *clusterpb.StageFileRequest, sentContent []byte) (content, written []byte, _ error) {
	t, sender := receiver.t, startNode(receiver.t, 9, nil)
	senderEnd, receiverEnd := net.Pipe()
	recorder, buffer := &grantRecorder{Conn: senderEnd}, &move.Buffer{}
	var sending sync.WaitGroup
	sending.Go(func() {
		defer senderEnd.Close()
		_ = sender.SendExternalFile(t.Context(), recorder, func(*clusterpb.File) (io.ReadCloser, bool) {
			return io.NopCloser(bytes.NewReader(sentContent)), sentContent != nil
		})
	})
	var reportedBytes uint64
	err := receiver.ReceiveExternalFile(t.Context(), receiverEnd, request, buffer, func(byteCount uint64) { reportedBytes += byteCount })
	if sending.Wait(); reportedBytes != uint64(buffer.Size()) {
		t.Errorf("the progress is %d bytes; expected %d", reportedBytes, buffer.Size())
	}
	return buffer.TakeBytes(), recorder.received.Bytes(), err
}

func TestExternalFileTravelsInGrantedBlocksWithDelayReports(t *testing.T) {
	receiver, file := startNode(t, 1, nil), newTestFile(1, 4*maxWindowBlocks*minBlockBytes+5)
	receiver.config.MaxBlockBytes = minBlockBytes
	content, written, err := exchangeExternalFile(receiver, receiver.newRequest(file), file.content)
	if err != nil || !bytes.Equal(content, file.content) {
		t.Fatalf("received %d bytes with error %v; expected the %d of the file", len(content), err, file.Size)
	}
	grants, reportCount := newStream(struct {
		io.Reader
		io.WriteCloser
	}{Reader: bytes.NewReader(written)}), 0
	requireNoError(t, grants.readMessage(&clusterpb.ReadFileRequest{}))
	for remainingBytes := file.Size; remainingBytes > 0; {
		blockBytes, delay, err := readGrant(grants.reader, min(remainingBytes, minBlockBytes))
		requireNoError(t, err)
		if remainingBytes -= uint64(blockBytes); delay != noDelay {
			reportCount++
		}
	}
	if reportCount == 0 {
		t.Error("no grant has reported a delay")
	}
}

func TestExternalFileFailsUnlessItArrivesUnchanged(t *testing.T) {
	receiver, file := startNode(t, 1, nil), newTestFile(1, maxBlockBytes+5)
	for expectedCause, sentContent := range map[string][]byte{
		"does not hold": nil, "does not match its checksum": newTestFile(2, len(file.content)).content,
	} {
		if _, _, err := exchangeExternalFile(receiver, receiver.newRequest(file), sentContent); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("the error is %v; expected %q", err, expectedCause)
		}
	}
	if _, _, err := exchangeExternalFile(receiver, receiver.newRequest(file), file.content[:10]); err == nil {
		t.Error("a truncated file was accepted")
	}
}

func TestUploadKeepsTheRateLimitOfItsStore(t *testing.T) {
	receiver, file := startNode(t, 1, nil), newTestFile(1, 1000)
	limited := receiver.newRequest(file)
	limited.MaxBytesPerSecond = 1
	limit, endLimit := receiver.rateLimits.beginDownload(limited)
	defer endLimit()
	_, _, err := exchangeExternalFile(receiver, receiver.newRequest(file), file.content)
	if requireNoError(t, err); limit.limiter.GetRate() != 1 {
		t.Errorf("the store's limit is %d; expected 1", limit.limiter.GetRate())
	}
}
