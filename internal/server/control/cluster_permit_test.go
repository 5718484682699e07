package control

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// startEmptyCluster leaves group 1 unregistered. Control node 3 has permit, and the others have a one-time permit.
func startEmptyCluster(t *testing.T, permit clusterpb.ClusterPermit) *testCluster {
	c := &testCluster{t: t, log: &memoryLog{term: 1, records: map[string][]byte{}}}
	c.groups = []*fakeGroup{startFakeGroup(t, 0, c.log), startFakeGroup(t, 1, c.log)}
	c.setPermit(permit)
	c.startServices(Config{})
	return c
}

func (c *testCluster) setPermit(permit clusterpb.ClusterPermit) {
	c.groups[0].runLocked(func() { c.groups[0].permits = map[uint64]clusterpb.ClusterPermit{3: permit} })
}

// requireNoDenial requires a retryable refusal with expectedText of each request that would deny or omit an object.
func (c *testCluster) requireNoDenial(expectedText string) {
	c.t.Helper()
	leader, ctx, partition := c.waitForSession(), c.t.Context(), &bulkmoverpb.PartitionRequest{Name: "later"}
	for name, err := range map[string]error{
		"Lookup":           getError(leader.Lookup(ctx, &bulkmoverpb.LookupRequest{Partition: partition.Name})),
		"GetPartition":     getError(leader.GetPartition(ctx, partition)),
		"VerifyPartition":  getError(leader.VerifyPartition(ctx, partition)),
		"ListPartitions":   getError(leader.ListPartitions(ctx, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})),
		"ListMoves":        getError(leader.ListMoves(ctx, &bulkmoverpb.ListMovesRequest{})),
		"GetMove":          getError(leader.GetMove(ctx, &bulkmoverpb.MoveRequest{Id: 70})),
		"SetGroupDraining": getError(leader.SetGroupDraining(ctx, &bulkmoverpb.SetGroupDrainingRequest{Group: 7})),
		"RemoveNode":       getError(leader.RemoveNode(ctx, &bulkmoverpb.RemoveNodeRequest{NodeId: 70})),
	} {
		if !bulkmoverpb.GetRefusal(err).IsRetryable() || !strings.Contains(err.Error(), expectedText) {
			c.t.Errorf("%s returned %v; expected a retryable refusal with %q", name, err, expectedText)
		}
	}
}

func TestEmptyRecordsStartNoClusterWhileANodeLacksAPermit(t *testing.T) {
	t.Parallel()
	const expectedText = "node 3 has no permit for a new cluster"
	c := startEmptyCluster(t, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	c.waitForConflict(controlGroupID, expectedText)
	time.Sleep(emptyRecordsPeriod) // No timeout may replace the permit.
	c.requireNoDenial(expectedText)
	registration := &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: c.groups[1].nodes}
	requireErrorText(t, getError(c.getLeader().AddGroup(t.Context(), registration)), expectedText)
	requireErrorText(t, getError(c.getLeader().UpdateBalancer(t.Context(), &bulkmoverpb.UpdateBalancerRequest{})), expectedText)
	requireErrorText(t, getError(RecorderServer{Service: c.getLeader()}.GetGroupProgress(t.Context(),
		&clusterpb.GetGroupProgressRequest{Group: 2, NodeId: 7, FormingIncarnation: 100})), expectedText)

	c.setPermit(clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME)
	mustCall(c, (*Service).AddGroup, registration)
	c.setPermit(clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	c.log.changeLeader()
	c.createPartition("p", 1)
}

func TestOldOrUnconfirmedRecordsDenyAndOmitNothing(t *testing.T) {
	c := startRestorableCluster(t)
	restoreRecords := c.backUpRecords()
	c.createPartition("later", 2)
	c.groups[2].setLeader(0)
	restoreRecords()
	c.waitForConflict(controlGroupID, "--lost-groups 2'")
	c.requireNoDenial("unconfirmed")

	c.resumeGroup(2)
	waitUntil(t, "the records are old", func() bool { return c.waitForSession().session.Load().findOldRecords() != "" })
	c.requireNoDenial("disks are old")
}
