package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
)

// checkNodeExport requires that "node export" of the stopped node lists the ranges of records, prints each record once, and
// reports the count and the digest of what it has printed.
func (s *recordSet) checkNodeExport(nodeID uint64, rangeCount int) {
	c := s.cluster
	c.t.Helper()
	dataDirectory := c.getNode(nodeID).DataDirectory
	output, err := exec.CommandContext(c.newContext(), binaryPath, "node", "export", dataDirectory, "--json").Output()
	var listed struct{ Partitions []struct{ Name string } }
	if c.requireNoError(errors.Join(err, json.Unmarshal(output, &listed))); len(listed.Partitions) != rangeCount {
		c.t.Fatalf("node %d lists %v; expected %d ranges", nodeID, listed.Partitions, rangeCount)
	}
	exported, recordCount := map[string]string{}, 0
	for _, part := range listed.Partitions {
		output, err := c.exportPartition(dataDirectory, part.Name)
		if err != nil {
			c.t.Fatalf("the export of %q from node %d failed: %v\n%.2000s", part.Name, nodeID, err, output)
		}
		summary, hasher := &clusterpb.Summary{}, digest.Hasher{}
		for line := range strings.Lines(output) {
			if strings.HasPrefix(line, "{") {
				var record struct{ Key, Value string }
				c.requireNoError(json.Unmarshal([]byte(line), &record))
				exported[record.Key], recordCount = record.Value, recordCount+1
				hasher.HashRecord([]byte(record.Key), []byte(record.Value)).AddTo(summary)
			}
		}
		_, report, _ := strings.Cut(output, "Exported ")
		if !strings.HasPrefix(report, fmt.Sprintf("%d record", summary.KeyCount)) || !strings.Contains(report, summary.FormatDigest()) {
			c.t.Fatalf("node %d reports %q for %d records with digest %s", nodeID, report, summary.KeyCount, summary.FormatDigest())
		}
	}
	if recordCount != len(s.values) || !maps.Equal(exported, s.values) {
		c.t.Fatalf("node %d exports %d records that differ from the partition's %d", nodeID, recordCount, len(s.values))
	}
}

// proposeSplitOfEarlierTerm leaves a refused split in the log, as the control group's first attempt after an election does.
func (c *testCluster) proposeSplitOfEarlierTerm(name string, key []byte) {
	c.t.Helper()
	var lastError error
	c.waitUntil(func() error {
		leader, described := c.getLeader(sourceGroup), c.getPartition(name)
		_, lastError = clustergrpc.NewPeerClient(c.getConnection(leader)).Propose(c.newContext(), &clusterpb.Command{
			MaxTerm: c.getReplicaStatus(leader).Term - 1,
			Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
				Id: 1 << 62, Partition: name, UpperPartition: name + "#refused", Key: key, AtomicPrefix: described.AtomicPrefix,
			}},
		})
		return checkCondition(bulkmoverpb.GetRefusal(lastError).GetReason() != bulkmoverpb.Refusal_REASON_NOT_LEADER, "%v", lastError)
	})
	if lastError == nil || !strings.Contains(lastError.Error(), "max_term") {
		c.t.Fatalf("the split of an earlier term returned %v; expected its refusal", lastError)
	}
}

func TestNodeExportMatchesModelAfterElectionsRestoresSplitsAndMerges(t *testing.T) {
	const keyCount = 60
	c, random := startCluster(t, "--log-retention", "64MiB"), rand.New(rand.NewPCG(1, 0))
	records, members, splitIndexes := c.newRecordSet("p", sourceGroup), listInitialMembers(sourceGroup), []int{}
	c.runCommand("partition set p --atomic-prefix key")
	writeRecords := func() {
		for range 10 {
			index := random.IntN(keyCount)
			records.putRecord(formatRecordKey(index), fmt.Sprint(random.Int()))
			records.deleteRecords(index/2, index/2+random.IntN(2), 1)
		}
	}
	for _, step := range strings.Fields("restore split election split merge split election merge split") {
		switch writeRecords(); step {
		case "election":
			c.restartLeader(sourceGroup)
			c.proposeSplitOfEarlierTerm("p", []byte(formatRecordKey(1)))
		case "restore":
			restoreGroup := c.backUpGroup(sourceGroup)
			c.runCommand("put p %s discarded", formatRecordKey(0))
			c.waitUntilRecorded(members...)
			restoreGroup()
			c.acceptOldDisks(sourceGroup)
		case "split":
			free := slices.DeleteFunc(random.Perm(keyCount), func(index int) bool { return index < 10 || slices.Contains(splitIndexes, index) })
			splitIndexes = append(splitIndexes, free[0])
			records.splitAtIndex(free[0])
		case "merge":
			c.waitForExactDigests("p")
			records.mergeAtIndex(splitIndexes[0])
			splitIndexes = splitIndexes[1:]
		}
	}
	writeRecords()
	c.checkReplicas("p", sourceGroup)
	c.applyToNodes(c.KillNode, members...)
	for _, id := range members {
		records.checkNodeExport(id, len(splitIndexes)+1)
	}
}

func TestNodeExportReportsExactSummaryOfProvisionalRange(t *testing.T) {
	c := startCluster(t, "--fixed-bulk-rate", "10KiB")
	records := c.newRecordSet("p", sourceGroup)
	for index := range 40 {
		records.putRecord(formatRecordKey(index), fmt.Sprintf("%x", records.newRandomValue(5000*(index+1))))
	}
	records.splitAtIndex(20)
	leader := c.getLeader(sourceGroup)
	if ranges := c.getPartition("p").Ranges; !ranges[0].IsDigestProvisional {
		t.Fatalf("the ranges are %v; expected provisional digests", ranges)
	}
	c.applyToNodes(c.KillNode, leader)
	records.checkNodeExport(leader, 2)
}

func TestNodeExportFailsForStoreOfDiscardedHistory(t *testing.T) {
	c := startCluster(t)
	records, members := c.newRecordSet("p", sourceGroup), listInitialMembers(sourceGroup)
	other := c.newRecordSet("other", sourceGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	for index := range 20 {
		records.putRecord(formatRecordKey(index), "discarded")
	}
	// A log is truncated only after its stores have flushed.
	c.checkReplicas("p", sourceGroup)
	c.truncateLogs(other)
	c.waitUntilRecorded(members...)
	dataDirectory, savedPath := c.getNode(members[0]).DataDirectory, filepath.Join(t.TempDir(), "stores")
	c.applyToNodes(c.KillNode, members[0])
	c.requireNoError(os.CopyFS(savedPath, os.DirFS(filepath.Join(dataDirectory, "stores"))))
	c.applyToNodes(c.StartNode, members[0])
	restoreGroup()
	c.acceptOldDisks(sourceGroup)
	for index := range 20 {
		records.putRecord(formatRecordKey(index), "acknowledged")
	}
	c.checkReplicas("p", sourceGroup)
	c.applyToNodes(c.KillNode, members[0])
	storesPath := filepath.Join(dataDirectory, "stores")
	c.requireNoError(errors.Join(os.RemoveAll(storesPath), os.Rename(savedPath, storesPath)))
	if output, err := c.exportPartition(dataDirectory, "p"); err == nil || !strings.Contains(output, "another history") {
		t.Fatalf("the export returned %v; expected a failure that names the history:\n%s", err, output)
	}
}
