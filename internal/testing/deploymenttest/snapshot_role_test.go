package deploymenttest

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func TestSnapshotTokenIsValidOnlyForItsRoleAtEveryNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{GroupCount: 1, TLS: true})
	request := &bulkmoverpb.SnapshotRequest{Partition: "p"}
	for _, step := range []struct {
		role          security.Role
		expectedError string
	}{{security.RoleClient, ""}, {security.RoleAdmin, "another role"}, {security.RoleMonitor, "permission denied"}} {
		caller, err := client.New(c.GetEndpoints(), client.WithCertificates(c.GetCertificateDirectory(step.role)))
		requireNoError(t, err)
		t.Cleanup(caller.Close)
		if request.SnapshotToken == nil {
			opened, err := bulkmoverpb.NewKVClient(caller).OpenSnapshot(newStepContext(t),
				&bulkmoverpb.OpenSnapshotRequest{Partition: "p", LeaseMs: 600_000})
			requireNoError(t, err)
			request.SnapshotToken = opened.SnapshotToken
		}
		for _, node := range c.GetNodes() {
			err := caller.InvokeNode(newStepContext(t), node.Address, bulkmoverpb.KV_RenewSnapshot_FullMethodName,
				request, &bulkmoverpb.SnapshotResponse{})
			if (err == nil) != (step.expectedError == "") || err != nil && !strings.Contains(err.Error(), step.expectedError) {
				t.Errorf("role %s got %v at node %d; expected %q", step.role, err, node.ID, step.expectedError)
			}
		}
	}
}
