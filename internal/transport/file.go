package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// maxFrameBytes is well below minBulkWindowBytes: gRPC extends a window to fit a larger message.
	maxFrameBytes = 64 << 10
	// frameDataTag is the protobuf tag of FileFrame.data.
	frameDataTag = 1<<3 | byte(protowire.BytesType)
)

// FileSource passes the content of the requested file to send, in order. send does not retain data,
// and blocks while the receiver's window is full.
type FileSource func(ctx context.Context, request *clusterpb.ReadFileRequest, send func(data []byte) error) error

// RegisterFileSource serves Bulk.ReadFile from source. server must come from NewServer.
func RegisterFileSource(server *grpc.Server, source FileSource) {
	clusterpb.RegisterBulkServer(server, &bulkServer{source: source})
}

type bulkServer struct {
	clusterpb.UnimplementedBulkServer
	source FileSource
}

func (s *bulkServer) ReadFile(request *clusterpb.ReadFileRequest, stream grpc.ServerStreamingServer[clusterpb.FileFrame]) error {
	var frame outgoingFrame
	return s.source(stream.Context(), request, func(data []byte) error {
		for frame.data = range slices.Chunk(data, maxFrameBytes) {
			if err := stream.SendMsg(&frame); err != nil {
				return err
			}
		}
		return nil
	})
}

// outgoingFrame encodes as a FileFrame.
type outgoingFrame struct{ data []byte }

// encode copies the data, since gRPC writes the result after SendMsg has returned.
func (f *outgoingFrame) encode() mem.BufferSlice {
	buffer := buffers.Get(1 + protowire.SizeBytes(len(f.data)))
	*buffer = protowire.AppendBytes(append((*buffer)[:0], frameDataTag), f.data)
	return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}
}

// OpenFile streams a file from the node at address, for a receiver whose files share bytesPerSecond. An error of
// the source, such as an unknown file, is returned by Read. The reader is for one goroutine; cancel ctx to interrupt it.
func (p *Pool) OpenFile(ctx context.Context, address clusterpb.PeerAddress, request *clusterpb.ReadFileRequest, bytesPerSecond float64) (io.ReadCloser, error) {
	isCutover := request.Priority == clusterpb.Priority_PRIORITY_CUTOVER
	if !isCutover {
		p.measureRoundTripIfDue(ctx, address)
	}
	connection, err := p.getConnection(p.selectBulkConnection(address, bytesPerSecond, isCutover))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	stream, err := clusterpb.NewBulkClient(connection).ReadFile(ctx, request)
	if err != nil {
		cancel()
		return nil, err
	}
	return &fileReader{stream: stream, cancel: cancel}, nil
}

// fileReader copies file content straight from gRPC's receive buffers to the caller.
type fileReader struct {
	stream grpc.ClientStream
	cancel context.CancelFunc
	// frame references the unread part of the latest frame.
	frame mem.Reader
	// err is the result of every Read after frame is exhausted; io.EOF at the end of the file.
	err error
}

func (r *fileReader) Read(destination []byte) (int, error) {
	for r.frame.Remaining() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.err = r.stream.RecvMsg(r)
	}
	return r.frame.Read(destination)
}

func (r *fileReader) Close() error {
	r.cancel()
	r.err = io.ErrClosedPipe
	return r.frame.Close()
}

// decodeFrame positions r.frame at the data of an encoded FileFrame, without copying it.
func (r *fileReader) decodeFrame(encoded mem.BufferSlice) error {
	r.frame.Reset(encoded)
	if r.frame.Remaining() == 0 {
		return nil
	}
	tag, tagErr := r.frame.ReadByte()
	length, lengthErr := binary.ReadUvarint(&r.frame)
	if errors.Join(tagErr, lengthErr) != nil || tag != frameDataTag || length != uint64(r.frame.Remaining()) {
		_ = r.frame.Close()
		return fmt.Errorf("malformed file frame of %d bytes: tag %#x, data length %d", encoded.Len(), tag, length)
	}
	return nil
}
