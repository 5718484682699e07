//go:build unix

package control

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The data groups of BenchmarkLargeCluster run in a second process, so that the first has only the control leader's costs.
const (
	largeGroupCount, largePartitionCount = 1000, 100_000
	// groupProcessVariable is set in the environment of that process.
	groupProcessVariable = "BULKMOVER_BENCHMARK_GROUPS"
	// largeHotPartitionCount is the number of partitions that a real poll describes.
	largeHotPartitionCount = 32
)

// getLargePartition returns the name and the group of the partition with index, whose creation has the ID index+1.
func getLargePartition(index uint64) (name string, groupID uint64) {
	return fmt.Sprintf("partition-%06d", index), 1 + index%largeGroupCount
}

// startGroupProcess returns the nodes of each data group, by ID.
func startGroupProcess(b *testing.B, controlNodes []*bulkmoverpb.NodeAddress) (nodes [][]*bulkmoverpb.NodeAddress) {
	process := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.benchtime=1x")
	reader, writer, err := os.Pipe()
	requireNoError(b, err)
	process.Env, process.Stderr, process.ExtraFiles = append(os.Environ(), groupProcessVariable+"=1"), os.Stderr, []*os.File{writer}
	input, err := process.StdinPipe()
	requireNoError(b, err)
	requireNoError(b, process.Start())
	b.Cleanup(func() { _, _, _ = input.Close(), process.Wait(), reader.Close() })
	requireNoError(b, writer.Close())
	requireNoError(b, json.NewEncoder(input).Encode(controlNodes))
	requireNoError(b, json.NewDecoder(reader).Decode(&nodes))
	return nodes
}

// runGroupProcess serves the data groups, with one election per second, until its standard input ends.
func runGroupProcess(b *testing.B) {
	registry := &bulkmoverpb.GroupRegistry{ControlIncarnation: 1, DataGroups: map[uint64]*bulkmoverpb.GroupRegistry_NodeList{}}
	requireNoError(b, json.NewDecoder(os.Stdin).Decode(&registry.ControlNodes))
	c, nodes := &testCluster{t: b, groups: []*fakeGroup{nil}}, [][]*bulkmoverpb.NodeAddress{nil}
	for id := uint64(1); id <= largeGroupCount; id++ {
		group := startFakeGroup(b, id, &memoryLog{})
		group.runLocked(func() { group.incarnation, group.editStatus = id, group.addTraffic })
		c.groups, nodes = append(c.groups, group), append(nodes, group.nodes)
		registry.DataGroups[id] = &bulkmoverpb.GroupRegistry_NodeList{Nodes: group.nodes}
	}
	for id := range registry.DataGroups {
		c.applyCommand(id, &clusterpb.Command{Kind: &clusterpb.Command_UpdateRegistry{UpdateRegistry: registry}})
	}
	for index := range uint64(largePartitionCount) {
		name, groupID := getLargePartition(index)
		c.applyCommand(groupID, &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
			CreatePartition: &clusterpb.CreatePartition{Partition: name, Id: index + 1},
		}})
	}
	go func() {
		for range time.Tick(time.Second) {
			group := c.groups[1+rand.N(largeGroupCount)]
			group.setLeader(group.nodes[rand.N(len(group.nodes))].Id)
			group.runLocked(func() { group.catalog.RecordTerm(group.index, group.term) })
		}
	}()
	requireNoError(b, json.NewEncoder(os.NewFile(3, "addresses")).Encode(nodes))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// addTraffic advances the log, and sets the fields that a real leader under traffic reports.
func (g *fakeGroup) addTraffic(status *bulkmoverpb.GroupStatus) {
	g.index += 1000
	newLoad := func() *bulkmoverpb.Load {
		return &bulkmoverpb.Load{
			ReadsPerSecond: rand.Float64(), WritesPerSecond: rand.Float64(), ReadBytesPerSecond: rand.Float64(),
			WriteBytesPerSecond: rand.Float64(), ReadP99Ms: rand.Float64(), WriteP99Ms: rand.Float64(), UsedCores: rand.Float64(),
		}
	}
	const size = 6e9
	status.Load, status.LogicalBytes = newLoad(), size*status.PartitionCount
	status.HotPartitions = status.HotPartitions[:min(len(status.HotPartitions), largeHotPartitionCount)]
	for _, hot := range status.HotPartitions {
		hot.Group, hot.Epoch, hot.Version, hot.KeyCount, hot.LogicalBytes, hot.StoredBytes = g.id, 1, g.index, size/1000, size, size
		hot.Digest, hot.Load = newFakeSummary().FormatDigest(), newLoad()
	}
	for _, node := range status.Nodes {
		node.Current, node.Ready, node.ReplicaId, node.SyncedIndex, node.DelayMs = true, true, node.Id<<40, g.index, rand.Float64()
		node.FreeDiskBytes, node.LogBytes, node.CacheBytes, node.CacheHitCount, node.CacheMissCount = size, size, size, size, size
		node.NetworkSentBytes, node.NetworkReceivedBytes, node.ReceivedMoveBytes, node.SentFileBytes = size, size, size, size
		node.FileSystemId, node.Version = fmt.Sprintf("%032x", node.Id), "v0.0.0-20000101000000-000000000000"
		node.Scrub = &bulkmoverpb.ScrubStatus{CheckedBytes: size, OldestCheckUnixMs: size}
		node.Usage = &bulkmoverpb.ProcessUsage{ResidentBytes: size, CpuSeconds: size, DiskReadBytes: size, DiskWrittenBytes: size}
	}
}
