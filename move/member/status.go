package member

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// exchangeInterval lets a member learn of its leader's pacing pause before that begins.
	exchangeInterval = 100 * time.Millisecond
	// A peer whose latest status is older than statusLifetime counts as down.
	statusLifetime = time.Second
	// handoverInterval is the time between a leader's checks for a lagging partition.
	handoverInterval = time.Second
)

type receivedStatus struct {
	status     *clusterpb.ReplicaStatus
	receivedAt time.Time
}

type peerServer struct {
	grpcpeer.Server
	member *Member
}

// ExchangeStatus returns an empty status, because each member sends its own.
func (s peerServer) ExchangeStatus(
	_ context.Context, other *clusterpb.ReplicaStatus,
) (*clusterpb.ReplicaStatus, error) {
	m := s.member
	m.Budget.ObservePeer(other.NodeId, other.LeaderNodeId == other.NodeId, other.Pacing)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statuses[other.NodeId], m.flushIndex = receivedStatus{other, time.Now()}, max(m.flushIndex, other.FlushIndex)
	return &clusterpb.ReplicaStatus{}, nil
}

func (m *Member) getOwnStatus() *clusterpb.ReplicaStatus {
	status := &clusterpb.ReplicaStatus{
		NodeId: m.config.Address.GetNodeID(), LeaderNodeId: m.config.Group.GetLeadership().NodeID,
		Pacing: m.Budget.GetReport(), Node: &messagepb.NodeStatus{MaxClusterVersion: clusterpb.MaxClusterVersion},
	}
	m.InspectCatalog(func(_ *catalog.Catalog, appliedIndex uint64) { status.AppliedIndex = appliedIndex })
	stores := m.GetStatus(status.AppliedIndex)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status.DurableIndex, status.LaggingStoreIds, status.FlushIndex =
		stores.DurableIndex, stores.LaggingIDs, m.flushIndex
	status.TruncatedStoreIds, status.RepairingStoreIds = stores.TruncatedIDs, stores.RepairingIDs
	return status
}

// getMemberStatus is a catalog.StatusGetter.
func (m *Member) getMemberStatus(member *clusterpb.Member) *clusterpb.ReplicaStatus {
	if member.NodeId == m.config.Address.GetNodeID() {
		return m.getOwnStatus()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if received := m.statuses[member.NodeId]; time.Since(received.receivedAt) < statusLifetime {
		return received.status
	}
	return nil
}

// runExchanges sends the member's status to its peers. A call does not delay the next, so at most
// statusLifetime/exchangeInterval are in progress for each peer.
func (m *Member) runExchanges(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for notify.Sleep(ctx, exchangeInterval) == nil {
		own := m.getOwnStatus()
		for _, address := range m.GetPeers().ListAddresses() {
			calls.Go(func() {
				_, _ = transfer.CallOnce[*clusterpb.ReplicaStatus](ctx, m.CallPeer, address, own, statusLifetime)
			})
		}
	}
}

// runFlushes flushes the stores while a member waits for that.
func (m *Member) runFlushes(ctx context.Context) {
	for notify.Sleep(ctx, exchangeInterval) == nil {
		if own := m.getOwnStatus(); own.DurableIndex >= own.FlushIndex || own.AppliedIndex < own.FlushIndex {
			continue
		}
		snapshot, err := m.CaptureSnapshot()
		if err == nil {
			err = m.Flush(ctx, snapshot.Index, snapshot.lastIndexes)
		}
		if err != nil && ctx.Err() == nil {
			m.config.Logger.Error("flushing the stores failed, and will be retried", "error", err)
		}
	}
}

// runHandovers hands the leadership to a peer while this member cannot serve a partition and the peer can.
func (m *Member) runHandovers(ctx context.Context) {
	canServe := func(status *clusterpb.ReplicaStatus) bool {
		return status.GetLeaderNodeId() != 0 && !m.ContainsOwnedStore(status.LaggingStoreIds)
	}
	for notify.Sleep(ctx, handoverInterval) == nil {
		if !m.config.Group.GetLeadership().IsLeader || canServe(m.getOwnStatus()) {
			continue
		}
		for _, member := range m.GetMembers() {
			if member.Voter && canServe(m.getMemberStatus(member)) &&
				m.config.Group.TransferLeader(ctx, member.NodeId) == nil {
				break
			}
		}
	}
}

// Snapshot is the whole of the host's Raft snapshot. The host stores its Encode, and passes that to RestoreSnapshot.
type Snapshot struct {
	Index       uint64
	Catalog     []byte
	lastIndexes map[uint64]uint64
}

// Encode returns Index as 8 big-endian bytes, and then Catalog, which has the format's version.
func (s Snapshot) Encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, s.Index), s.Catalog...)
}

// RestoreSnapshot calls Restore with the snapshot whose Encode is the content of input.
func (m *Member) RestoreSnapshot(input io.Reader) error {
	var index uint64
	if err := binary.Read(input, binary.BigEndian, &index); err != nil {
		return fmt.Errorf("read the snapshot's index: %w", err)
	}
	encoded, err := io.ReadAll(input)
	if err != nil {
		return fmt.Errorf("read the snapshot's catalog: %w", err)
	}
	restored, err := catalog.Decode(encoded)
	if err == nil {
		m.Restore(restored, index)
	}
	return err
}

// CaptureSnapshot returns the snapshot after the latest Apply. The host stores it only after WaitUntilTruncatable.
func (m *Member) CaptureSnapshot() (snapshot Snapshot, err error) {
	m.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		snapshot.Index, snapshot.lastIndexes = appliedIndex, current.GetLastIndexes()
		snapshot.Catalog, err = current.Encode()
	})
	return snapshot, err
}

// WaitUntilTruncatable returns nil once the log through snapshot is no longer needed: this member has flushed the
// stores that are not lagging, and a majority has flushed each store. The lagging ones are repaired from then on.
func (m *Member) WaitUntilTruncatable(ctx context.Context, snapshot Snapshot) error {
	m.mutex.Lock()
	m.flushIndex = max(m.flushIndex, snapshot.Index)
	m.mutex.Unlock()
	for m.getOwnStatus().DurableIndex < snapshot.Index ||
		!catalog.IsMajorityDurable(m.GetMembers(), m.getMemberStatus, snapshot.Index) {
		if err := notify.Sleep(ctx, exchangeInterval); err != nil {
			return fmt.Errorf("wait until a majority has flushed index %d: %w", snapshot.Index, err)
		}
	}
	m.SkipTruncatedCommands(snapshot.lastIndexes)
	return nil
}
