//go:build unix

package control

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startLargeCluster starts the control nodes on the records of the groups of runGroupProcess.
func startLargeCluster(b *testing.B) *testCluster {
	c := &testCluster{t: b, log: &memoryLog{term: 1, records: map[string][]byte{}}}
	c.groups = []*fakeGroup{startFakeGroup(b, controlGroupID, c.log)}
	records := controlrecord.NewChanges(largePartitionCount)
	for index, nodes := range startGroupProcess(b, c.groups[0].nodes)[1:] {
		id := uint64(index + 1)
		records.Groups[id] = &clusterpb.GroupRecord{Id: id, Nodes: nodes, LastId: new(records.LastID), HasCheckedEntries: true}
	}
	for index := range uint64(largePartitionCount) {
		name, groupID := getLargePartition(index)
		records.Entries[name] = &clusterpb.DirectoryEntry{Name: name, Group: groupID, Epoch: 1, OperationId: index + 1}
	}
	mutations, err := records.EncodeMutations()
	requireNoError(b, err)
	for _, mutation := range mutations {
		c.log.records[string(mutation.Key)] = mutation.Value
	}
	c.startServices(Config{})
	return c
}

// measureOperation reports the mean and the longest time of operation, and the cores that the process uses meanwhile.
func measureOperation(b *testing.B, name string, interval time.Duration, operation func()) {
	b.Run(name, func(b *testing.B) {
		startTime, startCPUTime := time.Now(), getCPUTime(b)
		var totalTime, maxTime time.Duration
		for b.Loop() {
			time.Sleep(interval)
			operationStart := time.Now()
			operation()
			totalTime, maxTime = totalTime+time.Since(operationStart), max(maxTime, time.Since(operationStart))
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(totalTime.Seconds()*1000/float64(b.N), "mean-ms")
		b.ReportMetric(maxTime.Seconds()*1000, "max-ms")
		b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(time.Since(startTime)), "cores")
	})
}

// BenchmarkLargeCluster measures a control leader with 1,000 groups under traffic, 100,000 partitions, 100 running moves
// and one election per second. Its records are in memory. Run it with -benchtime 10x.
func BenchmarkLargeCluster(b *testing.B) {
	if os.Getenv(groupProcessVariable) != "" {
		runGroupProcess(b)
		return
	}
	c, movedCount := startLargeCluster(b), uint64(0)
	startMove := func() {
		name, groupID := getLargePartition(movedCount)
		c.startMove(name, 1+groupID%largeGroupCount, nil)
		movedCount++
	}
	for range 100 {
		startMove()
	}
	lastName, lastGroupID := getLargePartition(largePartitionCount - 1)
	measureOperation(b, "Polling", time.Second, func() {})
	getStatus := func() {
		status := mustCall(c, (*Service).GetStatus, nil)
		_, err := proto.Marshal(status)
		requireNoError(b, err)
		if slices.ContainsFunc(status.Groups, func(group *bulkmoverpb.GroupStatus) bool { return group.LeaderNodeId == 0 }) {
			b.Log("a group counts as unavailable")
		}
	}
	measureOperation(b, "GetStatus", time.Second, getStatus)
	measureOperation(b, "Lookup", 100*time.Millisecond, func() { c.requireRoute(lastName, lastGroupID, 1) })
	measureOperation(b, "LookupMiss", 100*time.Millisecond, func() {
		requireRefusal(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "absent"}, reasonNotFound, "")
	})
	measureOperation(b, "StartMove", 100*time.Millisecond, startMove)
	measureOperation(b, "ListPage", 100*time.Millisecond, func() {
		mustCall(c, (*Service).ListPartitions, &bulkmoverpb.ListPartitionsRequest{MaxCount: 100})
	})
	measureOperation(b, "ListAll", 0, func() { mustCall(c, (*Service).ListPartitions, nil) })
	measureOperation(b, "LeaderChange", time.Second, func() {
		c.log.changeLeader()
		startMove()
	})
	b.Run("FullQueue", func(b *testing.B) {
		for movedCount < 9000 {
			name, groupID := getLargePartition(movedCount)
			c.startMove(name, 1+groupID%largeGroupCount, &bulkmoverpb.MoveOptions{Paused: true})
			movedCount++
		}
		measureOperation(b, "GetStatus", time.Second, getStatus)
		measureOperation(b, "StartMove", 100*time.Millisecond, startMove)
	})
}
