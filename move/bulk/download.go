package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	minBlockBytes = 32 << 10
	// The windows of a node's downloads together hold windowFactor times what its rate delivers in a round trip
	// plus windowSlack. Some downloads are always waiting for their sender.
	windowFactor = 1.5
	windowSlack  = 2 * time.Millisecond
	// maxWindowBlocks bounds the blocks of one file between their grant and their write.
	maxWindowBlocks = 64
	// blockTimeout fails a download whose sender does not answer a grant.
	blockTimeout = 5 * time.Second
)

// download is the content of one file as it arrives. Read and Close are for one goroutine.
type download struct {
	service *Service
	request *clusterpb.StageFileRequest
	pacer   pacing.Pacer
	limit   downloadLimit
	cancel  context.CancelFunc
	// forwarded is nil unless the file is offered to another receiver. It then owns the blocks.
	forwarded *forwardedFile

	// blocks is closed when the download ends, after err is set; io.EOF if the file is complete.
	blocks chan *block
	err    error
	// arrivedBytes have been sent to blocks, and consumedBytes of them read. A rise of either wakes windowOpened.
	arrivedBytes  *atomic.Uint64
	consumedBytes atomic.Uint64
	windowOpened  chan struct{}
	// current is the block that Read has begun, and unread is its remainder.
	current *block
	unread  []byte
}

// pendingBlock is a block that has been granted and has not arrived.
type pendingBlock struct {
	sizeBytes int
	grantedAt time.Time
}

func (s *Service) startDownload(
	ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64,
) *download {
	limit, endLimit := s.rateLimits.beginDownload(request)
	return s.startReceiving(ctx, request, arrivedBytes, limit, func(d *download, ctx context.Context) error {
		defer endLimit()
		return d.receiveFile(ctx)
	})
}

// startReceiving returns a download whose blocks come from receive.
func (s *Service) startReceiving(
	ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64, limit downloadLimit,
	receive func(*download, context.Context) error,
) *download {
	ctx, cancel := context.WithCancel(ctx)
	d := &download{
		service: s, request: request, pacer: s.config.Budget.NewReceivePacer(request), limit: limit, cancel: cancel,
		blocks: make(chan *block, maxWindowBlocks), arrivedBytes: arrivedBytes, windowOpened: make(chan struct{}, 1),
	}
	arrivedBytes.Store(0)
	if request.IsForwarded {
		d.forwarded = s.forwarding.offerFile(request.File, int(request.ForwardedReceiverCount))
	}
	s.downloadCount.Add(1)
	s.activities.beginActivity(ReceiveSender)
	go func() {
		defer close(d.blocks)
		defer s.downloadCount.Add(-1)
		defer s.activities.endActivity(ReceiveSender)
		if d.err = receive(d, ctx); d.err == nil {
			d.err = io.EOF
		}
		d.forwarded.endContent()
	}()
	return d
}

// receiveFile tries the forwarder, if there is one. The holder sends whatever that has not.
func (d *download) receiveFile(ctx context.Context) error {
	if forwarder := d.request.Forwarder.Decode(); !forwarder.IsZero() && d.receiveFrom(ctx, forwarder, true) == nil {
		return nil
	}
	return d.receiveFrom(ctx, d.request.Holder.Decode(), false)
}

func (d *download) receiveFrom(ctx context.Context, address clusterpb.PeerAddress, isForwarder bool) error {
	pool := d.service.connections
	for {
		c, err := pool.acquireConnection(ctx, address)
		if err != nil {
			return fmt.Errorf("download from %v: %w", address, err)
		}
		isAnswered, err := d.receiveOnConnection(ctx, c, isForwarder)
		if err == nil {
			pool.releaseConnection(c)
			return nil
		}
		pool.closeConnection(c)
		if !c.isReused || isAnswered || ctx.Err() != nil {
			return fmt.Errorf("download from %v: %w", address, err)
		}
		// The sender has restarted or become unreachable, so its other idle connections are dead too.
		pool.closeIdle(func(other *connection) bool { return other.address == address })
	}
}

// receiveOnConnection downloads the rest of the file. isAnswered is true if the sender responded to the request.
func (d *download) receiveOnConnection(
	ctx context.Context, c *connection, isForwarder bool,
) (isAnswered bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopClosing := context.AfterFunc(ctx, func() { _ = c.Close() })
	offset, target := d.arrivedBytes.Load(), d.service.config.ActiveVersion.NewTarget(d.service.config.ClusterID, c.address)
	request := &clusterpb.ReadFileRequest{
		ProtocolVersion: target.ProtocolVersion, ClusterId: []byte(target.ClusterID), Group: target.Group,
		NodeId: target.NodeID, MaxProtocolVersion: target.MaxProtocolVersion,
		StoreId: d.request.StoreId, File: d.request.File, Offset: offset, Priority: d.request.Priority,
		MinBytesPerSecond: d.request.MinBytesPerSecond, IsForwarded: isForwarder, ReceiverNodeId: d.service.config.Address.GetNodeID(),
	}
	timeout := &waitTimeout{isCumulative: isForwarder, remaining: blockTimeout}
	if isForwarder {
		timeout.remaining = transfer.GetForwarderTimeout(d.request)
	}
	timeout.timer = time.AfterFunc(timeout.remaining, func() { cancel(errors.New("timed out waiting for the sender")) })
	defer timeout.timer.Stop()

	link, endDownload := d.service.links.beginDownload(c.address)
	defer endDownload()
	c.oneWayDelay = cmp.Or(c.oneWayDelay, &link.oneWayDelay)
	pending := make(chan pendingBlock, maxWindowBlocks)
	var granter errgroup.Group
	if err = c.writeMessage(request); err == nil {
		granter.Go(func() error {
			defer close(pending)
			return d.grantBlocks(ctx, c, link, offset, pending)
		})
		response := &clusterpb.ReadFileResponse{}
		err = timeout.runWait(func() error { return c.readMessage(response) })
		c.acceptsDelays = response.AcceptsDelays
		if isAnswered = err == nil; response.Refusal != "" {
			err = errors.New(response.Refusal)
		}
	}
	if err == nil {
		err = d.readBlocks(ctx, c, link, pending, timeout)
	}
	if err != nil {
		cancel(err)
	}
	if err = granter.Wait(); !stopClosing() {
		err = context.Cause(ctx)
	}
	for len(pending) > 0 {
		link.addPendingBytes(-(<-pending).sizeBytes)
	}
	return isAnswered, err
}

// waitTimeout limits the time spent waiting for a sender: each wait by itself, or all of them together.
type waitTimeout struct {
	timer        *time.Timer
	remaining    time.Duration
	isCumulative bool
}

func (t *waitTimeout) runWait(wait func() error) error {
	startedAt := time.Now()
	t.timer.Reset(t.remaining)
	err := wait()
	if t.timer.Stop(); t.isCumulative {
		t.remaining -= time.Since(startedAt)
	}
	return err
}

// grantBlocks requests the file from offset on, as fast as the window, the operator's limit and the budget admit.
func (d *download) grantBlocks(
	ctx context.Context, c *connection, link *link, offset uint64, pending chan<- pendingBlock,
) error {
	for offset < d.request.File.Size {
		blockBytes, linkBytes, windowBytes := d.selectSizes(c, link)
		if offset-d.consumedBytes.Load() >= windowBytes || offset-d.arrivedBytes.Load() >= linkBytes {
			if err := d.waitForWindow(ctx, offset); err != nil {
				return err
			}
			continue
		}
		blockBytes, err := d.admitBlock(ctx, int(min(uint64(blockBytes), d.request.File.Size-offset)))
		if err != nil {
			return err
		}
		select {
		case pending <- pendingBlock{blockBytes, time.Now()}:
			link.addPendingBytes(blockBytes)
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := c.writeGrant(blockBytes); err != nil {
			return err
		}
		offset += uint64(blockBytes)
	}
	return nil
}

// waitForWindow returns once a block has arrived or has been read. offset is the end of the granted blocks.
func (d *download) waitForWindow(ctx context.Context, offset uint64) error {
	if arrivedBytes := d.arrivedBytes.Load(); 2*arrivedBytes > offset+d.consumedBytes.Load() {
		d.service.activities.beginActivity(ReceiveWrite)
		defer d.service.activities.endActivity(ReceiveWrite)
	}
	select {
	case <-d.windowOpened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admitBlock waits until the operator's limit and the budget admit a block of at most maxBytes, and returns its size.
func (d *download) admitBlock(ctx context.Context, maxBytes int) (int, error) {
	d.service.activities.beginActivity(ReceivePacing)
	defer d.service.activities.endActivity(ReceivePacing)
	blockBytes, err := d.limit.admitBytes(ctx, maxBytes)
	if err != nil {
		return 0, err
	}
	return blockBytes, d.pacer.Wait(ctx, blockBytes)
}

// selectSizes returns the size of the next block, the most bytes between grant and
// arrival, and the most between grant and write.
func (d *download) selectSizes(c *connection, link *link) (blockBytes int, linkBytes, windowBytes uint64) {
	rate, linkBytes := d.service.config.Budget.GetReceiveRate(d.request), link.getShareBytes()
	blockBytes = pacing.SelectWriteBytes(d.pacer, int(min(linkBytes/minBlockBytes*minBlockBytes, maxBlockBytes,
		cmp.Or(d.service.config.MaxBlockBytes, maxBlockBytes))))
	delay := time.Duration(c.roundTripNanoseconds.Load()) + d.service.config.Budget.ScaleDuration(windowSlack)
	totalBytes := min(windowFactor*rate*delay.Seconds(), float64(d.service.receiveMemoryBytes))
	if d.request.Priority == clusterpb.Priority_PRIORITY_CUTOVER {
		return blockBytes, uint64(totalBytes), uint64(totalBytes)
	}
	return blockBytes, linkBytes, max(uint64(totalBytes)/uint64(max(d.service.downloadCount.Load(), 1)),
		2*uint64(blockBytes))
}

// readBlocks receives each pending block and passes it on.
func (d *download) readBlocks(
	ctx context.Context, c *connection, link *link, pending <-chan pendingBlock, timeout *waitTimeout,
) error {
	counter := &d.service.receivedMoveBytes
	if d.request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		counter = &d.service.receivedRepairBytes
	}
	header := make([]byte, blockHeaderBytes)
	for expected := range pending {
		b := newBlock(expected.sizeBytes)
		err := timeout.runWait(func() error {
			if _, err := io.ReadFull(c.reader, header); err != nil {
				return err
			}
			delay := c.recordArrival(expected.grantedAt, time.Duration(binary.BigEndian.Uint64(header)))
			link.recordDelay(time.Now(), expected.sizeBytes, delay, d.service.config.Budget.ScaleDuration(maxQueueingDelay))
			d.service.config.Budget.RecordReceiveDelay(delay, expected.sizeBytes)
			_, err := io.ReadFull(c.reader, b.data)
			return err
		})
		if link.addPendingBytes(-expected.sizeBytes); err != nil {
			b.release()
			return err
		}
		counter.Add(uint64(expected.sizeBytes))
		d.forwarded.appendBlock(b)
		// Close drains the channel, so this never blocks for good.
		d.blocks <- b
		d.arrivedBytes.Add(uint64(expected.sizeBytes))
		notify.Wake(d.windowOpened)
	}
	return ctx.Err()
}

// Read implements io.Reader.
func (d *download) Read(destination []byte) (int, error) {
	if len(d.unread) == 0 {
		d.releaseCurrent()
		if d.current = <-d.blocks; d.current == nil {
			return 0, d.err
		}
		d.unread = d.current.data
	}
	byteCount := copy(destination, d.unread)
	d.unread = d.unread[byteCount:]
	d.consumedBytes.Add(uint64(byteCount))
	notify.Wake(d.windowOpened)
	return byteCount, nil
}

func (d *download) releaseCurrent() {
	switch {
	case d.current == nil:
	case d.forwarded == nil:
		d.current.release()
	default:
		d.forwarded.recordWrittenBlock()
	}
	d.current = nil
}

// Close ends the download and waits for its goroutines.
func (d *download) Close() error {
	d.cancel()
	d.releaseCurrent()
	for d.current = range d.blocks {
		d.releaseCurrent()
	}
	d.forwarded.release()
	return nil
}
