// Package filestream makes a gRPC stream of the Backup service a connection for package bulk. A node cannot dial a command,
// and its bulk port admits only nodes.
package filestream

import (
	"context"
	"errors"
	"io"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Stream is either end of a call.
type Stream interface {
	Send(*clusterpb.FileBlock) error
	Recv() (*clusterpb.FileBlock, error)
}

// Connection is the data of a Stream's messages. One goroutine at a time may read, and one may write.
type Connection struct {
	stream  Stream
	endCall func()
	// unread is the rest of the latest message.
	unread []byte
}

// NewConnection returns a connection whose Close calls endCall, which must end the reads and writes of stream.
func NewConnection(stream Stream, endCall func()) *Connection {
	return &Connection{stream: stream, endCall: endCall}
}

// Read returns the status of a call that has failed.
func (c *Connection) Read(output []byte) (int, error) {
	for len(c.unread) == 0 {
		block, err := c.stream.Recv()
		if err != nil {
			return 0, err
		}
		c.unread = block.Data
	}
	byteCount := copy(output, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

// Write discards data once the server has ended the call, because only a read learns the cause.
func (c *Connection) Write(data []byte) (int, error) {
	if err := c.stream.Send(&clusterpb.FileBlock{Data: data}); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	return len(data), nil
}

// Close ends the call.
func (c *Connection) Close() error {
	c.endCall()
	return nil
}

// Serve returns the result of transfer, or an error once that has closed its connection. The handler must then return, which
// is the only way for a server to end a stream's reads and writes.
func Serve(stream Stream, transfer func(*Connection) error) error {
	connectionContext, endCall := context.WithCancel(context.Background())
	defer endCall()
	result := make(chan error, 1)
	go func() { result <- transfer(NewConnection(stream, endCall)) }()
	select {
	case err := <-result:
		return bulkmoverpb.ConvertToStatus(err)
	case <-connectionContext.Done():
		return bulkmoverpb.NewUnavailable("the transfer of a file has failed, or has not advanced")
	}
}
