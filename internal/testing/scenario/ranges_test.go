package scenario

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// newSplittableRecords returns a partition of the source group with the keys a/1, a/2, m/1, m/2, x/1 and x/2.
func (c *testCluster) newSplittableRecords(name string) *recordSet {
	records := c.newRecordSet(name, sourceGroup)
	for _, key := range strings.Fields("a/1 a/2 m/1 m/2 x/1 x/2") {
		records.putRecord(key, "first")
	}
	c.runCommand("partition set %s --atomic-prefix until:/", name)
	return records
}

func (c *testCluster) requireRangeGroups(name string, expected ...uint64) {
	c.t.Helper()
	var actual []uint64
	for _, part := range c.getPartition(name).Ranges {
		actual = append(actual, part.Group)
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the ranges of partition %q are in groups %v; expected %v", name, actual, expected)
	}
}

func (c *testCluster) requireCommandError(expectedText, format string, arguments ...any) {
	c.t.Helper()
	if err := c.tryCommand(format, arguments...); !strings.Contains(fmt.Sprint(err), expectedText) {
		c.t.Fatalf("the command ended with %v; expected %q", err, expectedText)
	}
}

// newPlainKVClient returns a gRPC client of one node that knows nothing of routes or ranges.
func (c *testCluster) newPlainKVClient(nodeID uint64) bulkmoverpb.KVClient {
	connection, err := grpc.NewClient(c.getNode(nodeID).Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return bulkmoverpb.NewKVClient(connection)
}

func TestSplitByLoadMovesOnePartUnderTraffic(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("hot", sourceGroup, 2<<20)
	c.requireCommandError("has no atomic prefix", "partition split hot --by load")
	c.runCommand("partition set hot --atomic-prefix key")
	stopTraffic := c.startTraffic(model)
	c.requireCommandError("group 9 does not exist", "partition split hot --by load --to 9")
	c.runCommand("partition split hot --by load --to %d", destinationGroup)
	c.requireRangeGroups("hot", sourceGroup, destinationGroup)
	c.runCommand("partition split hot --by size")
	c.checkWriteGap("two splits and a move", stopTraffic())
	c.checkPartition(model, sourceGroup)

	c.runCommand("group drain %d --window 0", sourceGroup)
	c.requireRangeGroups("hot", destinationGroup, destinationGroup, destinationGroup)
	c.runCommand("move start hot --to %d --range=", sourceGroup)
	c.requireRangeGroups("hot", sourceGroup, destinationGroup, destinationGroup)
	c.checkPartition(model, sourceGroup)
	c.runCommand("partition drop hot --yes")
	c.waitForCleanUp(sourceGroup, 0)
	c.waitForCleanUp(destinationGroup, 0)
}

func TestHotKeyIsNamed(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	defer c.startCallers(2, func() { _, _, _ = c.client.Get(c.t.Context(), "p", []byte("m/2")) })()
	c.requireCommandError(`key "m/2" gets 100%`, "partition split p --by load")
	c.waitUntil(func() error {
		output, err := exec.CommandContext(c.newContext(), binaryPath, "top", "--keys", "--endpoints", c.GetEndpoints()[0]).CombinedOutput()
		return errors.Join(err, checkCondition(strings.Contains(string(output), " m/2 ") && strings.Contains(string(output), " m/ "), "%s", output))
	})
}

func TestWriteThatIsRepeatedAcrossASplitAppliesOnce(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("p", sourceGroup)
	position, err := bulkmoverpb.NewKVClient(c.client).GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: "p"})
	c.requireNoError(err)
	sendBatch := func(service bulkmoverpb.KVClient, keys string) (uint64, error) {
		request := &bulkmoverpb.BatchRequest{Partition: "p", WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: fmt.Appendf(nil, "%16s", keys)}}
		for _, key := range strings.Fields(keys) {
			request.Mutations = append(request.Mutations, &bulkmoverpb.Mutation{Key: []byte(key), Value: []byte("repeated")})
		}
		response, err := service.Batch(c.newContext(), request)
		return response.GetVersion(), err
	}
	versions := map[string]uint64{}
	applyBatches := func(batches ...string) {
		for _, keys := range batches {
			versions[keys], err = sendBatch(bulkmoverpb.NewKVClient(c.client), keys)
			c.requireNoError(err)
			for _, key := range strings.Fields(keys) {
				records.putRecord(key, "later")
			}
		}
	}
	repeatBatches := func() {
		t.Helper()
		for _, service := range []bulkmoverpb.KVClient{bulkmoverpb.NewKVClient(c.newClient()), c.newPlainKVClient(c.getLeader(sourceGroup))} {
			for keys, expected := range versions {
				if version, err := sendBatch(service, keys); err != nil || version != expected {
					t.Fatalf("the repeated batch of %q returned version %d and %v; expected version %d", keys, version, err, expected)
				}
			}
			if _, err := sendBatch(service, "a/9 x/9"); !bulkmoverpb.GetRefusal(err).GetCrossesPrefixes() {
				t.Fatalf("a new batch across prefixes returned %v", err)
			}
		}
		records.checkScan()
	}
	applyBatches("a/1", "x/1", "a/2 x/2", "x/3 a/3")
	c.runCommand("partition set p --atomic-prefix until:/")
	repeatBatches()
	c.runCommand("partition split p --at m")
	repeatBatches()

	// Each part keeps the results of its own later writes across a restart and a move.
	applyBatches("x/4", "a/4")
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitUntilCurrent(sourceGroup)
	repeatBatches()
	c.runCommand("move start p --range m --to %d", destinationGroup)
	repeatBatches()
}

func TestClientsWithoutRangesGetAnAnswerOrARefusal(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	for _, group := range allGroups {
		service, ctx := c.newPlainKVClient(c.getLeader(group)), c.newContext()
		_, err := service.Put(ctx, &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("x/1"), Value: fmt.Append(nil, group)})
		c.requireNoError(err)
		values, err := service.MultiGet(ctx, &bulkmoverpb.MultiGetRequest{Partition: "p", Keys: [][]byte{[]byte("a/1"), []byte("x/1")}})
		if err != nil || string(values.Results[0].Value) != "first" || string(values.Results[1].Value) != fmt.Sprint(group) {
			t.Fatalf("MultiGet at group %d returned {%v} and %v", group, values, err)
		}
		if value, err := service.Get(ctx, &bulkmoverpb.GetRequest{Partition: "p", Key: []byte("m/1")}); !value.GetFound() {
			t.Fatalf("Get at group %d returned {%v} and %v", group, value, err)
		}
		recordCount := 0
		for request := (&bulkmoverpb.ScanRequest{Partition: "p", StartKey: []byte("a")}); len(request.StartKey) > 0; {
			page, err := service.Scan(ctx, request)
			c.requireNoError(err)
			recordCount, request.StartKey = recordCount+len(page.Records), page.NextKey
		}
		_, fenceError := service.AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: "p"})
		_, snapshotError := service.OpenSnapshot(ctx, &bulkmoverpb.OpenSnapshotRequest{Partition: "p"})
		if recordCount != 6 || !strings.Contains(fmt.Sprint(fenceError), "is split") || !strings.Contains(fmt.Sprint(snapshotError), "is split") {
			t.Fatalf("group %d returned %d records, and the errors %v and %v", group, recordCount, fenceError, snapshotError)
		}
	}
	for _, command := range []string{"get p x/1", "put p x/1 lost", "export p", "import p /dev/null", "move start p --to 2"} {
		output, err := exec.CommandContext(c.newContext(), previousBinary, append(strings.Fields(command), "--endpoints", c.GetEndpoints()[0])...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "is split") {
			t.Errorf("the previous release's %q ended with %v: %s", command, err, output)
		}
	}
}

func TestFencedWriterAndSnapshotSpanRanges(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	writer, err := c.newClient().NewFencedWriter(c.newContext(), "p")
	c.requireNoError(err)
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	c.runCommand("partition split p --at b")
	c.requireCommandError("inside a prefix", "partition set p --atomic-prefix bytes:1")
	snapshot, err := c.newClient().OpenSnapshot(c.newContext(), "p")
	c.requireNoError(err)
	defer snapshot.Close()

	var mutations []*bulkmoverpb.Mutation
	for key := range records.values {
		mutations, records.values[key] = append(mutations, &bulkmoverpb.Mutation{Key: []byte(key), Value: []byte("second")}), "second"
	}
	if err := writer.Batch(c.newContext(), mutations); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a batch across prefixes returned %v", err)
	}
	c.requireNoError(writer.BatchByRange(c.newContext(), mutations))
	records.checkScan()
	var scanned []string
	for record, err := range snapshot.ScanAll(c.newContext(), &bulkmoverpb.ScanRequest{StartKey: []byte("a/2"), Limit: 4}) {
		c.requireNoError(err)
		scanned = append(scanned, fmt.Sprintf("%s=%s", record.Key, record.Value))
	}
	if actual := strings.Join(scanned, " "); actual != "a/2=first m/1=first m/2=first x/1=first" {
		t.Fatalf("the snapshot has %s", actual)
	}

	// The client still has the ranges of the dropped partition.
	c.runCommand("partition drop p --yes")
	c.runCommand("partition create p --group %d", destinationGroup)
	clear(records.values)
	records.putRecord("x/1", "third")
	records.checkRecords(destinationGroup)
}

func TestRestoredParentKeepsThePartsThatHaveNotMoved(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newSplittableRecords("p"), listInitialMembers(sourceGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	c.runCommand("partition split p --at x/")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	records.putRecord("m/1", "moved")
	restoreGroup()
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("disk", nodeIDs...)
	c.acceptSourceRestore()

	c.client = c.newClient()
	records.checkScan()
	c.requireRangeGroups("p", sourceGroup, destinationGroup, sourceGroup)
	value, err := c.newPlainKVClient(c.getLeader(sourceGroup)).Get(c.newContext(), &bulkmoverpb.GetRequest{Partition: "p", Key: []byte("m/1")})
	if string(value.GetValue()) != "moved" {
		t.Fatalf("the restored group returned {%v} and %v for a key of the moved range", value, err)
	}
	c.waitForConflict("has stopped serving 1 of its partitions")
	c.runCommand("partition split p --at y --to %d", destinationGroup)
	c.checkReplicas("p", sourceGroup)
}
