package move

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// DigestSampleInterval is the time between SampleDigests commands, each of which makes every replica
	// record its stores' digests at the same log index.
	DigestSampleInterval = 5 * time.Second
	// DigestComparisonInterval is under half of DigestSampleInterval, so that each sample is compared although
	// the replicas take it at different times. It is also the timeout of a call for a peer's samples.
	DigestComparisonInterval = 2 * time.Second
)

// runDigestSampling proposes the SampleDigests commands while this replica leads.
func (r *Replica) runDigestSampling(ctx context.Context) {
	command := &clusterpb.Command{Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}}}
	for notify.Sleep(ctx, DigestSampleInterval) == nil {
		if r.config.Group.GetLeadership().IsLeader {
			_, _ = r.Propose(ctx, command) // The next interval's command replaces one that fails.
		}
	}
}

// runDigestComparison compares this replica's samples with its peers'. Each replica judges only its own copies,
// so a divergent leader is treated like a divergent follower.
func (r *Replica) runDigestComparison(ctx context.Context) {
	for notify.Sleep(ctx, DigestComparisonInterval) == nil {
		samples := callPeers[*clusterpb.DigestSamples](ctx, r, r.GetPeers().ListAddresses(),
			&clusterpb.GetDigestSamplesRequest{}, DigestComparisonInterval)
		r.compareSamples(samples, catalog.CountVoters(r.GetMembers()))
	}
}

// callPeers sends request to all of peers at once. The response of one that does not answer is nil.
func callPeers[Response proto.Message](
	ctx context.Context, r *Replica, peers []clusterpb.PeerAddress, request proto.Message, timeout time.Duration,
) []Response {
	responses := make([]Response, len(peers))
	var calls sync.WaitGroup
	for position, address := range peers {
		calls.Go(func() {
			responses[position], _ = transfer.CallOnce[Response](ctx, r.CallPeer, address, request, timeout)
		})
	}
	calls.Wait()
	return responses
}

// requestSamples makes each store in lastIndexes record the summary that it has at entry, given the index of its last
// command before that.
func (r *Replica) requestSamples(entry *clusterpb.LogPosition, lastIndexes map[uint64]uint64) {
	r.ownershipSample.Store(newOwnershipSample(entry, lastIndexes))
	for _, existing := range r.ListCopies() {
		existing.withMachine(func(machine *storemachine.Machine) {
			if lastIndex, isOwned := lastIndexes[existing.id]; isOwned {
				machine.RequestSample(entry, lastIndex, existing.getState())
			} else {
				machine.EndDispute()
			}
		})
	}
}

// getSamples returns the latest sample of each copy that has one.
func (r *Replica) getSamples() *clusterpb.DigestSamples {
	samples := &clusterpb.DigestSamples{ByStoreId: map[uint64]*clusterpb.DigestSample{}, Ownership: r.ownershipSample.Load()}
	for _, existing := range r.ListCopies() {
		existing.withMachine(func(machine *storemachine.Machine) {
			if sample := machine.GetSample(); sample != nil {
				samples.ByStoreId[existing.id] = sample
			}
		})
	}
	return samples
}

// compareSamples compares each copy's sample with those of the other members, and acts on the verdict.
func (r *Replica) compareSamples(members []*clusterpb.DigestSamples, voterCount int) {
	r.compareOwnership(members, voterCount)
	others := make([]*clusterpb.DigestSample, len(members))
	for _, existing := range r.ListCopies() {
		r.InspectCatalog(func(current *catalog.Catalog, catalogIndex uint64) {
			for position, member := range members {
				others[position] = member.GetByStoreId()[existing.id]
				entry := others[position].GetEntry()
				if current.ClassifyPosition(entry.GetIndex(), entry.GetTerm(), catalogIndex) == catalog.PositionForeign {
					others[position] = nil
				}
			}
		})
		existing.compareSample(others, voterCount)
	}
}

func (c *StoreReplica) compareSample(others []*clusterpb.DigestSample, voterCount int) {
	var verdict storemachine.Verdict
	var sample *clusterpb.DigestSample
	c.withMachine(func(machine *storemachine.Machine) {
		verdict, sample = machine.CompareSample(others, voterCount), machine.GetSample()
	})
	if verdict == storemachine.Undecided {
		return
	}
	logger := c.logger.With("index", sample.AppliedIndex, "digest", sample.Summary.FormatDigest())
	switch verdict {
	case storemachine.Divergent:
		logger.Error("a majority has another digest; the copy serves nothing and will be repaired")
	case storemachine.Disputed:
		logger.Error("a replica has another digest; the copy serves nothing until a majority agrees on one")
	default:
		logger.Info("a majority has confirmed the copy's digest")
	}
	notify.Wake(c.wake)
	c.changed.Broadcast()
}

// beginDivergenceRepair puts the store under repair durably, so that it does not serve after a restart. A
// repair ends only at a peer's digest, and copies the whole store if the recent changes do not lead there.
func (c *StoreReplica) beginDivergenceRepair(store Store) error {
	if err := beginRepair(store, store.GetState().AppliedIndex); err != nil {
		return err
	}
	if err := store.Flush(); err != nil {
		return err
	}
	return c.runRepair()
}
