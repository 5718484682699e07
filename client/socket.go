package client

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// writeBufferBytes is the largest write of gRPC to a socket.
const writeBufferBytes = 256 << 10

// meteredSocket counts the bytes of a connection, which tell a slow link from a stalled one.
type meteredSocket struct {
	net.Conn
	receivedBytes atomic.Int64
	// submittedBytes includes the Write in progress, and writtenBytes does not.
	submittedBytes, writtenBytes atomic.Int64
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (s *meteredSocket) Write(data []byte) (int, error) {
	s.submittedBytes.Add(int64(len(data)))
	byteCount, err := s.Conn.Write(data)
	s.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}

// getSendOffset returns the number of bytes that can precede a call that starts now. s may be nil.
func (s *meteredSocket) getSendOffset() int64 {
	if s == nil {
		return 0
	}
	offset := s.submittedBytes.Load()
	if offset > s.writtenBytes.Load() {
		offset += writeBufferBytes // The call shares the next Write with the streams that wait for this one.
	}
	return offset
}

// countProgressBytes returns the bytes received, plus those below sendOffset that the peer has acknowledged. Later
// bytes are no progress, because the kernel of a paused node acknowledges every new call. s may be nil.
func (s *meteredSocket) countProgressBytes(sendOffset int64) int64 {
	if s == nil {
		return 0
	}
	acknowledgedBytes, isKnown := getAcknowledgedBytes(s.Conn)
	if !isKnown {
		acknowledgedBytes = s.writtenBytes.Load()
	}
	return s.receivedBytes.Load() + min(acknowledgedBytes, sendOffset)
}

// meteredCredentials stores each new socket of a connection in socket. A dialer could not: WithDialOptions may
// replace it.
type meteredCredentials struct {
	credentials.TransportCredentials
	socket *atomic.Pointer[meteredSocket]
}

func (m meteredCredentials) ClientHandshake(
	ctx context.Context, authority string, dialed net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	socket := &meteredSocket{Conn: dialed}
	m.socket.Store(socket)
	return m.TransportCredentials.ClientHandshake(ctx, authority, socket)
}

func (m meteredCredentials) Clone() credentials.TransportCredentials {
	return meteredCredentials{m.TransportCredentials.Clone(), m.socket}
}
