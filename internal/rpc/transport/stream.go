package transport

import (
	"bufio"
	"context"
	"net"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

// DialFunc opens a connection to a HOST:PORT.
type DialFunc = sharedport.DialFunc

// streamReadBytes is the most that one system call reads. crypto/tls alone would make a call for each record.
const streamReadBytes = 128 << 10

// DialStream opens a connection for a protocol other than gRPC, with the same TLS checks. That protocol must
// name its target, and apply Target.CheckCall.
func (c Config) DialStream(ctx context.Context, address clusterpb.PeerAddress) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := c.Dial(ctx, address.GetHostPort())
	if err != nil || c.Credentials == nil {
		return socket, err
	}
	buffered := sharedport.WithReader(socket, bufio.NewReaderSize(socket, streamReadBytes))
	secured, _, err := c.Credentials.NewTransportCredentials().ClientHandshake(ctx, address.GetHostPort(), buffered)
	if err != nil {
		_ = socket.Close()
	}
	return secured, err
}

// AcceptStream is the other end of DialStream. It fails unless the caller has the node role.
func (c Config) AcceptStream(socket net.Conn) (net.Conn, error) {
	secured := socket
	if c.Credentials != nil {
		var err error
		if secured, err = c.Credentials.AcceptCaller(socket, security.RoleNode); err != nil {
			return nil, err
		}
	}
	limited, _ := socket.(*limitedConnection)
	return secured, limited.admitCall(peerServicePrefix)
}
