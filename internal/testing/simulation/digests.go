package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// startDigestComparison schedules the proposals of SampleDigests and the comparisons, at a real replica's intervals.
func (n *node) startDigestComparison() {
	command := &clusterpb.Command{Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}}}
	n.runPeriodically(move.DigestSampleInterval, func() {
		if n.isLeader() {
			n.proposeCommand(command, func(proto.Message, error) {})
		}
	})
	n.runPeriodically(move.DigestComparisonInterval, func() {
		for _, id := range listKeys(n.copies) {
			n.copies[id].compareSample()
		}
	})
}

func (n *node) requestSamples() {
	for id, lastIndex := range n.catalog.GetOwnedLastIndexes() {
		var state *clusterpb.StoreState
		if local := n.copies[id]; local.isUsable {
			state = local.store.state
		}
		n.copies[id].machine.RequestSample(&clusterpb.LogPosition{Index: n.appliedIndex, Term: n.appliedTerm}, lastIndex, state)
	}
}

func (c *storeCopy) compareSample() {
	var others []*clusterpb.DigestSample
	for _, peer := range c.node.listPeers() {
		if c.node.canReach(peer) && peer.copies[c.id] != nil {
			others = append(others, peer.copies[c.id].machine.GetSample())
		}
	}
	if own := c.machine.GetSample(); own != nil &&
		slices.ContainsFunc(others, func(other *clusterpb.DigestSample) bool {
			return other.GetAppliedIndex() == own.AppliedIndex
		}) {
		c.node.counts["samples compared"]++
	}
	switch c.machine.CompareSample(others, catalog.CountVoters(c.node.members)) {
	case storemachine.Divergent:
		c.reportMismatch("copy found divergent")
		c.scheduleStep(false)
	case storemachine.Disputed:
		if c.node.counts[corruptionEvent] == 0 {
			c.node.failf("store %d on %v is disputed, although no copy was corrupted", c.id, c.node)
		}
		c.node.countEvent("copy disputed", c.node)
	}
}

// reportMismatch counts a decision that the copy's digest is wrong, and fails the run if it is not.
func (c *storeCopy) reportMismatch(event string) {
	if !c.store.isCorrupted {
		c.node.failf("%s: store %d on %v in state {%v} was not corrupted", event, c.id, c.node, c.store.state)
	}
	c.node.countEvent(event, c.node)
}

const corruptionEvent = "copy corrupted"

// corruptRecord durably gives key a value that no client wrote, and keeps the summary in step, as a wrongly
// applied command would.
func (s *store) corruptRecord(key int) {
	s.counts[corruptionEvent]++
	summary, corrupted := s.editState().Summary, record{key, s.allocateID()}
	s.updateSummary(summary, record{key, s.values[key]}, digest.Record.SubtractFrom)
	s.updateSummary(summary, corrupted, digest.Record.AddTo)
	s.setValue(corrupted)
	s.isCorrupted = true
	s.flush()
}
