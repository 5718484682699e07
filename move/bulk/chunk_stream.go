package bulk

import (
	"fmt"
	"io"
	"iter"

	"github.com/porchester-graph/bulkmover/move"
)

// chunkStream lets a function read a file while another writes it, without keeping its leading blocks. The reader runs as a
// coroutine within Write, so it decodes each part while that is in the CPU's cache. One goroutine uses a chunkStream, and must
// call finish.
type chunkStream struct {
	// leadingBytes is the size of the blocks that are read in order.
	sizeBytes, leadingBytes int64
	// unread is what remains of the present Write. It starts at offset.
	unread []byte
	offset int64
	// rest has the bytes after leadingBytes, once one of them has been requested.
	rest move.Buffer

	// resumeReader runs the reader until it calls waitForWrite or returns. waitForWrite returns false after stopReader.
	resumeReader func() (struct{}, bool)
	stopReader   func()
	waitForWrite func(struct{}) bool
	// err is the reader's result.
	err error
}

// newChunkStream runs read until that needs the first byte.
func newChunkStream(sizeBytes int64, blockSizes []uint32, read func(move.Content) error) *chunkStream {
	s := &chunkStream{sizeBytes: sizeBytes}
	for _, blockBytes := range blockSizes {
		s.leadingBytes += int64(blockBytes)
	}
	s.resumeReader, s.stopReader = iter.Pull(func(waitForWrite func(struct{}) bool) {
		defer s.rest.Release()
		s.waitForWrite = waitForWrite
		s.err = read(s)
	})
	s.resumeReader()
	return s
}

// Write returns once the reader has consumed data, or has returned. It never fails.
func (s *chunkStream) Write(data []byte) (int, error) {
	s.unread = data
	s.resumeReader()
	s.unread = nil
	return len(data), nil
}

// finish fails the reads of bytes that have not been written, and returns the reader's result. It may be repeated.
func (s *chunkStream) finish() error {
	s.stopReader()
	return s.err
}

// Size implements move.Content.
func (s *chunkStream) Size() int64 { return s.sizeBytes }

// ReadAt implements move.Content, for the order of reads that ChunkSummarizer permits.
func (s *chunkStream) ReadAt(output []byte, offset int64) (readBytes int, _ error) {
	switch {
	case offset == s.offset && offset+int64(len(output)) <= s.leadingBytes:
		for readBytes < len(output) {
			data, err := s.takeBytes(int64(len(output) - readBytes))
			if readBytes += copy(output[readBytes:], data); err != nil {
				return readBytes, err
			}
		}
		return readBytes, nil
	case min(offset, s.offset) >= s.leadingBytes:
		for s.offset < s.sizeBytes {
			data, err := s.takeBytes(s.sizeBytes - s.offset)
			if err != nil {
				return 0, err
			}
			_, _ = s.rest.Write(data) // It never fails.
		}
		return s.rest.ReadAt(output, offset-s.leadingBytes)
	}
	return 0, fmt.Errorf("a read of %d bytes at offset %d is out of order: %d of the %d bytes of the leading blocks have been read",
		len(output), offset, min(s.offset, s.leadingBytes), s.leadingBytes)
}

// takeBytes returns the next 1 to maxBytes of the file. They are valid until the next call.
func (s *chunkStream) takeBytes(maxBytes int64) ([]byte, error) {
	for len(s.unread) == 0 {
		if !s.waitForWrite(struct{}{}) {
			return nil, io.ErrUnexpectedEOF
		}
	}
	data := s.unread[:min(int64(len(s.unread)), maxBytes)]
	s.unread, s.offset = s.unread[len(data):], s.offset+int64(len(data))
	return data, nil
}
