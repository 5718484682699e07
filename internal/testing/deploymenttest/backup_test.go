package deploymenttest

import (
	"testing"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func TestBackupAndRestoreUseTLSAndNeedAdminRole(t *testing.T) {
	c, location := startCluster(t, localcluster.Config{TLS: true}), t.TempDir()
	c.writeRecords(t, 0, 100)
	requireSuccess(t, c.addClientFlags("backup", "create", "p", location)...)
	for _, role := range []security.Role{security.RoleClient, security.RoleMonitor} {
		certificates := "--certs=" + c.GetCertificateDirectory(role)
		requireFailure(t, "permission denied", c.addClientFlags("backup", "create", "p", t.TempDir(), certificates)...)
		requireFailure(t, "permission denied", c.addClientFlags("backup", "restore", location, "copy", "--group=1", certificates)...)
	}
	requireSuccess(t, c.addClientFlags("backup", "restore", location, "copy", "--group=1")...)
	if requireSuccess(t, c.addClientFlags("export", "copy")...) != requireSuccess(t, c.addClientFlags("export", "p")...) {
		t.Error("the restored partition has other records")
	}
}
