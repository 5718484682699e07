package move

import (
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	fetchRetryInterval = 100 * time.Millisecond
	peerCallTimeout    = time.Second
	// Missing files are fetched one at a time, between applies, and peers keep each for only seconds. Below
	// this multiple of the catch-up's own rate, a short lag would grow until it needs a repair.
	fetchRateFactor = 2
)

// fetchMissingFile tries once to get a file that the command at index needs. It joins a download
// from the exporter that is still running, and otherwise asks each peer. If none has the file and
// one has applied the command, it drops the command so that a repair follows.
func (c *StoreReplica) fetchMissingFile(index uint64, file *clusterpb.File, stagedBytesPerSecond uint64) error {
	c.isWaitingForFile.Store(true)
	c.changed.Broadcast()
	addresses := c.replica.GetPeers().ListAddresses()
	for offset := range addresses {
		// The first peer varies with the file, which spreads the load.
		address := addresses[(file.ChecksumLow%uint64(len(addresses))+uint64(offset))%uint64(len(addresses))]
		request := &clusterpb.StageFileRequest{
			StoreId: c.id, File: file, Holder: address.Encode(), Priority: clusterpb.Priority_PRIORITY_REPAIR,
			MinBytesPerSecond: fetchRateFactor * stagedBytesPerSecond,
		}
		if c.replica.config.Bulk.StageFile(c.ctx, request, new(atomic.Uint64)) == nil {
			return nil
		}
	}
	for _, address := range addresses {
		request := &clusterpb.WatchStoreRequest{StoreId: c.id}
		report, err := transfer.CallOnce[*clusterpb.StoreReport](c.ctx, c.replica.config.CallPeer,
			address, request, peerCallTimeout)
		if err == nil && report.GetState().GetAppliedIndex() >= index {
			c.dropCommands(index)
			return nil
		}
	}
	return notify.Sleep(c.ctx, fetchRetryInterval)
}
