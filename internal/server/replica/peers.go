package replica

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	exchangeInterval = 200 * time.Millisecond
	exchangeTimeout  = time.Second
)

// peerSet is what a replica knows of its group outside the log: each member's address and status,
// and the acknowledged states that expose an old disk.
type peerSet struct {
	nodeID, group uint64
	pool          *transport.Pool
	budget        *pacing.Budget
	logger        *slog.Logger
	// restoreCount is that of metadata. It is constant: a replica adopts a higher one by being opened again.
	restoreCount uint64
	seeds        []*clusterpb.Member
	// startID is admission.Evidence.StartID.
	startID uint64

	mutex sync.RWMutex
	// findings has all admission evidence that is in neither metadata nor peers.
	findings admission.Findings
	// controlAnsweredAt is the time of findings.Control.Progress.
	controlAnsweredAt time.Time
	// metadata is what the replica stores with its log. Its members are the newest heard of, or the seeds.
	metadata *clusterpb.ReplicaMetadata
	// membersPosition is the latest committed entry known to have those members; nil for the seeds. It is immutable.
	// Positions are ordered by term first, so the history after a restore supersedes the abandoned one.
	membersPosition *clusterpb.LogPosition
	// addresses also keeps the nodes that have left members, because the local log can be behind.
	addresses map[uint64]clusterpb.PeerAddress
	peers     map[uint64]*peer
	// appliedIndex is this replica's applied index at the latest step of run.
	appliedIndex uint64
}

func newPeerSet(config Config, metadata *clusterpb.ReplicaMetadata, proof admission.Proof) *peerSet {
	if metadata.AcknowledgedStates == nil {
		metadata.AcknowledgedStates = map[uint64]*clusterpb.AcknowledgedState{}
	}
	p := &peerSet{
		nodeID: config.NodeID, group: config.Group, pool: config.Pool, budget: config.Budget, logger: config.Logger,
		restoreCount: metadata.RestoreCount, startID: max(1, rand.Uint64()), findings: admission.Findings{Proof: proof},
		metadata: metadata, addresses: map[uint64]clusterpb.PeerAddress{}, peers: map[uint64]*peer{},
	}
	for _, seed := range config.Seeds {
		p.seeds = append(p.seeds, &clusterpb.Member{NodeId: seed.Id, Address: seed.Address})
	}
	stored := metadata.Members
	storedPosition := &clusterpb.LogPosition{Index: metadata.MembersIndex, Term: metadata.MembersTerm}
	p.observeMembers(p.seeds, nil)
	if storedPosition.Index > 0 {
		p.observeMembers(stored, storedPosition)
	}
	return p
}

// observeMembers records the membership at a committed entry, if it is the newest so far.
func (p *peerSet) observeMembers(members []*clusterpb.Member, position *clusterpb.LogPosition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(members) == 0 || admission.ComparePositions(position, p.membersPosition) < 0 {
		return
	}
	p.membersPosition = position
	// An unchanged membership keeps its stored index within a term, so that an idle replica writes nothing.
	isEqual := func(a, b *clusterpb.Member) bool { return proto.Equal(a, b) }
	if p.metadata.MembersIndex == 0 || p.metadata.MembersTerm != position.GetTerm() ||
		!slices.EqualFunc(members, p.metadata.Members, isEqual) {
		p.metadata.Members = members
		p.metadata.MembersIndex, p.metadata.MembersTerm = position.GetIndex(), position.GetTerm()
	}
	for _, member := range members {
		p.addresses[member.NodeId] = clusterpb.NewPeerAddress(p.group, member.NodeId, member.Address)
	}
}

func (p *peerSet) getMembers() []*clusterpb.Member {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.metadata.Members
}

func (p *peerSet) getMembersIndex() uint64 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.membersPosition.GetIndex()
}

// getNewestMembers returns the membership that other replicas may adopt, or nil.
func (p *peerSet) getNewestMembers() ([]*clusterpb.Member, *clusterpb.LogPosition) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.membersPosition == nil || p.metadata.Fence.GetDiverged() {
		return nil, nil
	}
	return p.metadata.Members, p.membersPosition
}

func (p *peerSet) listNodes() []*bulkmoverpb.NodeAddress {
	members := p.getMembers()
	return clusterpb.NewGroupAddress(p.group, members).Nodes
}

func (p *peerSet) listOtherNodes() []*bulkmoverpb.NodeAddress {
	return slices.DeleteFunc(p.listNodes(), func(node *bulkmoverpb.NodeAddress) bool { return node.Id == p.nodeID })
}

// getAddress returns the zero address for an unknown node.
func (p *peerSet) getAddress(nodeID uint64) clusterpb.PeerAddress {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.addresses[nodeID]
}

// getPeer returns the state of the exchanges with nodeID.
func (p *peerSet) getPeer(nodeID uint64) (result peer) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if known := p.peers[nodeID]; known != nil {
		result = *known
		result.expireProgress(time.Now())
	}
	return result
}

// getStatus returns the latest status of member's replica if it is live, and otherwise nil.
func (p *peerSet) getStatus(member *clusterpb.Member) *clusterpb.ReplicaStatus {
	if known := p.getPeer(member.NodeId); known.isLive && known.status.ReplicaId == member.ReplicaId {
		return known.status
	}
	return nil
}

// getLogBytes returns the size of the log of nodeID, or 0 if it is not live.
func (p *peerSet) getLogBytes(nodeID uint64) uint64 {
	if known := p.getPeer(nodeID); known.isLive {
		return known.status.Node.GetLogBytes()
	}
	return 0
}

// isLagging reports whether nodeID is live and said that its copy of a store is lagging.
func (p *peerSet) isLagging(nodeID, storeID uint64) bool {
	known := p.getPeer(nodeID)
	return known.isLive && slices.Contains(known.status.LaggingStoreIds, storeID)
}

// hasCaughtUpWith reports whether nodeID's answer is recent, and index reaches what it had applied one exchange ago.
func (p *peerSet) hasCaughtUpWith(nodeID, index uint64) bool {
	known := p.getPeer(nodeID)
	return known.isRecent && index >= known.earlierIndex
}

// findCurrentCopy returns a live member whose copy of a store is not lagging, or 0.
func (p *peerSet) findCurrentCopy(storeID uint64) uint64 {
	members := p.getMembers()
	for _, member := range members {
		if status := p.getStatus(member); status.GetLeaderNodeId() != 0 && member.Voter &&
			!slices.Contains(status.LaggingStoreIds, storeID) {
			return member.NodeId
		}
	}
	return 0
}

// run exchanges status with every other member until ctx ends.
func (p *peerSet) run(ctx context.Context, getStatus func() *clusterpb.ReplicaStatus) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	_ = notify.RunPeriodically(ctx, exchangeInterval, func() error {
		own := getStatus()
		for _, node := range p.listOtherNodes() {
			p.mutex.Lock()
			if p.appliedIndex = own.AppliedIndex; p.peers[node.Id] == nil {
				p.peers[node.Id] = &peer{}
			}
			if known := p.peers[node.Id]; !known.isExchanging {
				known.isExchanging, known.startedAt = true, time.Now()
				exchanges.Go(func() { p.exchange(ctx, node, known, own) })
			}
			p.mutex.Unlock()
		}
		p.forgetFormerMembers()
		return nil
	})
}

// forgetFormerMembers restarts the outage of a node that has left, because a spare can join again with the same ID.
func (p *peerSet) forgetFormerMembers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for nodeID, known := range p.peers {
		if catalog.FindMember(p.metadata.Members, nodeID) == nil {
			known.failingSince = time.Time{}
		}
	}
}

func (p *peerSet) exchange(
	ctx context.Context, node *bulkmoverpb.NodeAddress, known *peer, own *clusterpb.ReplicaStatus,
) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var answer *clusterpb.ReplicaStatus
	connection, err := p.pool.Get(clusterpb.NewPeerAddress(p.group, node.Id, node.Address), transport.ClassControl)
	if err == nil {
		answer, err = clustergrpc.NewPeerClient(connection).ExchangeStatus(ctx, own)
	}
	if err == nil {
		err = p.mergeStatus(answer)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		interval := exchangeInterval
		if notify.GetActivity(ctx).IsIdle() {
			interval = notify.IdlePollInterval
		}
		known.recordAnswer(answer, own.AppliedIndex, p.appliedIndex, interval, time.Now())
		return
	}
	known.recordFailure(time.Now())
	if code := status.Code(err); known.lastError != err.Error() &&
		(code == codes.InvalidArgument || code == codes.FailedPrecondition) {
		known.lastError = err.Error()
		p.logger.Error("a peer does not belong to this group", "peer", node.Id, "error", err)
	}
}

// mergeStatus learns the membership and acknowledged states in another member's status.
func (p *peerSet) mergeStatus(other *clusterpb.ReplicaStatus) error {
	if other.Group != p.group {
		return bulkmoverpb.NewInvalid("node %d is in group %d and node %d is in group %d",
			other.NodeId, other.Group, p.nodeID, p.group)
	}
	p.mutex.RLock()
	incarnation, otherIncarnation := admission.GetIncarnation(p.metadata.InitialMembers), admission.GetIncarnation(other.InitialMembers)
	p.mutex.RUnlock()
	if incarnation != 0 && otherIncarnation != 0 && incarnation != otherIncarnation {
		return bulkmoverpb.NewInvalid("the disk of node %d or %d is from before a rebuild of group %d",
			other.NodeId, p.nodeID, p.group)
	}
	p.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		metadata.UnprovenStartId = max(metadata.UnprovenStartId, other.UnprovenStartId)
	})
	// An accepted restore invalidates all earlier knowledge, so only replicas with equal restore counts share any.
	if !admission.IsUninitialized(other) {
		p.observeRestoreCount(other.RestoreCount, other.RestoreInProgress, other.RestoredNodeIds...)
	}
	if other.RestoreCount != p.restoreCount {
		return nil
	}
	if findings := p.getFindings(); !findings.IsFromForgottenGroup(other) {
		p.observeMembers(other.NewestMembers, other.NewestMembersPosition)
	}
	p.budget.ObservePeer(other.NodeId, other.LeaderNodeId == other.NodeId, other.Pacing)
	for replicaID, acknowledged := range other.AcknowledgedStates {
		p.recordAcknowledgedState(replicaID, acknowledged)
	}
	return nil
}

// recordAcknowledgedState raises the lower bound on what a replica has made durable.
func (p *peerSet) recordAcknowledgedState(replicaID uint64, seen *clusterpb.AcknowledgedState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	acknowledged := p.metadata.AcknowledgedStates[replicaID]
	if acknowledged == nil {
		if member := catalog.FindMember(p.metadata.Members,
			getNodeID(replicaID)); member.GetReplicaId() != replicaID && replicaID != p.metadata.ReplicaId {
			return
		}
		acknowledged = &clusterpb.AcknowledgedState{}
		p.metadata.AcknowledgedStates[replicaID] = acknowledged
	}
	admission.RaiseAcknowledgedState(acknowledged, seen)
}

func (p *peerSet) getReplicaID() uint64 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.metadata.ReplicaId
}

// getMetadata returns a copy of the metadata, without the acknowledged states of replicas that have left.
func (p *peerSet) getMetadata() *clusterpb.ReplicaMetadata {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getMetadataLocked()
}

func (p *peerSet) getMetadataLocked() *clusterpb.ReplicaMetadata {
	for replicaID := range p.metadata.AcknowledgedStates {
		member := catalog.FindMember(p.metadata.Members, getNodeID(replicaID))
		if p.membersPosition != nil && member.GetReplicaId() != replicaID && replicaID != p.metadata.ReplicaId {
			delete(p.metadata.AcknowledgedStates, replicaID)
		}
	}
	return proto.CloneOf(p.metadata)
}

func (p *peerSet) updateMetadata(update func(*clusterpb.ReplicaMetadata)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(p.metadata)
}

// ExchangeStatus answers another member's status with this replica's.
func (r *Replica) ExchangeStatus(other *clusterpb.ReplicaStatus) (*clusterpb.ReplicaStatus, error) {
	if err := r.peers.mergeStatus(other); err != nil {
		return nil, err
	}
	r.observeRollback(other)
	answer := r.GetStatus()
	answer.IsChangingMembers = r.observeShutdown(other)
	answer.HeldToken = r.exchangeToken(other)
	return answer, nil
}
