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
	// A forwarder is slow if most receivers lack a file for as long again as its own download took, and at least for
	// minSlowForwardDuration. Each attempt on it can stop the window for seconds, so the next follows forwarderBackoff later.
	minSlowForwardDuration = 500 * time.Millisecond
	forwarderBackoff       = time.Minute
)

// selectSenders maps each receiver of item to the node that it downloads from. A chunk leaves its exporter once, for a
// forwarder that sends it on to the other receivers while it arrives. The forwarders take turns, so one that stalls
// delays only its own chunks. See journal/transfer-routing.md.
//
// A receiver that is behind the forwarder or ahead of it downloads from the exporter, which holds the file anyway.
// Whether a disk or the forwarder's link is the cause, another forwarded file would only wait.
func (s *Session) selectSenders(item *Item) map[clusterpb.PeerAddress]clusterpb.PeerAddress {
	var forwarder clusterpb.PeerAddress
	if item.IsChunk() && !s.config.IsDirect {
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

// selectForwarder returns the forwarder that has the fewest downloads to serve, of those that are not behind another,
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
	return slices.MinFunc(candidates,
		func(a, b clusterpb.PeerAddress) int { return cmp.Compare(servedCounts[a], servedCounts[b]) })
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
