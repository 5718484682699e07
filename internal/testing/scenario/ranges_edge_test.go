package scenario

import (
	"os"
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

func TestRangeThatMovesAwayLeavesNoGarbageInTheTablesOfItsSibling(t *testing.T) {
	t.Parallel()
	const recordCount = 4000
	for name, movedIndex := range map[string]int{"lower": 0, "upper": recordCount - 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--chunk-size", "32MiB")
			records := c.newRecordSet("p", destinationGroup)
			records.putRandomRecords(0, recordCount, 1)
			c.runMove("p", sourceGroup) // This leaves the records in the bottom level.
			records.splitAtIndex(recordCount / 2)
			c.runCommand("move start p --to %d --range %s", destinationGroup, formatRecordKey(movedIndex))
			// A restart ends the deferral of compactions, which lasts for over a minute after a move.
			c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
			c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
			for _, nodeID := range listInitialMembers(sourceGroup) {
				c.waitUntil(func() error {
					var tableBytes int64
					for _, path := range c.listFiles(nodeID, "stores/*/*.sst") {
						if info, err := os.Stat(path); err == nil {
							tableBytes += info.Size()
						}
					}
					const maxBytes = recordCount / 2 * valueBytes * 12 / 10
					return checkCondition(tableBytes < maxBytes, "node %d has %d bytes of tables; expected under %d", nodeID, tableBytes, maxBytes)
				})
			}
			records.checkScan()
			c.checkReplicas("p", sourceGroup)
			c.runCommand("move start p --to %d", destinationGroup)
			records.checkRecords(destinationGroup)
		})
	}
}

func TestWritePositionNamesItsRange(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	written, err := service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("a/1")})
	c.requireNoError(err)
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: "p"})
	c.requireNoError(err)
	if string(written.Bounds.GetEndKey()) != "m/" || string(position.Bounds.GetEndKey()) != "m/" {
		t.Fatalf("the responses are {%v} and {%v}; expected the bounds of the lower range", written, position)
	}
	// A client that ignores the bounds has lost its first attempt.
	_, err = service.Put(c.newContext(), &bulkmoverpb.PutRequest{
		Partition: "p", Key: []byte("x/1"),
		WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition + 1, Nonce: make([]byte, bulkmoverpb.NonceBytes)},
	})
	if err == nil || !strings.Contains(err.Error(), "the outcome is unknown") {
		t.Errorf("the error is %v; expected no promise, because the ID becomes valid once the range reaches its position", err)
	}
}
