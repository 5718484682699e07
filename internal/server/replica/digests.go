package replica

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/catalog"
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
func (r *Replica) runDigestSampling(ctx context.Context) error {
	command := &clusterpb.Command{Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}}}
	for notify.Sleep(ctx, DigestSampleInterval) == nil {
		if r.GetLeadership().IsLeader {
			_, _ = r.Propose(ctx, command) // The next interval's command replaces one that fails.
		}
	}
	return nil
}

// runDigestComparison compares this replica's samples with its peers'. Each replica repairs only its own copies,
// so a divergent leader is treated like a divergent follower.
func (r *Replica) runDigestComparison(ctx context.Context) error {
	for notify.Sleep(ctx, DigestComparisonInterval) == nil {
		peers := r.GetPeers().Nodes
		samples := make([]*clusterpb.DigestSamples, len(peers))
		var calls sync.WaitGroup
		for position, node := range peers {
			calls.Go(func() { samples[position] = r.fetchDigestSamples(ctx, node) })
		}
		calls.Wait()
		r.copies.CompareSamples(samples, catalog.CountVoters(r.GetMembers()))
	}
	return nil
}

// fetchDigestSamples returns nil if node does not answer.
func (r *Replica) fetchDigestSamples(ctx context.Context, node *bulkmoverpb.NodeAddress) *clusterpb.DigestSamples {
	ctx, cancel := context.WithTimeout(ctx, DigestComparisonInterval)
	defer cancel()
	address := clusterpb.NewPeerAddress(r.config.Group, node.Id, node.Address)
	connection, err := r.config.Pool.Get(address, transport.ClassControl)
	if err != nil {
		return nil
	}
	samples, _ := clustergrpc.NewPeerClient(connection).GetDigestSamples(ctx, &clusterpb.GetDigestSamplesRequest{})
	return samples
}
