package bulk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// silenceTimeout closes a connection on which no block or request has been completed, which frees its file.
	silenceTimeout = 30 * time.Second
	// offerTimeout is how long a forwarder waits for its own download of a requested file to begin.
	offerTimeout = 250 * time.Millisecond
)

var sendBuffers = sync.Pool{New: func() any { return new([blockHeaderBytes + maxBlockBytes]byte) }}

// Serve sends files on the connections of listener, until that is closed. It returns once they are closed too.
func (s *Service) Serve(listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() { s.serveConnection(ctx, socket) })
	}
}

// serveConnection reports no error: the receiver notices it, and reports it to the transfer.
func (s *Service) serveConnection(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	silenceTimer := time.AfterFunc(silenceTimeout, cancel)
	defer silenceTimer.Stop()
	secured, err := s.config.Network.AcceptStream(socket)
	if err != nil {
		return
	}
	defer secured.Close()
	connection := newStream(secured)
	if !s.config.Descriptors.TryAcquire(descriptorsPerConnection) {
		refuseRequest(connection, errors.New("the node has no file descriptor left for transfers"))
		return
	}
	defer s.config.Descriptors.Release(descriptorsPerConnection)
	for s.serveRequest(ctx, connection, func() { silenceTimer.Reset(silenceTimeout) }) == nil {
	}
}

// refuseRequest reads until the receiver closes, because a close with unread grants would reset the connection
// and lose the response.
func refuseRequest(connection stream, reason error) {
	if connection.writeMessage(&clusterpb.ReadFileResponse{Refusal: reason.Error()}) == nil {
		_, _ = io.CopyN(io.Discard, connection.reader, maxMessageBytes)
	}
}

// serveRequest sends one file, and calls onProgress after each block.
func (s *Service) serveRequest(ctx context.Context, connection stream, onProgress func()) error {
	return s.sendFile(ctx, connection, s.openRequestedFile, onProgress)
}

type fileOpener func(context.Context, *clusterpb.ReadFileRequest) (io.ReadCloser, error)

func (s *Service) sendFile(ctx context.Context, connection stream, openFile fileOpener, onProgress func()) error {
	request := &clusterpb.ReadFileRequest{}
	if err := connection.readMessage(request); err != nil {
		return err
	}
	onProgress()
	file, err := openFile(ctx, request)
	if err != nil {
		refuseRequest(connection, err)
		return err
	}
	defer file.Close()
	s.activities.beginActivity(SendReceiver)
	defer s.activities.endActivity(SendReceiver)
	if err := connection.writeMessage(&clusterpb.ReadFileResponse{AcceptsDelays: true}); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, file, int64(request.Offset)); err != nil {
		return err
	}
	buffer := sendBuffers.Get().(*[blockHeaderBytes + maxBlockBytes]byte)
	defer sendBuffers.Put(buffer)
	pacer := s.config.Budget.NewSendPacer(request)
	for offset := request.Offset; offset < request.File.Size; onProgress() {
		blockBytes, delay, err := readGrant(connection.reader, request.File.Size-offset)
		if err != nil {
			return err
		}
		if delay != noDelay {
			s.config.Budget.RecordSendDelay(request.ReceiverNodeId, delay, blockBytes)
		}
		encoded := buffer[:blockHeaderBytes+blockBytes]
		if _, err := io.ReadFull(file, encoded[blockHeaderBytes:]); err != nil {
			return err
		}
		s.activities.beginActivity(SendPacing)
		err = pacer.Wait(ctx, blockBytes)
		if s.activities.endActivity(SendPacing); err != nil {
			return err
		}
		binary.BigEndian.PutUint64(encoded, uint64(time.Since(clockOrigin)))
		if _, err := connection.Write(encoded); err != nil {
			return err
		}
		s.sentBytes.Add(uint64(blockBytes))
		offset += uint64(blockBytes)
	}
	return nil
}

// openRequestedFile opens a file that this node has exported, is downloading or has staged.
func (s *Service) openRequestedFile(ctx context.Context, request *clusterpb.ReadFileRequest) (io.ReadCloser, error) {
	err := s.config.ActiveVersion.NewTarget(s.config.ClusterID, s.config.Address).CheckCall(clusterpb.Target{
		ProtocolVersion: request.ProtocolVersion, ClusterID: string(request.ClusterId), Group: request.Group,
		NodeID: request.NodeId, MaxProtocolVersion: request.MaxProtocolVersion,
	})
	if err != nil {
		return nil, err
	}
	if request.File == nil || request.Offset > request.File.Size {
		return nil, fmt.Errorf("the request has offset %d in a file of %d bytes",
			request.Offset, request.File.GetSize())
	}
	var file io.ReadCloser
	open := func() (isOpen bool) {
		if file, isOpen = s.OpenFile(request.File); isOpen {
			return true
		}
		if file = s.forwarding.openFile(ctx, request.File); file != nil {
			return true
		}
		file, err = s.config.Staging.OpenFile(request.StoreId, request.File)
		return err == nil
	}
	var timeout time.Duration
	if request.IsForwarded {
		timeout = offerTimeout
	}
	offerContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if s.forwarding.offered.WaitUntil(offerContext, open) != nil {
		return nil, fmt.Errorf("node %d does not hold file %s: %w", request.NodeId, request.File.FormatChecksum(), err)
	}
	return file, nil
}
