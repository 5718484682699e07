package security

import (
	"bytes"
	"net"
	"sync"
)

// maxRecordBytes is the most plaintext in one TLS record.
const maxRecordBytes = 16 << 10

var writeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// batchingSocket turns the records of one TLS write into one system call; crypto/tls makes one for
// each. That saves a third of the CPU time that TLS adds to a file transfer (journal/tls.md).
type batchingSocket struct {
	net.Conn
	// mutex orders the writes of a batch with those of the reader, which answers key updates.
	mutex sync.Mutex
	// pending is nil outside writeBatch.
	pending *bytes.Buffer
}

func (s *batchingSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending != nil {
		return s.pending.Write(record)
	}
	return s.Conn.Write(record)
}

// writeBatch sends everything that writeRecords writes to s. Calls must not overlap.
func (s *batchingSocket) writeBatch(writeRecords func() error) error {
	buffer := writeBuffers.Get().(*bytes.Buffer)
	defer writeBuffers.Put(buffer)
	buffer.Reset()
	s.mutex.Lock()
	s.pending = buffer
	s.mutex.Unlock()
	err := writeRecords()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = nil
	if err == nil {
		_, err = s.Conn.Write(buffer.Bytes())
	}
	return err
}
