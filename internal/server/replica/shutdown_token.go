package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// tokenHolder keeps the shutdown tokens of the replica's peers. See package admission.
type tokenHolder struct {
	mutex  sync.Mutex
	tokens admission.TokenTable
}

// exchangeToken returns the held_token of the answer to request.
func (r *Replica) exchangeToken(request *clusterpb.ReplicaStatus) *clusterpb.HeldToken {
	r.holder.mutex.Lock()
	defer r.holder.mutex.Unlock()
	// A token would end with this process, and its node would wait for this one in vain.
	if request.OfferedToken != nil && (r.isShuttingDown.Load() || !r.IsRunning()) {
		return nil
	}
	return r.holder.tokens.Exchange(request, r.listSettledVoters)
}

// listSettledVoters returns the replica IDs of the catalog's voters, or nil if the log can have a later change of members.
func (r *Replica) listSettledVoters() []uint64 {
	r.appliedMutex.RLock()
	members, index := r.GetMembers(), r.appliedIndex
	r.appliedMutex.RUnlock()
	for lastIndex, _ := r.log.GetLastPosition(); index < lastIndex; {
		entries, err := r.log.Entries(index+1, lastIndex+1, maxCommittedBytes)
		if err != nil || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) {
			return nil
		}
		index += uint64(len(entries))
	}
	return admission.ListVoterIDs(members)
}

// storeShutdownToken follows a clean end of the Raft loop and of the exchanges of status. Without a token the next start
// needs more of its peers, so no failure is an error.
func (r *Replica) storeShutdownToken(ctx context.Context) {
	if r.GetClusterVersion() < clusterpb.ClusterVersion5 || r.peers.getFindings().Phase != admission.PhaseRunning {
		return
	}
	r.peers.exchangeWithRecentPeers(ctx, r.GetStatus())
	token := admission.NewShutdownToken(r.collectEvidence())
	if token == nil || !slices.Equal(token.VoterIds, r.listSettledVoters()) {
		return
	}
	offer := r.GetStatus()
	offer.OfferedToken = token
	r.peers.exchangeWithRecentPeers(ctx, offer)
	// Peers that are stopping too refuse, so the control group is asked last.
	if evidence := r.collectEvidence(); !evidence.IsHeldByEveryPeer(token) || token.IsHeldByControl && !r.offerTokenToControl(ctx, token) {
		return
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ShutdownToken = token })
	if err := r.saveMetadata(); err != nil {
		r.logger.Warn("cannot store the shutdown token", "error", err)
		return
	}
	if !token.IsHeldByControl {
		r.logger.Info("stored a shutdown token, because a voter is absent; keep the other nodes running until this one is back")
	}
}

func (r *Replica) offerTokenToControl(ctx context.Context, token *clusterpb.ShutdownToken) (isHeld bool) {
	if r.config.GetGroupProgress == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	progress, err := r.config.GetGroupProgress(ctx, &clusterpb.GetGroupProgressRequest{
		Group: r.config.Group, NodeId: r.config.NodeID, ReplicaId: r.peers.getReplicaID(), StartId: token.StartId, OffersToken: true,
	})
	return err == nil && progress.TokenStartId == token.StartId
}

// exchangeWithRecentPeers makes one exchange with each member that has answered lately. run must have returned.
func (p *peerSet) exchangeWithRecentPeers(ctx context.Context, own *clusterpb.ReplicaStatus) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	nodes := p.listOtherNodes()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range nodes {
		// The end of run's context has failed any exchange in progress, so isLive is no guide at first.
		if known := p.peers[node.Id]; known != nil && time.Since(known.answeredAt) < runningPeerAge && (known.isLive || own.OfferedToken == nil) {
			exchanges.Go(func() { p.exchange(ctx, node, known, own) })
		}
	}
}
