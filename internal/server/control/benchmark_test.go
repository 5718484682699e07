//go:build unix

package control

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLargeCluster runs 333 groups, 100,000 partitions and 100 moves. The CPU figures include the
// fake groups, which share the process.
func BenchmarkLargeCluster(b *testing.B) {
	const groupCount, partitionCount, moveCount = 333, 100_000, 100
	c := startCluster(b, groupCount, Config{})
	for index := range uint64(partitionCount) {
		c.createPartition(fmt.Sprint("partition-", index), 1+index%groupCount)
	}
	for index := range uint64(moveCount) {
		c.startMove(fmt.Sprint("partition-", index), 2+index, nil)
	}
	runOperation := func(name string, interval time.Duration, operation func()) {
		b.Run(name, func(b *testing.B) {
			startTime, startCPUTime := time.Now(), getCPUTime(b)
			var operationTime time.Duration
			for b.Loop() {
				time.Sleep(interval)
				operationStart := time.Now()
				operation()
				operationTime += time.Since(operationStart)
			}
			b.ReportMetric(float64(operationTime)/float64(b.N), "ns/op")
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(time.Since(startTime)), "cores")
		})
	}
	runOperation("Polling", time.Second, func() {})
	runOperation("GetStatus", 300*time.Millisecond, func() { mustCall(c, (*Service).GetStatus, nil) })
	runOperation("Lookup", 0, func() {
		_, err := c.getLeader().Lookup(b.Context(), &bulkmoverpb.LookupRequest{Partition: "partition-500"})
		requireNoError(b, err)
	})
	runOperation("ListPartitions", 0, func() { mustCall(c, (*Service).ListPartitions, nil) })
	runOperation("LeaderChange", 0, func() {
		c.log.changeLeader()
		c.requireRoute("partition-0", 1, 1)
	})
}
