package bulk

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const testWindowBytes = 4 * maxBlockBytes

// startWindowedDownload begins the download of a file that is 16 times the receiver's window.
func startWindowedDownload(t *testing.T) (holder *testNode, file testFile, reader *download) {
	holder, receiver, file := startNode(t, 1, nil), startNode(t, 2, nil), newTestFile(1, 16*testWindowBytes)
	holder.holdFile(file)
	receiver.receiveMemoryBytes = testWindowBytes
	return holder, file, receiver.startDownload(t.Context(), holder.newRequest(file), new(atomic.Uint64))
}

func TestWindowBoundsSenderAndCloseEndsIt(t *testing.T) {
	holder, file, reader := startWindowedDownload(t)
	for readBytes := uint64(maxBlockBytes); readBytes <= file.Size/2; readBytes += maxBlockBytes {
		_, err := io.CopyN(io.Discard, reader, maxBlockBytes)
		requireNoError(t, err)
		time.Sleep(time.Millisecond)
		if sentBytes := holder.GetCounters().SentBytes; sentBytes > readBytes+testWindowBytes {
			t.Errorf("%d bytes are sent and %d read; the window is %d", sentBytes, readBytes, testWindowBytes)
			break
		}
	}
	requireNoError(t, reader.Close())
	// The sender's own timeout would also free the connection, but only after silenceTimeout.
	closedAt := time.Now()
	waitUntil(t, "the sender has closed its connection", func() bool {
		return holder.config.Descriptors.TryAcquire(testDescriptorCount)
	})
	holder.config.Descriptors.Release(testDescriptorCount)
	if elapsed := time.Since(closedAt); elapsed > silenceTimeout/2 {
		t.Errorf("the sender kept its connection for %v after Close", elapsed)
	}
}

func TestDownloadFailsIfItsSenderStopsBeforeTheEnd(t *testing.T) {
	holder, file, reader := startWindowedDownload(t)
	defer reader.Close()
	_, err := io.CopyN(io.Discard, reader, maxBlockBytes)
	requireNoError(t, err)
	holder.stopServer()
	if byteCount, err := io.Copy(io.Discard, reader); err == nil {
		t.Errorf("the download ended without an error after %d of %d bytes", maxBlockBytes+byteCount, file.Size)
	}
}

func TestCutoverFileDoesNotDial(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	priorities := []clusterpb.Priority{clusterpb.Priority_PRIORITY_MOVE_CHANGES, clusterpb.Priority_PRIORITY_CUTOVER}
	files := []testFile{newTestFile(0, 1000), newTestFile(1, 1000)}
	for _, file := range files {
		holder.holdFile(file)
	}
	for index, file := range files {
		request := holder.newRequest(file)
		request.Priority = priorities[index]
		reader := receiver.startDownload(t.Context(), request, new(atomic.Uint64))
		_, err := io.Copy(io.Discard, reader)
		requireNoError(t, errors.Join(err, reader.Close()))
	}
	if count := receiver.dialCount.Load(); count != 1 {
		t.Errorf("a change batch and the cutover's file caused %d dials; expected 1", count)
	}
}

func TestSenderRefusesAnotherProtocolVersion(t *testing.T) {
	holder, file := startNode(t, 1, nil), newTestFile(1, 1000)
	holder.holdFile(file)
	_, err := holder.openRequestedFile(t.Context(), &clusterpb.ReadFileRequest{
		ProtocolVersion: 2, ClusterId: []byte(testClusterID), Group: 1, NodeId: 1, StoreId: testStoreID, File: file.File,
	})
	if err == nil || !strings.Contains(err.Error(), "protocol version 2; this node has 4") {
		t.Errorf("error = %v; expected a refusal that names both versions", err)
	}
}
