package scenario

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// rebootHost deletes what the host of a node keeps in memory. The node must be down.
func (c *testCluster) rebootHost(id uint64) error {
	return syncmarker.Remove(c.getNode(id).DataDirectory)
}

func TestOldDiskWithoutWitnessesFormsNoMajority(t *testing.T) {
	t.Parallel()
	for name, isRebooted := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			records := c.newRecordSet("resident", sourceGroup)
			loseWrite := c.writeOnTwoNodes(records, func() {
				for _, id := range listInitialMembers(controlGroup) {
					c.isolateNode(id, listInitialMembers(sourceGroup))
				}
			})
			loseWrite()
			if isRebooted {
				c.applyToNodes(c.rebootHost, restoredID)
			}
			c.setFaults(faultinject.Faults{}, listInitialMembers(controlGroup)...)
			c.applyToNodes(c.StartNode, laggingID, restoredID)
			c.waitUntilFenced("disk", restoredID)
			c.requireSilence(records.partition, laggingID, restoredID)

			c.applyToNodes(c.StartNode, holderID)
			records.checkRecords(sourceGroup)
			c.checkReplicas(records.partition, sourceGroup)
		})
	}
}

func TestClusterRecoversFromRebootOfEveryHost(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	restartNodes := func(countPerGroup int) {
		for _, group := range allGroups {
			c.waitUntilCurrent(group)
		}
		for _, group := range allGroups {
			c.applyToNodes(c.KillNode, listInitialMembers(group)...)
			c.applyToNodes(c.rebootHost, listInitialMembers(group)...)
		}
		for _, group := range allGroups {
			c.applyToNodes(c.StartNode, listInitialMembers(group)[:countPerGroup]...)
		}
	}
	restartNodes(3)
	records.checkRecords(sourceGroup)

	// Without one of the hosts, the operator accepts each group, the control group first.
	restartNodes(2)
	for _, id := range listInitialMembers(controlGroup)[:2] {
		c.waitUntil(func() error {
			reason := c.getReplicaStatus(id).Node.FenceReason
			return checkCondition(strings.Contains(reason, "accept-restore 0"), "node %d has the reason %q", id, reason)
		})
	}
	c.runCommand("group accept-restore %d --yes", controlGroup)
	c.waitUntilFenced("accept-restore", listInitialMembers(sourceGroup)[:2]...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	records.putRecord("later", "value")
	for _, group := range allGroups {
		c.applyToNodes(c.StartNode, listInitialMembers(group)[2])
		c.waitUntilCurrent(group)
	}
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestRebootedGroupIsAcceptedWithoutControlGroup(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.applyToNodes(c.KillNode, append(listInitialMembers(controlGroup), nodes...)...)
	c.applyToNodes(c.rebootHost, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	var endpoints []string
	for _, id := range nodes {
		endpoints = append(endpoints, c.getNode(id).Address)
		c.waitUntil(func() error {
			reason := c.getReplicaStatus(id).Node.FenceReason
			return checkCondition(strings.Contains(reason, "control group"), "node %d has the reason %q", id, reason)
		})
	}
	arguments := []string{
		"group", "accept-restore", fmt.Sprint(sourceGroup), "--yes", "--endpoints", strings.Join(endpoints, ","),
	}
	if output, err := exec.CommandContext(c.newContext(), binaryPath, arguments...).CombinedOutput(); err == nil {
		t.Fatalf("accept-restore succeeded without --without-control-group: %s", output)
	}
	arguments = append(arguments, "--without-control-group")
	if output, err := exec.CommandContext(c.newContext(), binaryPath, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("accept-restore ended with %v: %s", err, output)
	}
	c.waitUntil(func() error {
		response, err := c.readDirectly(c.getLeader(sourceGroup), records.partition)
		return checkCondition(string(response.GetValue()) == "value", "the read returned %v and %v", response, err)
	})
}
