package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// A damaged log is an old disk: its replica is fenced, and discards nothing until its group has granted it a new
// replica ID or an operator has accepted a restore. Meanwhile it repairs the log from its peers, which needs no quorum.

// errStorePastDamage is part of Replica.logDamage if the log must not be cut at its damage. A store that is ahead of its
// log counts as another history's, and would be replaced.
var errStorePastDamage = errors.New("a partition may have writes past the damage, so no restore can use this log; " +
	"if the other nodes are no majority, run 'bulkmover node export' and rebuild the group")

// hasStorePastLog reports whether any store has applied an entry that the log lacks, or cannot be read. No store may be
// open.
func (r *Replica) hasStorePastLog() bool {
	stores := partition.Directory{Engine: r.config.Engine, Path: r.getStoresDirectory()}
	lastIndex, _ := r.log.GetLastPosition()
	ids, err := stores.ListStores()
	return err != nil || slices.ContainsFunc(ids, func(id uint64) bool {
		store, err := stores.OpenStore(id)
		if err != nil {
			return true
		}
		defer store.Close()
		return store.GetState().AppliedIndex > lastIndex
	})
}

// ReadLogEntries answers another member's repairLog.
func (r *Replica) ReadLogEntries(request *clusterpb.ReadLogEntriesRequest) (*clusterpb.ReadLogEntriesResponse, error) {
	var neighbors []raftlog.Position
	for _, neighbor := range request.Neighbors {
		neighbors = append(neighbors, raftlog.Position{Index: neighbor.Index, Term: neighbor.Term})
	}
	entries, err := r.log.ReadIntactEntries(request.FirstIndex, request.EndIndex, maxMessageBytes, neighbors)
	if err != nil {
		return nil, bulkmoverpb.NewUnavailable("node %d cannot read log index %d: %v",
			r.config.NodeID, request.FirstIndex, err)
	}
	response := &clusterpb.ReadLogEntriesResponse{Entries: make([][]byte, len(entries))}
	for index, entry := range entries {
		if response.Entries[index], err = proto.Marshal(entry); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// repairLog returns ErrReopen if it has repaired any gap of the log, and otherwise nil.
func (r *Replica) repairLog(ctx context.Context) (result error) {
	for _, gap := range r.log.ListGaps() {
		for _, node := range r.peers.listOtherNodes() {
			// A node of another incarnation, whose indexes and terms mean other entries, is not live.
			known := r.peers.getPeer(node.Id)
			if !known.isLive {
				continue
			}
			// A log that can have lost a vote is unproven. With a leader, a new replica ID is the safer way, and an
			// earlier restore count would not match the entries.
			if gap.MayHideState() && known.status.LeaderNodeId == 0 && known.status.RestoreCount == r.peers.restoreCount {
				if err := r.config.SyncMarker.WritePosition(syncmarker.Position{}); err != nil {
					return err
				}
				gap = gap.AcceptStateLoss()
			}
			err := r.log.RepairGap(gap, func(low, high uint64, neighbors []raftlog.Position) ([]*raftpb.Entry, error) {
				return r.fetchLogEntries(ctx, node.Id, low, high, neighbors)
			})
			if err == nil {
				r.logger.Warn("repaired a damaged part of the Raft log", "peer", node.Id)
				result = ErrReopen
				break
			}
			r.logger.Debug("cannot repair a damaged part of the Raft log", "peer", node.Id, "error", err)
		}
	}
	return result
}

// replaceLostTerm handles entries from a peer whose term is above the hard state's. The replica can have voted in that
// term, so it goes on from a later one.
func (r *Replica) replaceLostTerm() error {
	hardState, _, err := r.log.InitialState()
	if _, lastTerm := r.log.GetLastPosition(); err != nil || r.logDamage != nil || hardState.GetTerm() >= lastTerm {
		return err
	}
	return r.skipToUnusedTerm()
}

func (r *Replica) fetchLogEntries(
	ctx context.Context, nodeID, low, high uint64, neighbors []raftlog.Position,
) ([]*raftpb.Entry, error) {
	request := &clusterpb.ReadLogEntriesRequest{FirstIndex: low, EndIndex: high}
	for _, neighbor := range neighbors {
		request.Neighbors = append(request.Neighbors, &clusterpb.LogPosition{Index: neighbor.Index, Term: neighbor.Term})
	}
	connection, err := r.config.Pool.Get(r.peers.getAddress(nodeID), transport.ClassControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	response, err := clustergrpc.NewPeerClient(connection).ReadLogEntries(ctx, request)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(response.Entries))
	for index, data := range response.Entries {
		entries[index] = &raftpb.Entry{}
		if err := proto.Unmarshal(data, entries[index]); err != nil {
			return nil, fmt.Errorf("decode a log entry of node %d: %w", nodeID, err)
		}
	}
	return entries, nil
}
