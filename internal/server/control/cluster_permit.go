package control

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// Control nodes with empty data directories elect a leader, which a rebuild needs. But they cannot tell a new cluster from
// unmounted volumes. Empty records therefore let no data group form or register unless every control node has a permit, and
// they never deny anything. The first registration or a rebuild ends that state. See journal/bug-unmounted-cluster.md.

// permitCheck is why empty records may not start a new cluster yet. Its zero value permits that.
type permitCheck struct {
	refusal error
	// isMissing means that a node has reported that it has no permit, which only an operator can change.
	isMissing bool
}

// areRecordsEmpty reports whether the records have never had a data group or a rebuild. It requires mutex.
func (s *session) areRecordsEmpty() bool {
	return len(s.groups) == 1 && len(s.removedGroupIDs) == 0 && s.rebuild == nil
}

// startPermitChecks must precede the session's first call. If the records are empty, it sets s.permit until that has no refusal.
func (s *session) startPermitChecks() {
	s.mutex.RLock()
	isEmpty := s.areRecordsEmpty()
	s.mutex.RUnlock()
	if isEmpty && !s.updatePermitCheck() {
		s.workers.Go(func() {
			for isPermitted := false; !isPermitted && notify.Sleep(s.ctx, retryInterval) == nil; {
				isPermitted = s.updatePermitCheck()
			}
		})
	}
}

func (s *session) updatePermitCheck() (isPermitted bool) {
	check := s.fetchPermitCheck()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if check.isMissing && !s.permit.isMissing {
		s.Logger.Error(getMessage(check.refusal))
	}
	s.permit = check
	return check.refusal == nil
}

func (s *session) fetchPermitCheck() (check permitCheck) {
	var isReusable bool
	for _, node := range s.Store.GetMembers().GetNodes() {
		ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
		status := s.fetchReplicaStatus(ctx, controlGroupID, node)
		cancel()
		switch permit := status.GetClusterPermit(); {
		case status == nil:
			check.refusal = bulkmoverpb.NewUnavailable("the directory is empty, and a new cluster needs the permit of "+
				"control node %d, which does not answer", node.Id)
		case permit == clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE:
			return permitCheck{isMissing: true, refusal: bulkmoverpb.NewUnavailable("the control group has formed from empty data "+
				"directories, and node %d has no permit for a new cluster. Restart the control nodes with their volumes mounted; "+
				"if those are lost, run 'bulkmover group rebuild 0 --yes'. Only if the cluster is new, restart them once with "+
				"BULKMOVER_NEW_CLUSTER=1 in their environment", node.Id)}
		case permit != clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME:
			isReusable = true
		}
	}
	// A reusable permit can remain from an earlier cluster, whose running groups then announce themselves.
	if check.refusal == nil && isReusable && time.Since(s.loadTime) < emptyRecordsPeriod {
		check.refusal = newIncompleteDirectoryRefusal()
	}
	return check
}
