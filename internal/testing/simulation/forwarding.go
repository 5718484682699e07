package simulation

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const forwarderPollInterval = 20 * time.Millisecond

// downloadFromForwarder advances running for as long as the request's forwarder delivers, and then calls
// continueFromHolder, also if nothing is left.
func (n *node) downloadFromForwarder(
	request *clusterpb.StageFileRequest, running *download, isCancelled func() bool, continueFromHolder func(),
) {
	forwarder, id := n.nodesByAddress[request.Forwarder.GetHostPort()], stagedFileID{
		request.StoreId, getFileID(request.File),
	}
	var waited time.Duration
	var step func()
	step = func() {
		var availableBytes uint64
		if n.canReach(forwarder) {
			if arriving := forwarder.downloads[id]; arriving != nil {
				availableBytes = arriving.arrivedBytes
			} else if staged := forwarder.staging[id]; staged != nil && !staged.isCorrupt {
				availableBytes = staged.sizeBytes
			}
		}
		switch {
		case running.arrivedBytes == running.sizeBytes:
			n.counts["file forwarded"]++
			continueFromHolder()
		case isCancelled() || waited > transfer.GetForwarderTimeout(request) || forwarder.process == nil && !forwarder.hasLostPower:
			n.counts["forwarder bypassed"]++
			continueFromHolder()
		case availableBytes <= running.arrivedBytes:
			waited += forwarderPollInterval
			n.runAfter(forwarderPollInterval, step)
		default:
			n.runAfter(n.advanceDownload(request, running, availableBytes), step)
		}
	}
	step()
}
