package deploymenttest

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

func (c *testCluster) waitForLogPattern(t *testing.T, pattern string) {
	t.Helper()
	waitUntil(t, func() error {
		if logs := c.readLogs(t); !regexp.MustCompile(pattern).MatchString(logs) {
			return fmt.Errorf("no log line matches %q:\n%s", pattern, logs)
		}
		return nil
	})
}

func TestAdminActionsAreLoggedWithTheirResultsAtEveryLevel(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true, NodeArguments: []string{"--log-level", "error"}})
	dropArguments := c.addClientFlags("partition", "drop", "p", "--yes")
	requireFailure(t, "permission denied", append(dropArguments, "--certs="+c.GetCertificateDirectory(security.RoleMonitor))...)
	c.waitForLogPattern(t, `msg="admin call denied" .*role=monitor .*caller="\S+ at 127`)
	requireSuccess(t, dropArguments...)
	c.waitForLogPattern(t, `msg="admin action" .*action=DropPartition .*caller="\S+ at 127`)
	c.waitForLogPattern(t, `msg="admin result" .*action=DropPartition .*result=ok`)
	requireFailure(t, "p", dropArguments...)
	c.waitForLogPattern(t, `msg="admin result" .*action=DropPartition .*result=refused error=`)
}

func TestReplayedChangeOfMembersIsMarkedInTheLog(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	requireSuccess(t, c.addClientFlags("leader", "transfer", "1", "--to", "5")...)
	waitUntil(t, func() error {
		_, err := runCommand(t, c.addClientFlags("node", "remove", "6")...)
		return err
	})
	c.waitForLogPattern(t, `msg="membership changed" node=4 .*is_replay=false`)
	requireNoError(t, c.TerminateNode(4))
	requireNoError(t, c.StartNode(4))
	c.waitForLogPattern(t, `msg="membership changed" node=4 .*is_replay=true`)
}
