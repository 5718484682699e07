// Package sharedport lets clients, peer calls and file transfers share one port.
package sharedport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"
)

const (
	// A peer first sends peerMarker for gRPC, or bulkMarker for files. No TLS record or HTTP/2 preface begins with
	// either.
	peerMarker, bulkMarker = 0xB1, 0xB2
	// firstByteTimeout closes a connection that sends nothing, as gRPC's handshake timeout would.
	firstByteTimeout = 2 * time.Minute
)

// DialFunc opens a connection to a HOST:PORT.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// AddPeerMarker returns a dial function whose connections SplitListener passes to its peer listener.
func AddPeerMarker(dial DialFunc) DialFunc { return addMarker(dial, peerMarker) }

// AddBulkMarker returns a dial function whose connections SplitListener passes to its bulk listener.
func AddBulkMarker(dial DialFunc) DialFunc { return addMarker(dial, bulkMarker) }

func addMarker(dial DialFunc, marker byte) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if _, err := connection.Write([]byte{marker}); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
		return connection, nil
	}
}

// SplitListener lets three servers share one port. Clients and peers have a gRPC server each, because that has one
// receive window for all streams: Raft needs a large one, and clients must not have it. A marker grants no
// permission. Closing any listener closes base. If a marked connection has a MarkAsPeer method, it is called.
func SplitListener(base net.Listener) (clients, peers, bulk net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	newBranch := func() *branchListener {
		return &branchListener{Listener: base, ctx: ctx, cancel: cancel, results: make(chan acceptResult)}
	}
	clientBranch, peerBranch, bulkBranch := newBranch(), newBranch(), newBranch()
	go func() {
		for ctx.Err() == nil {
			connection, err := base.Accept()
			if err != nil {
				// The server decides whether to pause or to stop.
				clientBranch.deliverResult(acceptResult{err: err})
				continue
			}
			go routeConnection(ctx, connection, clientBranch,
				map[byte]*branchListener{peerMarker: peerBranch, bulkMarker: bulkBranch})
		}
	}()
	return clientBranch, peerBranch, bulkBranch
}

func routeConnection(
	ctx context.Context, connection net.Conn, clients *branchListener, marked map[byte]*branchListener,
) {
	ctx, cancel := context.WithTimeout(ctx, firstByteTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	firstByte := make([]byte, 1)
	_, err := io.ReadFull(connection, firstByte)
	switch {
	case !stopClosing() || err != nil:
		_ = connection.Close()
	case marked[firstByte[0]] != nil:
		if marker, isMarkable := connection.(interface{ MarkAsPeer() }); isMarkable {
			marker.MarkAsPeer()
		}
		marked[firstByte[0]].deliverResult(acceptResult{connection: connection})
	default:
		replayed := io.MultiReader(bytes.NewReader(firstByte), connection)
		clients.deliverResult(acceptResult{connection: WithReader(connection, replayed)})
	}
}

type acceptResult struct {
	connection net.Conn
	err        error
}

type branchListener struct {
	net.Listener
	// ctx ends when any branch is closed.
	ctx     context.Context
	cancel  context.CancelFunc
	results chan acceptResult
}

func (l *branchListener) deliverResult(result acceptResult) {
	select {
	case l.results <- result:
	case <-l.ctx.Done():
		if result.connection != nil {
			_ = result.connection.Close()
		}
	}
}

func (l *branchListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *branchListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// WithReader returns connection with its reads going through reader.
func WithReader(connection net.Conn, reader io.Reader) net.Conn {
	return &readerConnection{connection, reader}
}

type readerConnection struct {
	net.Conn
	reader io.Reader
}

func (c *readerConnection) Read(data []byte) (int, error) { return c.reader.Read(data) }
