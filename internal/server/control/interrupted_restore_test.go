package control

import (
	"context"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
)

// reportOldDisk keeps a node of group 1 fenced until stopReports returns.
func (c *testCluster) reportOldDisk(current *session) (stopReports func()) {
	nodeID := c.groups[1].nodes[0].Id
	report := &clusterpb.GetGroupProgressRequest{Group: 1, NodeId: nodeID, Incarnation: 1, FenceReason: "the disk is old"}
	current.recorder.RecordAdmissionWaitReport(report)
	ctx, cancel := context.WithCancel(c.t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for notify.Sleep(ctx, retryInterval) == nil {
			current.recorder.RecordAdmissionWaitReport(report)
		}
		current.recorder.RecordAdmissionWaitReport(&clusterpb.GetGroupProgressRequest{NodeId: nodeID})
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func TestInterruptedAcceptanceChangesNothing(t *testing.T) {
	c := startRestorableCluster(t)
	current := c.waitForSession().session.Load()
	defer c.reportOldDisk(current)()
	// The group has a leader, whose answer follows the interruption.
	c.groups[1].mutex.Lock()
	defer c.groups[1].mutex.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, request := range []*bulkmoverpb.AcceptRestoreRequest{{Group: 1}, {LostGroups: []uint64{1}}} {
		_, _ = (&orderedAction{session: current, object: controlrecord.FormatProgressKey(request.Group)}).acceptRestore(ctx, request)
	}
	target, err := current.getGroup(1)
	requireNoError(t, err)
	requireEqual(t, "the restore count", current.recorder.GetProgress(1).RestoreCount, 0)
	requireEqual(t, "whether the group is declared lost", current.getGroupRecord(target).IsDeclaredLost, false)
}

func TestConcurrentAttemptsAcceptOneRestore(t *testing.T) {
	c := startRestorableCluster(t)
	c.groups[1].setLeader(0)
	current := c.waitForSession().session.Load()
	stopReports := c.reportOldDisk(current)
	request := &bulkmoverpb.AcceptRestoreRequest{Group: 1, SequenceNumber: c.getSequenceNumber()}
	results := make(chan error, 2)
	for range cap(results) {
		go func() {
			_, err := c.getLeader().AcceptRestore(t.Context(), request)
			results <- err
		}()
		// The second attempt starts during the first one's poll, and continues after its acceptance.
		_ = notify.Sleep(t.Context(), pollTimeout/3)
	}
	waitUntil(t, "the restore is accepted", func() bool { return logprogress.IsForcedRecoveryInProgress(current.recorder.GetProgress(1)) })
	restoreCount := current.recorder.GetProgress(1).RestoreCount
	stopReports()
	_ = notify.Sleep(t.Context(), pollTimeout/2)
	c.resumeGroup(1)
	for range cap(results) {
		if err := <-results; isRejected(err) {
			t.Errorf("an attempt of the accepted restore was refused: %v", err)
		}
	}
	requireEqual(t, "the restore count", current.recorder.GetProgress(1).RestoreCount, restoreCount)
}
