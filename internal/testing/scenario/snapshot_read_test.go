package scenario

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// pagedRecordCount records of 1 MiB take more pages than a command with a blocked output reads ahead.
const pagedRecordCount = 24

// createPagedPartition creates partition p in group 1. Its first and last key have the value "before".
func (c *testCluster) createPagedPartition() {
	c.createPartition("p", 1)
	for index := range pagedRecordCount {
		c.requireNoError(c.client.Put(c.newContext(), "p", fmt.Appendf(nil, "m%02d", index), bytes.Repeat([]byte("v"), 1<<20)))
	}
	c.writeOuterKeys("before")
}

func (c *testCluster) writeOuterKeys(value string) {
	c.requireNoError(c.client.Batch(c.newContext(), "p",
		[]*bulkmoverpb.Mutation{{Key: []byte("a"), Value: []byte(value)}, {Key: []byte("z"), Value: []byte(value)}}))
}

// runBlockedCommand calls action after the command's first line of output, while its pipe is full.
func (c *testCluster) runBlockedCommand(arguments string, action func()) (firstLine, lastLine string, _ error) {
	command := exec.CommandContext(c.newContext(), binaryPath,
		append(strings.Fields(arguments), "--endpoints", strings.Join(c.GetEndpoints(), ","))...)
	var stderr strings.Builder
	command.Stderr = &stderr
	pipe, err := command.StdoutPipe()
	c.requireNoError(errors.Join(err, command.Start()))
	output := bufio.NewReader(pipe)
	firstLine, _ = output.ReadString('\n') // Wait returns the failure.
	action()
	remaining, err := io.ReadAll(output)
	c.requireNoError(err)
	lines := strings.Split(strings.TrimSpace(string(remaining)), "\n")
	if err = command.Wait(); err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return strings.TrimSpace(firstLine), lines[len(lines)-1], err
}

func TestExportAndScanDoNotSplitBatch(t *testing.T) {
	c := startCluster(t)
	c.createPagedPartition()
	for arguments, expectedValue := range map[string]string{
		"export p": "before", "scan p --json --snapshot": "before", "export p --no-snapshot": "after",
	} {
		c.writeOuterKeys("before")
		firstLine, lastLine, err := c.runBlockedCommand(arguments, func() { c.writeOuterKeys("after") })
		if err != nil || firstLine != `{"key":"a","value":"before"}` || lastLine != `{"key":"z","value":"`+expectedValue+`"}` {
			t.Errorf("%q printed %.50s to %.50s, and returned %v; expected z=%s", arguments, firstLine, lastLine, err, expectedValue)
		}
	}
}

func TestExportFailsAfterRestartOfSnapshotNode(t *testing.T) {
	c := startCluster(t)
	c.createPagedPartition()
	_, lastLine, err := c.runBlockedCommand("export p --retry-timeout 60s", func() {
		c.applyToNodes(c.TerminateNode, listInitialMembers(1)...)
		c.applyToNodes(c.StartNode, listInitialMembers(1)...)
	})
	if err == nil || !strings.Contains(err.Error(), "is lost: the") || !strings.Contains(lastLine, "incomplete_export") {
		t.Fatalf("the export ended with %.50s and returned %v; expected an incomplete export and a lost snapshot",
			lastLine[max(0, len(lastLine)-50):], err)
	}
}

// checkParallelScans reads three ranges of a snapshot of createPagedPartition at once.
func (c *testCluster) checkParallelScans(snapshot *client.Snapshot) error {
	var scans errgroup.Group
	for prefix, expectedCount := range map[string]int{"a": 1, "m": pagedRecordCount, "z": 1} {
		scans.Go(func() error {
			recordCount := 0
			for record, err := range snapshot.ScanAll(c.newContext(), &bulkmoverpb.ScanRequest{Prefix: []byte(prefix)}) {
				if err != nil {
					return err
				} else if recordCount++; prefix != "m" && string(record.Value) != "before" {
					return fmt.Errorf("key %q has the value %q; expected \"before\"", record.Key, record.Value)
				}
			}
			return checkCondition(recordCount == expectedCount, "prefix %s has %d records", prefix, recordCount)
		})
	}
	return scans.Wait()
}

// callEachNode runs call on a plain gRPC connection to each node.
func (c *testCluster) callEachNode(call func(bulkmoverpb.KVClient)) {
	for _, node := range c.GetNodes() {
		connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		c.requireNoError(err)
		call(bulkmoverpb.NewKVClient(connection))
		c.requireNoError(connection.Close())
	}
}

func TestSnapshotSurvivesLeaderChangeAndCutover(t *testing.T) {
	c := startCluster(t)
	c.createPagedPartition()
	snapshot, err := c.client.OpenSnapshot(c.newContext(), "p")
	c.requireNoError(err)
	defer snapshot.Close()
	opened, err := bulkmoverpb.NewKVClient(c.client).OpenSnapshot(c.newContext(),
		&bulkmoverpb.OpenSnapshotRequest{Partition: "p", LeaseMs: 600_000})
	c.requireNoError(err)

	c.writeOuterKeys("after")
	c.requestLeader(c.getFollower(1))
	c.requireNoError(c.checkParallelScans(snapshot))
	c.runCommand("move start p --to 2 --keep-source 1h")
	c.writeOuterKeys("moved")
	c.requireNoError(c.checkParallelScans(snapshot))
	c.callEachNode(func(store bulkmoverpb.KVClient) {
		ctx := metadata.AppendToOutgoingContext(c.newContext(), bulkmoverpb.ClusterIDHeader, c.GetClusterID())
		page, err := store.ScanSnapshot(ctx, &bulkmoverpb.ScanSnapshotRequest{
			SnapshotToken: opened.SnapshotToken, Scan: &bulkmoverpb.ScanRequest{Partition: "p", StartKey: []byte("m23")},
		})
		if err != nil || page.Version != opened.Version || len(page.Records) != 2 || string(page.Records[1].Value) != "before" {
			t.Fatalf("a forwarded page has version %d and %d records, with error %v", page.GetVersion(), len(page.GetRecords()), err)
		}
	})

	// The open snapshots delay no deletion.
	c.runCommand("partition drop p --yes")
	c.waitForCleanUp(1, 0)
	if err := c.checkParallelScans(snapshot); !errors.Is(err, client.ErrSnapshotLost) || !strings.Contains(err.Error(), "deleted") {
		t.Fatalf("a scan after the drop returned %v; expected ErrSnapshotLost", err)
	}
}
