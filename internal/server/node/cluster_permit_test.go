package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOneTimePermitCoversOnlyItsFirstDataDirectory(t *testing.T) {
	config := Config{ClusterID: "c", ID: 1, PermitDirectory: filepath.Join(t.TempDir(), "permit"), Logger: slog.New(slog.DiscardHandler)}
	requirePermit := func(replicaID uint64, expected clusterpb.ClusterPermit) {
		t.Helper()
		if actual := claimClusterPermit(config, replicaID); actual != expected {
			t.Fatalf("replica %d has %v; expected %v", replicaID, actual, expected)
		}
	}
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	requireSuccess(WriteClusterPermit(config.PermitDirectory, "other", config.ID))
	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)

	// A claim that cannot be stored gives no permit.
	requireSuccess(WriteClusterPermit(config.PermitDirectory, config.ClusterID, config.ID))
	temporaryPath := filepath.Join(config.PermitDirectory, permitClaimFile+".tmp")
	requireSuccess(os.MkdirAll(filepath.Join(temporaryPath, "child"), 0o700))
	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	requireSuccess(os.RemoveAll(temporaryPath))

	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME)
	requireSuccess(WriteClusterPermit(config.PermitDirectory, config.ClusterID, config.ID))
	requirePermit(11, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME)

	requireSuccess(os.WriteFile(filepath.Join(config.PermitDirectory, permitClaimFile), nil, 0o600))
	requirePermit(10, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	config.HasReusablePermit = true
	requirePermit(11, clusterpb.ClusterPermit_CLUSTER_PERMIT_REUSABLE)
}
