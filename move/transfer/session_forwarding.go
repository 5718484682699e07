package transfer

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxForwarderLag is how many more downloads than its receiver a forwarder may have in progress.
const maxForwarderLag = 1

const raftLinkFactor = 2

// link is the direction from one node to another.
type link struct{ sender, receiver clusterpb.PeerAddress }

// selectSenders maps each receiver of item to the node that it downloads from: the exporter, or a follower that
// forwards the chunk while it arrives there.
//
// Each receiver takes the link with the fewest downloads in progress. That spreads the bytes over all links,
// takes about a third of them off the exporters, and gives a slow link fewer files. A follower forwards only to
// receivers that are no further ahead, so that a slow one delays nobody. See journal/bulk-transport.md.
func (s *Session) selectSenders(item *Item) map[clusterpb.PeerAddress]clusterpb.PeerAddress {
	linkCounts, receiverCounts := map[link]int{}, map[clusterpb.PeerAddress]int{}
	for _, other := range s.Items {
		for _, stage := range other.stages {
			if other.IsChunk() && s.calls.IsOutstanding(stage.callID) {
				linkCounts[link{stage.sender, stage.address}]++
				receiverCounts[stage.address]++
			}
		}
	}
	// The leader is last, since it forwards nothing.
	receivers := slices.Clone(s.receivers)
	slices.SortStableFunc(receivers, func(a, b clusterpb.PeerAddress) int {
		switch s.ReceivingLeader {
		case a:
			return 1
		case b:
			return -1
		}
		return cmp.Compare(receiverCounts[a], receiverCounts[b])
	})
	senders := map[clusterpb.PeerAddress]clusterpb.PeerAddress{}
	var forwarders []clusterpb.PeerAddress
	for _, receiver := range receivers {
		candidates := slices.DeleteFunc(slices.Clone(forwarders), func(forwarder clusterpb.PeerAddress) bool {
			return receiverCounts[forwarder] > receiverCounts[receiver]+maxForwarderLag
		})
		senders[receiver] = slices.MinFunc(append(candidates, item.exporter), func(a, b clusterpb.PeerAddress) int {
			return cmp.Compare(s.getLinkCost(link{a, receiver}, item, linkCounts), s.getLinkCost(link{b, receiver}, item, linkCounts))
		})
		if item.IsChunk() && !s.ReceivingLeader.IsZero() && senders[receiver] == item.exporter && !s.config.IsDirect {
			forwarders = append(forwarders, receiver)
		}
	}
	return senders
}

// getLinkCost counts a link from a follower to its leader twice, because it also carries Raft's messages.
func (s *Session) getLinkCost(candidate link, item *Item, downloadCounts map[link]int) int {
	cost := downloadCounts[candidate] + 1
	if candidate.receiver == s.ReceivingLeader && candidate.sender != item.exporter {
		cost *= raftLinkFactor
	}
	return cost
}
