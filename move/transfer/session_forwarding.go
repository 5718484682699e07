package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// maxForwarderLag is the most files by which a forwarder and its receiver may be apart.
	maxForwarderLag = 2
	// Three copies from one exporter would hold a catch-up to a third of its link. A smaller change batch, or the final
	// one, is not worth the risk that a forwarder stalls.
	minForwardedBatchBytes = MaxChangeFileBytes / 2
	// In a group that sends as much as it receives, the three links carry the same if the one without exports forwards
	// half of the chunks.
	preferredForwarderWeight = 2
	// A forwarder is slow if most receivers lack a file for as long again as its own download took, and at least for
	// minSlowForwardDuration. Each attempt on it can stop the window for seconds, so the next follows forwarderBackoff later.
	minSlowForwardDuration = 500 * time.Millisecond
	forwarderBackoff       = time.Minute
	// A receiver also waits while its forwarder's own download is the limit, and that shares the link with the window's
	// other downloads. At a low rate, it therefore waits for the time of forwarderTimeoutChunks.
	minForwarderTimeout, maxForwarderTimeout = 3 * time.Second, time.Minute
	forwarderTimeoutChunks                   = 12
)

// GetForwarderTimeout returns how long the download of request waits for its forwarder in all. It then continues from the holder.
func GetForwarderTimeout(request *clusterpb.StageFileRequest) time.Duration {
	timeoutMs := min(request.ForwarderTimeoutMs, uint64(maxForwarderTimeout.Milliseconds()))
	return max(time.Duration(timeoutMs)*time.Millisecond, minForwarderTimeout)
}

// selectForwarderTimeoutMs returns 0 until the rate of the downloads is known.
func (s *Session) selectForwarderTimeoutMs() uint64 {
	if bytesPerSecond := s.peakDownloadRate.getBytesPerSecond(); bytesPerSecond > 0 {
		return uint64(1000 * forwarderTimeoutChunks * ChunkBytes / bytesPerSecond)
	}
	return 0
}

// selectSenders maps each receiver of item to the node that it downloads from. A large file leaves its exporter once, for a
// forwarder that sends it on to the other receivers while it arrives. The forwarders take turns, so one that stalls
// delays only its own files. See journal/transfer-routing.md.
//
// A receiver that is behind the forwarder or ahead of it downloads from the exporter, which holds the file anyway.
// Whether a disk or the forwarder's link is the cause, another forwarded file would only wait.
func (s *Session) selectSenders(item *Item) map[clusterpb.PeerAddress]clusterpb.PeerAddress {
	var forwarder clusterpb.PeerAddress
	isLargeBatch := item.heldFile.Size >= minForwardedBatchBytes && item.Priority != clusterpb.Priority_PRIORITY_CUTOVER
	if (item.IsChunk() || isLargeBatch) && !s.config.IsDirect {
		forwarder = s.selectForwarder(item.chunkNumber)
	}
	senders := map[clusterpb.PeerAddress]clusterpb.PeerAddress{}
	for _, receiver := range s.receivers {
		senders[receiver] = item.exporter
		lag := s.countFilesBehind(receiver, forwarder)
		if !forwarder.IsZero() && receiver != forwarder && max(lag, -lag) < maxForwarderLag {
			senders[receiver] = forwarder
		}
	}
	return senders
}

// selectForwarder returns the forwarder that has the fewest downloads to serve for its weight, of those that are not behind another,
// or the zero address. chunkNumber breaks ties.
func (s *Session) selectForwarder(chunkNumber int) clusterpb.PeerAddress {
	var candidates []clusterpb.PeerAddress
	for index := range s.Forwarders {
		candidate := s.Forwarders[(index+chunkNumber)%len(s.Forwarders)]
		if slices.Contains(s.receivers, candidate) && !s.isSlowForwarder(candidate) {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return clusterpb.PeerAddress{}
	}
	leading := slices.MinFunc(candidates, s.countFilesBehind)
	candidates = slices.DeleteFunc(candidates,
		func(candidate clusterpb.PeerAddress) bool {
			return s.countFilesBehind(candidate, leading) >= maxForwarderLag
		})
	servedCounts := map[clusterpb.PeerAddress]int{}
	for _, item := range s.Items {
		for _, stage := range item.stages {
			if s.calls.IsOutstanding(stage.callID) {
				servedCounts[stage.sender]++
			}
		}
	}
	getLoad := func(address clusterpb.PeerAddress) int {
		if address == s.ReceivingLeader {
			return servedCounts[address]
		}
		return preferredForwarderWeight*servedCounts[address] + 1
	}
	return slices.MinFunc(candidates, func(a, b clusterpb.PeerAddress) int { return cmp.Compare(getLoad(a), getLoad(b)) })
}

// countFilesBehind returns how many more files receiver is downloading than other.
func (s *Session) countFilesBehind(receiver, other clusterpb.PeerAddress) (fileCount int) {
	for _, item := range s.Items {
		for _, stage := range item.stages {
			switch {
			case receiver == other || !s.calls.IsOutstanding(stage.callID):
			case stage.address == receiver:
				fileCount++
			case stage.address == other:
				fileCount--
			}
		}
	}
	return fileCount
}

// suspendSlowForwarder starts the backoff of item's forwarder if that is slow.
func (s *Session) suspendSlowForwarder(item *Item) {
	for _, own := range item.stages {
		if item.isPending() && own.isStaged && own.request.IsForwarded &&
			s.calls.Now.Sub(own.renewedAt) > max(minSlowForwardDuration, own.renewedAt.Sub(item.ExportedAt)) {
			s.forwarderRetryAt[own.address] = s.calls.Now.Add(forwarderBackoff)
		}
	}
}

func (s *Session) isSlowForwarder(address clusterpb.PeerAddress) bool {
	return s.calls.Now.Before(s.forwarderRetryAt[address])
}
