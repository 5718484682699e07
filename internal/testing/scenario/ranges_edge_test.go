package scenario

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestRepeatedBatchOfAnUpperRangeKeepsItsResultAfterAPrefixChange(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: "p"})
	c.requireNoError(err)
	request := &bulkmoverpb.BatchRequest{
		Partition: "p", WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: make([]byte, bulkmoverpb.NonceBytes)},
		Mutations: []*bulkmoverpb.Mutation{{Key: []byte("x/1"), Value: []byte("second")}, {Key: []byte("x/2"), Value: []byte("second")}},
	}
	first, err := service.Batch(c.newContext(), request)
	c.requireNoError(err)
	records.values["x/1"] = "second"
	records.putRecord("x/2", "third")
	c.runCommand("partition set p --atomic-prefix key")
	if repeated, err := service.Batch(c.newContext(), request); err != nil || repeated.Version != first.Version {
		t.Fatalf("the repeated batch returned {%v} and %v; expected version %d", repeated, err, first.Version)
	}
	records.checkScan()
}

func TestRebuildOfOneGroupKeepsTheRangesOfTheOthers(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newSplittableRecords("p"), listInitialMembers(sourceGroup)
	unawareClient := c.newClient()
	c.requireNoError(unawareClient.Delete(c.newContext(), "p", []byte("absent")))
	c.runCommand("partition split p --at x/")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	c.runCommand("partition split p --at n")
	records.putRecord("o/1", "second")
	snapshot, err := unawareClient.OpenRangeSnapshot(c.newContext(), "p", []byte("o/1"))
	c.requireNoError(err)
	if page, err := snapshot.Scan(c.newContext(), &bulkmoverpb.ScanRequest{StartKey: []byte("n")}); len(page.GetRecords()) != 1 {
		t.Fatalf("the snapshot of the range from \"n\" returned {%v} and %v; expected 1 record", page, err)
	}
	snapshot.Close()
	c.applyToNodes(c.destroyNode, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.rebuildGroup(sourceGroup)

	c.requireCommandError("2 of the 4 ranges", "partition drop p --yes")
	c.requireCommandError("no range in group 9", "export p --except-group 9")
	endpoints := "--endpoints=" + strings.Join(c.GetEndpoints(), ",")
	exported, err := exec.CommandContext(c.newContext(), binaryPath, "export", "p", "--except-group=1", endpoints).Output()
	c.requireNoError(err)
	c.runCommand("partition drop p --yes --with-intact-ranges")
	c.runCommand("partition create p --group %d --atomic-prefix until:/", destinationGroup)
	importCommand := exec.CommandContext(c.newContext(), binaryPath, "import", "p", "-", endpoints)
	importCommand.Stdin = strings.NewReader(string(exported))
	c.requireNoError(importCommand.Run())
	records.values = map[string]string{"m/1": "first", "m/2": "first", "o/1": "second"}
	records.checkRecords(destinationGroup)
}
