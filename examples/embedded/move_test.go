package embedded_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/movetest"
	"github.com/porchester-graph/bulkmover/move/transfer"

	"example.com/embedded/kv"
)

var megabytes = flag.Uint64("megabytes", 0, "measure a move of this size, instead of testing one of 8 MiB")

// movingCluster implements movetest.Cluster.
type movingCluster struct {
	*testCluster
	// lastID is the latest ID of a partition or a move.
	lastID uint64
	// spec and source describe the latest move.
	spec   *clusterpb.MoveSpec
	source uint64
}

func TestClusterConforms(t *testing.T) {
	config := movetest.ClusterConfig{PartitionBytes: 8 << 20, ValueBytes: 256, ChunkBytes: 64 << 10}
	// With so short a log, a member that was killed needs a snapshot and a repair.
	arguments := []string{fmt.Sprint("-chunk-bytes=", config.ChunkBytes), "-snapshot-entries=256"}
	if *megabytes != 0 {
		config = movetest.ClusterConfig{PartitionBytes: *megabytes * 1e6, ValueBytes: 4 << 10}
		config.ChunkBytes = min(transfer.ChunkBytes, config.PartitionBytes/50)
		arguments = []string{"-snapshot-entries=512"}
		if config.ChunkBytes < transfer.ChunkBytes {
			arguments = append(arguments, fmt.Sprint("-chunk-bytes=", config.ChunkBytes))
		}
	}
	cluster := startCluster(t, "movingkv", 2, func(group uint64) []string {
		return append([]string{fmt.Sprint("-group=", group)}, arguments...)
	})
	movetest.TestCluster(t, &movingCluster{testCluster: cluster}, config)
}

func TestBadRequestsAreRefused(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	ctx := newContext(t)
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	for _, request := range []struct{ method, path, body, expectedError string }{
		{"PUT", "/partitions/Users/keys/a", "", "does not match"},
		{"PUT", "/partitions/users/keys/" + strings.Repeat("k", kv.MaxKeyBytes+1), "", "a key has 1025 bytes"},
		{"PUT", "/partitions/users/keys/a", strings.Repeat("v", kv.MaxWriteBytes+1), "at most 1048576 bytes"},
		{"POST", "/partitions/users/records", "\x05\x01a", "truncated"},
		{"POST", "/partitions/users/records", "", "the write has 0 records"},
		{"POST", "/commands", `{"commitMove": {"moveId": 2}}`, "expected createPartition"},
		{"POST", "/commands", `{"putMove": {"id": 2, "partition": "users"}}`, "another group"},
		{"POST", "/commands", `{"createPartition": {"id": 2, "partition": "users"}}`, "already owns"},
		{"PUT", "/partitions/users/keys/a", strings.Repeat("v", 1<<20), "a value has 1048576 bytes"},
		{"POST", "/commands", `{"createPartition": {"id": 3, "partition": "a", "writePosition": 9}}`, "no write IDs"},
		{"POST", "/commands", `{"createPartition": {"id": "2405592234828591649", "partition": "b"}}`, "reserves"},
		{"POST", "/commands", `{"abortMove": {"spec": {"id": 2, "partition": "users"}, "isRevoked": true}}`, "isRevoked"},
		{"PUT", "/partitions/users/keys/", "", "a key has 0 bytes"},
		{"GET", "/moves/7", "", "no move 7"},
	} {
		_, err := cluster.sendRequest(ctx, cluster.nodes, request.method, request.path, []byte(request.body))
		if err == nil || !strings.Contains(err.Error(), request.expectedError) {
			t.Errorf("%s %.40s returned %.200v; expected %q", request.method, request.path, err, request.expectedError)
		}
	}
}

func TestCreationDoesNotReplaceAnIncomingPartition(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 2, func(group uint64) []string {
		return []string{fmt.Sprint("-group=", group)}
	})}
	ctx := newContext(t)
	requireNoError(t, cluster.CreatePartition(ctx, "users", 1))
	requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte("alice"), Value: []byte("30")}))
	requireNoError(t, cluster.StartMove(ctx, "users", 2, &messagepb.MoveOptions{HoldCutover: true}))
	for copiedBytes := uint64(0); copiedBytes == 0; time.Sleep(retryInterval) {
		progress, err := cluster.GetProgress(ctx)
		requireNoError(t, err)
		copiedBytes = progress.CopiedBytes
	}
	if err := cluster.CreatePartition(ctx, "users", 2); err == nil || !strings.Contains(err.Error(), "status 400") {
		t.Errorf("a creation at the move's destination returned %v; expected status 400", err)
	}
}

func (c *movingCluster) CreatePartition(ctx context.Context, partition string, group uint64) error {
	c.lastID++
	create := &clusterpb.CreatePartition{Id: c.lastID, Partition: partition}
	command := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}}
	return c.runCommand(ctx, group, command)
}

func (c *movingCluster) Write(ctx context.Context, partition string, mutations []*messagepb.Mutation) error {
	var records []kv.Record
	for _, mutation := range mutations {
		records = append(records, kv.Record{Key: mutation.Key, Value: mutation.Value, IsDeleted: mutation.Delete})
	}
	return c.writeRecords(ctx, partition, records...)
}

func (c *movingCluster) StartMove(
	ctx context.Context, partition string, destination uint64, options *messagepb.MoveOptions,
) error {
	address := &clusterpb.GroupAddress{Id: destination}
	for _, node := range c.listNodes(destination) {
		address.Nodes = append(address.Nodes, &messagepb.NodeAddress{Id: node.ID, Address: node.GetAddress(2)})
	}
	c.lastID++
	c.spec = &clusterpb.MoveSpec{Id: c.lastID, Partition: partition, Destination: address, Options: options}
	c.source = 3 - destination
	return c.putMove(ctx)
}

func (c *movingCluster) ReleaseMove(ctx context.Context) error {
	c.spec.Options, c.spec.Revision = &messagepb.MoveOptions{}, c.spec.Revision+1
	return c.putMove(ctx)
}

func (c *movingCluster) putMove(ctx context.Context) error {
	return c.runCommand(ctx, c.source, &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: c.spec}})
}

func (c *movingCluster) runCommand(ctx context.Context, group uint64, command *clusterpb.Command) error {
	_, err := c.sendRequest(ctx, c.listNodes(group), http.MethodPost, "/commands", []byte(protojson.Format(command)))
	return err
}

func (c *movingCluster) GetProgress(ctx context.Context) (*messagepb.MoveProgress, error) {
	answer, err := c.sendRequest(ctx, c.listNodes(c.source), http.MethodGet, fmt.Sprint("/moves/", c.spec.Id), nil)
	if err != nil {
		return nil, err
	}
	progress := &messagepb.MoveProgress{}
	return progress, protojson.Unmarshal(answer.body, progress)
}
