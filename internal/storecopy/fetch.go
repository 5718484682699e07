package storecopy

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bulk"
	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	fetchRetryInterval = 100 * time.Millisecond
	peerCallTimeout    = time.Second
	// A download that delivers no byte for this long is given up.
	downloadIdleTimeout = 5 * time.Second
	// Missing files are fetched one at a time, between applies, and peers keep each for only seconds. Below
	// this multiple of the catch-up's own rate, a short lag would grow until it needs a repair.
	fetchRateFactor = 2
)

// StageFile downloads a file into staging, unless it is there already. It counts the download in arrivedBytes.
func (s *Set) StageFile(ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64) error {
	limit, endLimit := s.rateLimits.BeginDownload(request)
	defer endLimit()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	counter := &s.receivedMoveBytes
	if request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		counter = &s.receivedRepairBytes
	}
	open := func() (io.ReadCloser, error) {
		reader := &download{idleTimer: time.AfterFunc(downloadIdleTimeout, cancel), receivedBytes: counter, arrivedBytes: arrivedBytes, ctx: ctx, limit: limit}
		defer reader.idleTimer.Stop()
		var err error
		reader.ReadCloser, err = s.config.Pool.OpenFile(ctx, request.Holder.Decode(), &clusterpb.ReadFileRequest{
			StoreId: request.StoreId, File: request.File, Priority: request.Priority, MinBytesPerSecond: request.MinBytesPerSecond,
		}, s.config.Budget.GetWriteRate(request))
		return reader, err
	}
	return s.config.Staging.Stage(ctx, request.StoreId, request.File, open, s.config.Budget.NewWritePacer(request))
}

// LimitStagingRate changes the limit of a store's downloads in progress.
func (s *Set) LimitStagingRate(request *clusterpb.LimitStagingRateRequest) {
	s.rateLimits.SetRate(request.StoreId, request.MaxBytesPerSecond)
}

// download counts the bytes read, and runs idleTimer during each Read.
type download struct {
	io.ReadCloser
	idleTimer                   *time.Timer
	receivedBytes, arrivedBytes *atomic.Uint64
	ctx                         context.Context
	limit                       bulk.DownloadLimit
}

func (d *download) Read(buffer []byte) (int, error) {
	d.idleTimer.Reset(downloadIdleTimeout)
	byteCount, err := d.ReadCloser.Read(buffer)
	d.idleTimer.Stop()
	d.receivedBytes.Add(uint64(byteCount))
	for remainingBytes := byteCount; remainingBytes > 0; {
		admittedBytes, err := d.limit.AdmitBytes(d.ctx, remainingBytes)
		if err != nil {
			return 0, err
		}
		remainingBytes -= admittedBytes
		d.arrivedBytes.Add(uint64(admittedBytes))
	}
	return byteCount, err
}

// fetchMissingFile tries once to get a file that the command at index needs. It joins a download
// from the exporter that is still running, and otherwise asks each peer. If none has the file and
// one has applied the command, it drops the command so that a repair follows.
func (c *Copy) fetchMissingFile(index uint64, file *clusterpb.File, stagedBytesPerSecond uint64) error {
	c.isWaitingForFile.Store(true)
	c.changed.Broadcast()
	addresses := c.set.group.GetPeers().ListAddresses()
	for offset := range addresses {
		// The first peer varies with the file, which spreads the load.
		address := addresses[(file.ChecksumLow%uint64(len(addresses))+uint64(offset))%uint64(len(addresses))]
		request := &clusterpb.StageFileRequest{
			StoreId: c.id, File: file, Holder: address.Encode(), Priority: clusterpb.Priority_PRIORITY_REPAIR, MinBytesPerSecond: fetchRateFactor * stagedBytesPerSecond,
		}
		if c.set.StageFile(c.ctx, request, new(atomic.Uint64)) == nil {
			return nil
		}
	}
	execute := transfer.NewPeerExecutor(c.set.config.Pool)
	for _, address := range addresses {
		ctx, cancel := context.WithTimeout(c.ctx, peerCallTimeout)
		response, err := execute(ctx, transfer.Call{Address: address, Request: &clusterpb.WatchStoreRequest{StoreId: c.id}})
		cancel()
		if report, _ := response.(*clusterpb.StoreReport); err == nil && report.GetState().GetAppliedIndex() >= index {
			c.dropCommands(index)
			return nil
		}
	}
	return notify.Sleep(c.ctx, fetchRetryInterval)
}
