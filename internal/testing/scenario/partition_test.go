package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	// partitionBytes is about 100 chunks.
	partitionBytes   = 6 << 20
	historyKeyPrefix = "history/"
	readsPerSecond   = 50
	valueBytes       = 1024
	batchKeyCount    = 256
)

func (c *testCluster) createPartition(name string, group uint64) {
	c.t.Helper()
	_, err := c.admin.CreatePartition(c.newContext(), &bulkmoverpb.CreatePartitionRequest{Name: name, Group: group})
	c.requireNoError(err)
}

func (c *testCluster) getPartition(name string) *bulkmoverpb.Partition {
	c.t.Helper()
	partition, err := c.admin.GetPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: name})
	c.requireNoError(err)
	return partition
}

// loadPartition creates a partition of incompressible records, seeded by its name.
func (c *testCluster) loadPartition(name string, group, byteCount uint64) *workload.Model {
	c.t.Helper()
	return c.loadShapedPartition(name, group, workload.ShapeBlobs, byteCount)
}

func (c *testCluster) loadShapedPartition(
	name string, group uint64, shape workload.Shape, byteCount uint64,
) *workload.Model {
	c.t.Helper()
	c.createPartition(name, group)
	dataset, err := workload.NewDataset(name, shape, xxh3.HashString(name), byteCount)
	c.requireNoError(err)
	model := workload.NewModel(dataset)
	c.requireNoError(model.Load(c.t.Context(), c.client, new(atomic.Uint64)))
	return model
}

// startTraffic sends checked reads, a write every 10 ms and contended operations to model's partition.
// stopTraffic waits for one more acknowledged write, checks every answer, and returns the longest time
// without an acknowledged write.
func (c *testCluster) startTraffic(model *workload.Model) (stopTraffic func() time.Duration) {
	stopReportedTraffic := c.startReportedTraffic(model)
	return func() time.Duration {
		c.t.Helper()
		return stopReportedTraffic().longestWriteGap
	}
}

type trafficReport struct {
	longestWriteGap time.Duration
	// firstError is that of the writes or the reads; empty if none has failed.
	firstError string
	// outcomeCounts counts the contended operations.
	outcomeCounts map[history.Outcome]int
}

// startReportedTraffic is startTraffic, and also reports the requests that have failed.
func (c *testCluster) startReportedTraffic(model *workload.Model) (stopTraffic func() trafficReport) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	c.t.Cleanup(workers.Wait)
	startedAt, seed := time.Now(), xxh3.HashString(model.Partition)
	var probeResult, readResult *workload.StreamResult
	var probeError, readError error
	var recorded *history.History
	writes := &countingStore{Store: c.client}
	workers.Go(func() { probeResult, probeError = workload.NewProbe(writes, model, seed).Run(ctx) })
	workers.Go(func() {
		readResult, readError = workload.Stream{Store: c.client, Model: model, Seed: seed, Rate: readsPerSecond}.Run(ctx)
	})
	workers.Go(func() {
		recorded = history.Record(ctx, c.client, history.Config{
			Partition: model.Partition, KeyPrefix: historyKeyPrefix + startedAt.Format("150405.000/"),
			Seed: seed, WorkerCount: 3,
		})
	})
	writes.waitForWrite(c)
	return func() trafficReport {
		c.t.Helper()
		writes.waitForWrite(c)
		endedAt := time.Now()
		cancel()
		workers.Wait()
		for _, err := range []error{probeError, readError, model.TakeViolations(), recorded.Check(*stepTimeout, 0)} {
			c.requireNoError(err)
		}
		return trafficReport{
			longestWriteGap: probeResult.GetLongestGap(startedAt, endedAt),
			firstError:      cmp.Or(probeResult.FirstError, readResult.FirstError), outcomeCounts: recorded.CountOutcomes(),
		}
	}
}

// countingStore numbers its writes in the order of sending.
type countingStore struct {
	workload.Store
	sentCount, latestAcknowledged atomic.Uint64
}

func (s *countingStore) Put(ctx context.Context, partition string, key, value []byte) error {
	number := s.sentCount.Add(1)
	err := s.Store.Put(ctx, partition, key, value)
	if err == nil {
		s.latestAcknowledged.Store(number)
	}
	return err
}

// waitForWrite returns once a write that was sent after the call has been acknowledged.
func (s *countingStore) waitForWrite(c *testCluster) {
	c.t.Helper()
	sentCount := s.sentCount.Load()
	c.waitUntil(func() error {
		return checkCondition(s.latestAcknowledged.Load() > sentCount, "no write after number %d was acknowledged",
			sentCount)
	})
}

// checkModel compares every record of a partition without traffic, and its digest, with model.
func (c *testCluster) checkModel(model *workload.Model, group uint64) {
	c.t.Helper()
	summary, err := model.Verify(c.t.Context(), c.client)
	c.requireNoError(err)
	others, err := model.SummarizeOtherKeys(c.t.Context(), c.client, []byte(historyKeyPrefix))
	c.requireNoError(err)
	c.requireNoError(model.TakeViolations())
	summary.Add(others)
	if actual := c.getPartition(model.Partition); actual.Group != group || actual.Digest != summary.FormatDigest() {
		c.t.Fatalf("the partition is %v; expected group %d and digest %s", actual, group, summary.FormatDigest())
	}
}

func (c *testCluster) verifyPartition(name string) *bulkmoverpb.Verification {
	c.t.Helper()
	verification, err := c.admin.VerifyPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: name})
	c.requireNoError(err)
	return verification
}

// checkReplicas rescans a partition on every member of its group, which must all be running.
func (c *testCluster) checkReplicas(name string, group uint64) {
	c.t.Helper()
	c.waitUntilCurrent(group)
	c.waitForReadBackAfterDamage(group)
	if verification := c.verifyPartition(name); !verification.Consistent {
		c.t.Fatalf("the replicas differ: %v", verification)
	}
}

// checkPartition is checkModel followed by checkReplicas.
func (c *testCluster) checkPartition(model *workload.Model, group uint64) {
	c.t.Helper()
	c.checkModel(model, group)
	c.checkReplicas(model.Partition, group)
}

// recordSet is the model of a partition whose records a test chooses itself.
type recordSet struct {
	cluster   *testCluster
	partition string
	values    map[string]string
	random    *rand.ChaCha8
}

func (c *testCluster) newRecordSet(name string, group uint64) *recordSet {
	c.t.Helper()
	c.createPartition(name, group)
	return &recordSet{cluster: c, partition: name, values: map[string]string{}, random: rand.NewChaCha8([32]byte{})}
}

// applyMutations repeats one batch until it is acknowledged.
func (s *recordSet) applyMutations(mutations ...*bulkmoverpb.Mutation) {
	c := s.cluster
	c.t.Helper()
	c.waitUntil(func() error { return c.client.Batch(c.newContext(), s.partition, mutations) })
	for _, mutation := range mutations {
		if s.values[string(mutation.Key)] = string(mutation.Value); mutation.Delete {
			delete(s.values, string(mutation.Key))
		}
	}
}

func (s *recordSet) putRecord(key, value string) {
	s.cluster.t.Helper()
	s.applyMutations(&bulkmoverpb.Mutation{Key: []byte(key), Value: []byte(value)})
}

// checkRecords requires that group owns the partition and that a scan returns exactly the model's records.
func (s *recordSet) checkRecords(group uint64) {
	c := s.cluster
	c.t.Helper()
	s.checkScan()
	if actual := c.getPartition(s.partition).Group; actual != group {
		c.t.Fatalf("group %d owns partition %q; expected group %d", actual, s.partition, group)
	}
}

func (s *recordSet) checkScan() {
	c := s.cluster
	c.t.Helper()
	keys := slices.Sorted(maps.Keys(s.values))
	for record, err := range c.client.ScanAll(c.newContext(), &bulkmoverpb.ScanRequest{Partition: s.partition}) {
		c.requireNoError(err)
		if len(keys) == 0 || string(record.Key) != keys[0] || string(record.Value) != s.values[keys[0]] {
			c.t.Fatalf("partition %q returned key %.40q with value %.40q; expected key %.40q",
				s.partition, record.Key, record.Value, keys[:min(1, len(keys))])
		}
		keys = keys[1:]
	}
	if len(keys) > 0 {
		c.t.Fatalf("partition %q lacks %d keys, from %.40q", s.partition, len(keys), keys[0])
	}
}

func (s *recordSet) newRandomValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = s.random.Read(value)
	return value
}

// applyToRange applies one mutation to every stride-th key index in [start, end).
func (s *recordSet) applyToRange(start, end, stride int, newMutation func(key []byte) *bulkmoverpb.Mutation) {
	s.cluster.t.Helper()
	var mutations []*bulkmoverpb.Mutation
	for index := start; index < end; index += stride {
		mutations = append(mutations, newMutation(fmt.Appendf(nil, "key/%06d", index)))
	}
	for batch := range slices.Chunk(mutations, batchKeyCount) {
		s.applyMutations(batch...)
	}
}

func (s *recordSet) putRandomRecords(start, end, stride int) {
	s.applyToRange(start, end, stride, func(key []byte) *bulkmoverpb.Mutation {
		return &bulkmoverpb.Mutation{Key: key, Value: s.newRandomValue(valueBytes)}
	})
}

func (s *recordSet) deleteRecords(start, end, stride int) {
	s.applyToRange(start, end, stride, func(key []byte) *bulkmoverpb.Mutation {
		return &bulkmoverpb.Mutation{Key: key, Delete: true}
	})
}
