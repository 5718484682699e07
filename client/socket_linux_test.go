package client

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestSocketProgressCountsOnlyBytesThatPrecedeACheck(t *testing.T) {
	const sentBytes = 64 << 20 // more than the kernel buffers
	listener := listenOnLoopback(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	requireSuccess(t, err)
	defer accepted.Close()

	socket := &meteredSocket{Conn: dialed}
	go func() { _, _ = socket.Write(make([]byte, sentBytes)) }()
	const readBytes = 1 << 20
	_, err = io.CopyN(io.Discard, accepted, readBytes)
	requireSuccess(t, err)
	// The Write has not returned, so only the acknowledgments can show its progress.
	for ctx := newTestContext(t); socket.countProgressBytes(socket.getSendOffset()) < readBytes; {
		requireSuccess(t, ctx.Err())
		time.Sleep(time.Millisecond)
	}
	if byteCount := socket.countProgressBytes(socket.getSendOffset()); byteCount >= sentBytes {
		t.Errorf("progress is %d bytes, although the peer has read %d of %d", byteCount, readBytes, sentBytes)
	}
	if byteCount := socket.countProgressBytes(100); byteCount != 100 {
		t.Errorf("progress below offset 100 is %d bytes, expected 100", byteCount)
	}
}
