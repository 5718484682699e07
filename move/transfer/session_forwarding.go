package transfer

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxForwarderLag is the most files by which a forwarder and its receiver may be apart.
const maxForwarderLag = 2

// selectSenders maps each receiver of item to the node that it downloads from. A chunk leaves its exporter once, for a
// forwarder that sends it on to the other receivers while it arrives. The forwarders take turns, so one that stalls
// delays only its own chunks. See journal/transfer-routing.md.
//
// A receiver that has fallen behind the forwarder downloads from the exporter, which holds the file anyway. Whether its
// own disk or the forwarder's link is the cause, another forwarded file would only wait.
func (s *Session) selectSenders(item *Item) map[clusterpb.PeerAddress]clusterpb.PeerAddress {
	var forwarder clusterpb.PeerAddress
	if item.IsChunk() && !s.config.IsDirect {
		forwarder = s.selectForwarder(item.chunkNumber)
	}
	senders := map[clusterpb.PeerAddress]clusterpb.PeerAddress{}
	for _, receiver := range s.receivers {
		senders[receiver] = item.exporter
		if !forwarder.IsZero() && receiver != forwarder && s.countFilesBehind(receiver, forwarder) < maxForwarderLag {
			senders[receiver] = forwarder
		}
	}
	return senders
}

// selectForwarder returns the forwarder that has the fewest downloads to serve, of those that are not behind another
// receiver, or the zero address. chunkNumber breaks ties.
func (s *Session) selectForwarder(chunkNumber int) clusterpb.PeerAddress {
	var candidates []clusterpb.PeerAddress
	for index := range s.Forwarders {
		candidate := s.Forwarders[(index+chunkNumber)%len(s.Forwarders)]
		isAhead := func(other clusterpb.PeerAddress) bool { return s.countFilesBehind(candidate, other) >= maxForwarderLag }
		if slices.Contains(s.receivers, candidate) && !slices.ContainsFunc(s.receivers, isAhead) {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return clusterpb.PeerAddress{}
	}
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
			case !s.calls.IsOutstanding(stage.callID):
			case stage.address == receiver && receiver != other:
				fileCount++
			case stage.address == other:
				fileCount--
			}
		}
	}
	return fileCount
}
