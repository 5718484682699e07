package control

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// requestFormation does what an empty node of group 1 does, and returns nil if it may form incarnation.
func (c *testCluster) requestFormation(incarnation uint64) error {
	nodeIDs := listNodeIDs(c.groups[1].nodes)
	progress, err := RecorderServer{Service: c.getLeader()}.GetGroupProgress(c.t.Context(), &clusterpb.GetGroupProgressRequest{
		Group: 1, NodeId: nodeIDs[0], FormingIncarnation: incarnation, FormingNodeIds: nodeIDs,
	})
	if err != nil {
		return err
	}
	return CheckFormation(progress, nodeIDs, incarnation)
}

// attemptRebuild sends request for timeout while empty nodes ask to form incarnation, and reports whether they may.
func (c *testCluster) attemptRebuild(request *bulkmoverpb.RebuildGroupRequest, incarnation uint64, timeout time.Duration) bool {
	var call sync.WaitGroup
	defer call.Wait()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	leader := c.waitForSession()
	call.Go(func() { _, _ = leader.RebuildGroup(ctx, request) })
	for notify.Sleep(ctx, 10*time.Millisecond) == nil {
		if c.requestFormation(incarnation) == nil {
			return true
		}
	}
	return false
}

func TestRebuildPermitsOneIncarnationAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	const permitted, later = 100, 200
	c := startCluster(t, 1, Config{})
	c.waitForSession().session.Load().recorder.RecordStatus(newProgressStatus(1, 1))
	c.groups[1].setLeader(0)
	requireErrorText(t, c.requestFormation(permitted), "bulkmover group rebuild 1 --yes")

	request := &bulkmoverpb.RebuildGroupRequest{Group: 1, SequenceNumber: c.getSequenceNumber()}
	requireEqual(t, "whether the rebuild is permitted", c.attemptRebuild(request, permitted, waitTimeout), true)
	c.log.changeLeader()
	current := c.waitForSession().session.Load()
	requireNoError(t, c.requestFormation(permitted))
	requireErrorText(t, checkNotSuperseded(current.recorder.GetProgress(1), 1<<32), "before its rebuild")
	requireEqual(t, "whether the repeated request permits other disks", c.attemptRebuild(request, later, time.Second), false)

	status := newProgressStatus(1, 1)
	status.Incarnation = permitted
	current.recorder.RecordStatus(status)
	requireErrorText(t, c.requestFormation(permitted), "bulkmover group rebuild 1 --yes")
}

func TestRebuildIsRefusedUnlessEmptyNodesWait(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	requireRefusal(c, (*Service).RebuildGroup, &bulkmoverpb.RebuildGroupRequest{Group: 2}, reasonNotFound, "does not exist")
	c.groups[1].setLeader(0)
	// The volumes can have been mounted since this request.
	requireErrorText(t, c.requestFormation(100), "group rebuild")
	requireRefusal(c, (*Service).RebuildGroup, &bulkmoverpb.RebuildGroupRequest{Group: 1}, reasonInvalid, "do not wait")
}
