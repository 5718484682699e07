package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// A record that was made from a registry has the nodes that its group had at its first operation. They can all have been
// replaced since, and the group can have been removed. Such a record therefore assigns no spare, and follows the nodes' reports.

// isMembershipProvisional reports whether the group has shown these records neither a leader nor an accepted restore.
func (s *session) isMembershipProvisional(target *group) bool {
	return s.recorder.GetProgress(target.id).Incarnation == 0 && !ownership.HasReported(s.getGroupRecord(target), s.getUnprovenStartID())
}

// adoptReportedMembers gives a provisional record the members in the most recent log among request and the other reports
// of waiting nodes. If no node has a log, it takes the nodes that ask to form the group. Either needs an operator's command to serve.
func (s *session) adoptReportedMembers(request *clusterpb.GetGroupProgressRequest) error {
	target, err := s.getGroup(request.Group)
	if err != nil || target.id == controlGroupID || len(request.Members) == 0 || !s.isMembershipProvisional(target) || target.getLatestPoll().hasLeader {
		return nil
	}
	latest := request
	reports := s.recorder.ListAdmissionWaitReports(target.id)
	for _, nodeID := range slices.Sorted(maps.Keys(reports)) {
		if report := reports[nodeID].GetGroupProgressRequest; len(report.Members) > 0 && compareReportedLogs(report, latest) > 0 {
			latest = report
		}
	}
	record, nodes, learnerIDs := s.getGroupRecord(target), nodelist.SortNodes(latest.Members), slices.Sorted(slices.Values(latest.LearnerIds))
	if nodelist.ValidateNodes(nodes) != nil || nodelist.HasSameNodes(nodes, record.Nodes) && slices.Equal(learnerIDs, record.LearnerIds) {
		return nil
	}
	return s.saveMembership(target, nodes, learnerIDs...)
}

func compareReportedLogs(a, b *clusterpb.GetGroupProgressRequest) int {
	return cmp.Or(cmp.Compare(a.RestoreCount, b.RestoreCount),
		cmp.Compare(a.LogEnd.GetTerm(), b.LogEnd.GetTerm()), cmp.Compare(a.LogEnd.GetIndex(), b.LogEnd.GetIndex()))
}

// isMembershipConfirmed reports whether the record of target is from the group itself, and not from a registry or from
// control disks that can be old.
func (s *session) isMembershipConfirmed(target *group) bool {
	record := s.getGroupRecord(target)
	return s.recorder.GetProgress(target.id).Incarnation != 0 && ownership.HasReported(record, s.getUnprovenStartID()) && !record.IsDeclaredLost
}
