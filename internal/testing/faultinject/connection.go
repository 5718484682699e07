package faultinject

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One connection adds to a bandwidth queue at most minConnectionQueueBytes or, on a faster link, the bytes of
	// connectionQueueDuration. They stand for the kernel's per-socket limit on a device queue, which grows likewise.
	minConnectionQueueBytes = 256 << 10
	connectionQueueDuration = 800 * time.Microsecond
	// closeTimeout bounds the delivery of the bytes that were written before Close.
	closeTimeout = time.Second
)

// limitedConnection passes each direction of a socket through a delayLine. One goroutine reads the
// socket and stamps the data with its due time; another writes the data that had to wait.
type limitedConnection struct {
	net.Conn
	injector *Injector
	// link is immutable once identified is closed.
	link       link
	identified chan struct{}

	// readMutex admits one consumer to inbound, and writeMutex one producer to outbound.
	readMutex, writeMutex sync.Mutex
	inbound, outbound     *delayLine

	// hasOversizedWrite is set by the first write over Faults.MaxPeerWriteBytes.
	hasOversizedWrite atomic.Bool

	closeOnce sync.Once
	closed    chan struct{}
}

// newConnection runs identify asynchronously. It returns the peer, nil for a client, and the input
// that follows the preamble.
func (i *Injector) newConnection(socket net.Conn, identify func() (*preamble, io.Reader, error)) net.Conn {
	c := &limitedConnection{
		Conn: socket, injector: i, inbound: newDelayLine(), outbound: newDelayLine(),
		identified: make(chan struct{}), closed: make(chan struct{}),
	}
	go func() {
		peer, input, err := identify()
		c.link = i.newLink(peer)
		if err != nil {
			c.outbound.endStream(err)
		}
		close(c.identified)
		if err == nil {
			err = c.receiveSegments(input)
		}
		c.inbound.endStream(err)
	}()
	go func() {
		c.outbound.endStream(c.sendSegments())
		<-c.closed
		// A Write that bypassed outbound has either returned or is interrupted here.
		_ = socket.Close()
	}()
	return c
}

// getLinkBytes returns the bytes that the profile's link transfers in duration.
func (c *limitedConnection) getLinkBytes(duration time.Duration) int {
	return int(duration.Seconds() * float64(c.injector.profile.networkBytesPerSecond))
}

func (c *limitedConnection) getSegmentBytes() int {
	if c.getLinkBytes(maxSegmentDuration) >= largeSegmentBytes {
		return largeSegmentBytes
	}
	return segmentBytes
}

func (c *limitedConnection) getQueueLimitBytes() int {
	return max(minConnectionQueueBytes, c.getLinkBytes(connectionQueueDuration))
}

func (c *limitedConnection) receiveSegments(input io.Reader) error {
	limitBytes := c.getQueueLimitBytes() + c.getLinkBytes(c.link.delay)
	buffer := takeSegmentBuffer(c.getSegmentBytes())
	for {
		if _, err := c.inbound.waitForSpace(limitBytes); err != nil {
			return err
		}
		byteCount, err := input.Read(*buffer)
		if byteCount > 0 {
			delay := c.link.delay + c.injector.faults.Load().NetworkDelay
			dueAt := c.link.ingress.reserve(time.Now(), int64(byteCount)).completesAt.Add(delay)
			if byteCount < len(*buffer)/4 {
				c.inbound.pushSegment(copySegment((*buffer)[:byteCount], dueAt))
			} else {
				c.inbound.pushSegment(segment{data: (*buffer)[:byteCount], buffer: buffer, dueAt: dueAt})
				buffer = takeSegmentBuffer(len(*buffer))
			}
		}
		if err != nil {
			return err
		}
	}
}

func (c *limitedConnection) sendSegments() error {
	for {
		data, err := c.outbound.waitForSegment()
		if err != nil {
			return err
		}
		if err := c.waitUntilUnblocked(outbound); err != nil {
			return err
		}
		if _, err := c.Conn.Write(data); err != nil {
			return err
		}
		c.outbound.consumeBytes(len(data))
	}
}

// isBlocked requires c.link.
func (c *limitedConnection) isBlocked(faults *Faults, direction direction) bool {
	return c.link.isBlocked(faults, direction) ||
		direction == outbound && faults.MaxPeerWriteBytes > 0 && c.hasOversizedWrite.Load()
}

// waitUntilUnblocked requires c.link.
func (c *limitedConnection) waitUntilUnblocked(direction direction) error {
	for {
		faults := c.injector.faults.Load()
		if !c.isBlocked(&faults.Faults, direction) {
			return nil
		}
		c.injector.incrementCount(&c.injector.status.StalledTransferCount)
		select {
		case <-faults.replaced:
		case <-c.closed:
			return net.ErrClosed
		}
	}
}

func (c *limitedConnection) Read(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	data, err := c.inbound.waitForSegment()
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
	}
	// The end of the stream stalls as its bytes do.
	if blockErr := c.waitUntilUnblocked(inbound); blockErr != nil {
		return 0, blockErr
	}
	byteCount := 0
	for len(data) > 0 && byteCount < len(destination) {
		copiedBytes := copy(destination[byteCount:], data)
		byteCount += copiedBytes
		data = c.inbound.consumeBytes(copiedBytes)
	}
	return byteCount, err
}

func (c *limitedConnection) Write(data []byte) (byteCount int, err error) {
	select {
	case <-c.identified:
	case <-c.closed:
		return 0, net.ErrClosed
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if limit := c.injector.faults.Load().MaxPeerWriteBytes; limit > 0 && len(data) > limit && c.link.peer != nil {
		c.hasOversizedWrite.Store(true)
	}
	for part := range slices.Chunk(data, c.getSegmentBytes()) {
		isEmpty, err := c.outbound.waitForSpace(c.getQueueLimitBytes())
		if err != nil {
			return byteCount, err
		}
		dueAt := c.link.egress.reserve(time.Now(), int64(len(part))).completesAt
		if isEmpty && isDue(dueAt) && !c.isBlocked(&c.injector.faults.Load().Faults, outbound) {
			if writtenBytes, err := c.Conn.Write(part); err != nil {
				return byteCount + writtenBytes, err
			}
		} else {
			c.outbound.pushSegment(copySegment(part, dueAt))
		}
		byteCount += len(part)
	}
	return byteCount, nil
}

// Close returns at once. The socket closes after the written bytes are sent, unless they are blocked.
func (c *limitedConnection) Close() error {
	c.closeOnce.Do(func() {
		close(c.closed)
		_ = c.SetWriteDeadline(time.Now().Add(closeTimeout))
		c.inbound.endStream(net.ErrClosed)
		c.outbound.endStream(net.ErrClosed)
	})
	return nil
}
