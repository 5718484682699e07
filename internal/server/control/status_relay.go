package control

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

// runRelayedPolls records the progress of the groups that only other nodes reach, until the session ends.
func (s *session) runRelayedPolls() {
	for notify.Sleep(s.ctx, groupPollInterval) == nil {
		isSilent := func(target *group) bool { return !target.getLatestPoll().isAnswered }
		s.callDataGroups(isSilent, func(ctx context.Context, target *group) {
			if status := s.fetchRelayedStatus(ctx, target); status != nil {
				s.recorder.RecordIndirectStatus(status)
			}
		})
	}
}

// listRelays returns the control nodes, and the nodes of one data group that answers.
func (s *session) listRelays() []clusterpb.PeerAddress {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	relays := nodelist.ListCallAddresses(s.groups[controlGroupID].record)
	for id, other := range s.groups {
		if id != controlGroupID && other.getLatestPoll().isAnswered {
			return slices.Concat(relays, nodelist.ListCallAddresses(other.record))
		}
	}
	return relays
}

// fetchRelayedStatus returns the status of target if another node reaches its leader, and otherwise nil. It serves
// only reports: the control leader still cannot send the group a command.
func (s *session) fetchRelayedStatus(ctx context.Context, target *group) (relayed *bulkmoverpb.GroupStatus) {
	if s.isAwaitingAdmission(target) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &clusterpb.GetGroupStatusRequest{
		RelayedGroup: &clusterpb.GroupAddress{Id: target.id, Nodes: s.getNodes(target)}, Progress: s.recorder.GetProgress(target.id),
		ControlRebuildId: target.rebuildID,
	}
	var calls sync.WaitGroup
	var firstAnswer sync.Once
	for _, address := range s.listRelays() {
		calls.Go(func() {
			connection, err := s.Pool.Get(address, transport.ClassControl)
			if err != nil {
				return
			}
			if status, err := clustergrpc.NewPeerClient(connection).GetGroupStatus(ctx, request); err == nil && status.Id == target.id {
				firstAnswer.Do(func() { relayed = status })
				cancel()
			}
		})
	}
	calls.Wait()
	if relayed != nil {
		relayed.Conflicts = []string{fmt.Sprintf("Group %d has a leader that other nodes reach, but the control leader does not. "+
			"Commands for it wait; check the network between them.", target.id)}
	}
	return relayed
}
