package control

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// memberLog is the end of one node's log, and the IDs of its members in order.
type memberLog struct {
	term, index uint64
	nodeIDs     []uint64
}

// selectRestoredNodes returns GroupProgress.restored_node_ids: the members in the most recent log among the recorded
// nodes of target that run.
func (s *session) selectRestoredNodes(ctx context.Context, target *group) []uint64 {
	nodes, reports := s.getNodes(target), s.recorder.ListAdmissionWaitReports(target.id)
	recordedIDs := (&clusterpb.GroupAddress{Nodes: nodes}).NewRoute().NodeIds
	if !slices.ContainsFunc(recordedIDs, func(id uint64) bool {
		return reports[id].GetFenceReason() != "" && !slices.Equal(reports[id].LogNodeIds, recordedIDs)
	}) {
		return recordedIDs
	}
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	logs := make([]memberLog, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		if report := reports[node.Id]; report.GetLogEnd() != nil {
			logs[index] = memberLog{report.LogEnd.Term, report.LogEnd.Index, report.LogNodeIds}
		} else {
			calls.Go(func() { logs[index] = s.fetchMemberLog(ctx, target.id, node) })
		}
	}
	calls.Wait()
	return slices.MaxFunc(logs, func(a, b memberLog) int {
		return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
	}).nodeIDs
}

// fetchReplicaStatus returns nil if node does not answer.
func (s *session) fetchReplicaStatus(ctx context.Context, groupID uint64, node *bulkmoverpb.NodeAddress) *clusterpb.ReplicaStatus {
	connection, err := s.Pool.Get(clusterpb.NewPeerAddress(groupID, node.Id, node.Address), transport.ClassControl)
	if err != nil {
		return nil
	}
	status, _ := clustergrpc.NewPeerClient(connection).ExchangeStatus(ctx, &clusterpb.ReplicaStatus{Group: groupID})
	return status
}

// fetchMemberLog returns a zero memberLog if node does not answer before ctx ends.
func (s *session) fetchMemberLog(ctx context.Context, groupID uint64, node *bulkmoverpb.NodeAddress) memberLog {
	status := s.fetchReplicaStatus(ctx, groupID, node)
	for ; status == nil; status = s.fetchReplicaStatus(ctx, groupID, node) {
		if notify.Sleep(ctx, retryInterval) != nil {
			return memberLog{}
		}
	}
	members := clusterpb.NewGroupAddress(groupID, status.NewestMembers)
	return memberLog{status.LastLogTerm, status.LastLogIndex, members.NewRoute().NodeIds}
}

// hasOtherRestoredNodes reports whether the restore in progress excludes a node that a new one would include, because
// the operator has started or stopped nodes since.
func (s *session) hasOtherRestoredNodes(ctx context.Context, target *group) bool {
	restoredIDs := s.recorder.GetProgress(target.id).RestoredNodeIds
	if len(restoredIDs) == 0 {
		return false
	}
	reports := s.recorder.ListAdmissionWaitReports(target.id)
	return slices.ContainsFunc(s.selectRestoredNodes(ctx, target), func(id uint64) bool {
		return reports[id].GetFenceReason() != "" && !slices.Contains(restoredIDs, id)
	})
}
