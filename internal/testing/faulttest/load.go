package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	// A row has about 1.5 kB.
	movingRowCount = 2000
	fixedRowCount  = 1000
	rowsPerLoad    = 50
	// maxScanRows keeps a scan within one page, which is one snapshot.
	maxScanRows = 100

	writerCount, readerCount, snapshotReaderCount = 2, 2, 1
	// maxRequestInterval is twice the mean pause between a worker's requests.
	maxRequestInterval = 40 * time.Millisecond
	historyKeyPrefix   = "history/"
)

// testPartition is a partition and what the clients know of it.
type testPartition struct {
	name  string
	model *model
	// isSplitting is set if the run or the balancer splits the partition. Its ranges then count their versions separately.
	isSplitting bool
	// move is the one in progress.
	move atomic.Pointer[bulkmoverpb.Move]
	// latestRow is the row of the latest batch, which readers race with.
	latestRow atomic.Int64
	// history is set when runLoad returns.
	history *history.History

	mutex sync.Mutex
	// version is the highest that a response has carried.
	version uint64
	// ranges is in key order.
	ranges []*testRange
}

// createPartitions loads the partitions that move, then one for each group that stays, one for the balancer, and one that is split.
func (r *run) createPartitions() error {
	for index := range movingPartitionCount + dataGroupCount + 2 {
		partition := &testPartition{name: fmt.Sprint("moving-", index), model: newModel(movingRowCount)}
		if index == movingPartitionCount+dataGroupCount {
			partition = &testPartition{name: balancedName, model: newModel(fixedRowCount), isSplitting: true}
		} else if index > movingPartitionCount+dataGroupCount {
			partition.name, partition.isSplitting = "splitting", true
		} else if index >= movingPartitionCount {
			partition = &testPartition{name: fmt.Sprint("fixed-", index), model: newModel(fixedRowCount)}
		}
		partition.ranges = []*testRange{{}}
		partition.ranges[0].group.Store(uint64(index%dataGroupCount + 1))
		if err := r.loadPartition(partition, 1); err != nil {
			return fmt.Errorf("load partition %s: %w", partition.name, err)
		}
		r.partitions = append(r.partitions, partition)
	}
	return nil
}

func (r *run) loadPartition(partition *testPartition, writesPerRow int) error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	if _, err := r.admin.CreatePartition(ctx,
		&bulkmoverpb.CreatePartitionRequest{Name: partition.name, Group: partition.ranges[0].group.Load()}); err != nil {
		return err
	}
	random := r.newRandom("load " + partition.name)
	for start := 0; start < len(partition.model.rows); start += rowsPerLoad {
		var mutations []*bulkmoverpb.Mutation
		for rowIndex := start; rowIndex < start+rowsPerLoad; rowIndex++ {
			// A failed batch ends the run.
			mutations = append(mutations, partition.model.loadRow(random, rowIndex, writesPerRow)...)
		}
		if err := r.operator.Batch(ctx, partition.name, mutations); err != nil {
			return err
		}
	}
	if !partition.isSplitting {
		return nil
	}
	_, err := r.admin.SetAtomicPrefix(ctx, &bulkmoverpb.SetAtomicPrefixRequest{
		Name: partition.name, AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: uint32(rowPrefixBytes)},
	})
	return err
}

// runLoad sends batches, scans, snapshot scans and contended operations on keys and on pairs of keys until ctx ends.
func (r *run) runLoad(ctx context.Context, partition *testPartition) {
	var workers sync.WaitGroup
	defer workers.Wait()
	const rowWorkerCount = writerCount + readerCount + snapshotReaderCount
	for worker := range rowWorkerCount + 1 {
		sendRequest := r.writeRow
		if worker == rowWorkerCount {
			if sendRequest = r.advanceCounters; !partition.isSplitting {
				break
			}
		} else if worker >= writerCount+readerCount {
			sendRequest = r.scanSnapshotTwice
		} else if worker >= writerCount {
			sendRequest = r.readRows
		}
		random := r.newRandom(fmt.Sprint(partition.name, " worker ", worker))
		workers.Go(func() {
			for notify.Sleep(ctx, drawDuration(random, maxRequestInterval)) == nil {
				requestContext, cancel := context.WithTimeout(r.ctx, callTimeout)
				if err := sendRequest(requestContext, random, partition); err != nil {
					r.fail(fmt.Errorf("partition %s: %w", partition.name, err))
				}
				cancel()
			}
		})
	}
	pairs := make(chan *history.History)
	go func() {
		pairs <- history.Record(ctx, history.PairStore{Batches: r.loadClient}, history.Config{
			Partition: partition.name, KeyPrefix: historyKeyPrefix + "pair-", Seed: r.config.Seed, KeyCount: 1, WorkerCount: 2,
		})
	}()
	partition.history = history.Record(ctx, r.loadClient, history.Config{
		Partition: partition.name, KeyPrefix: historyKeyPrefix, Seed: r.config.Seed, KeyCount: 2, WorkerCount: 3,
	})
	partition.history.Operations = append(partition.history.Operations, (<-pairs).Operations...)
}

// recordOutcome counts a request. Every request is valid, so a final refusal is a violation.
func (r *run) recordOutcome(kind string, err error) (history.Outcome, error) {
	outcome := history.ClassifyError(err)
	r.addCount(sectionRequests, kind+" "+string(outcome), 1)
	if outcome == history.OutcomeRefusedFinal {
		return outcome, fmt.Errorf("a valid %s got a final refusal: %w", kind, err)
	}
	return outcome, nil
}

func (r *run) writeRow(ctx context.Context, random *rand.Rand, partition *testPartition) error {
	rowIndex := random.IntN(len(partition.model.rows))
	mutations := partition.model.beginWrite(random, rowIndex)
	if mutations == nil {
		return nil
	}
	partition.latestRow.Store(int64(rowIndex))
	earlierVersion := partition.raiseVersion(0)
	response, callError := bulkmoverpb.NewKVClient(r.loadClient).Batch(ctx,
		&bulkmoverpb.BatchRequest{Partition: partition.name, Mutations: mutations})
	if bulkmoverpb.GetRefusal(callError).GetReason() == bulkmoverpb.Refusal_REASON_CUTOVER {
		r.triggers.fire(triggerCutover, partition.move.Load())
	}
	outcome, err := r.recordOutcome("batch", callError)
	if err == nil && callError == nil {
		err = partition.checkVersion(response.Version, earlierVersion+1)
	}
	if err != nil {
		return err
	}
	return partition.model.endWrite(rowIndex, outcome)
}

func (r *run) readRows(ctx context.Context, random *rand.Rand, partition *testPartition) error {
	start := int(partition.latestRow.Load())
	switch random.IntN(4) {
	case 0:
		start = random.IntN(len(partition.model.rows))
		return r.scanRows(ctx, partition, start, min(start+1+random.IntN(maxScanRows), len(partition.model.rows)))
	case 1:
		return r.getRow(ctx, partition, start)
	default:
		return r.scanRows(ctx, partition, start, start+1)
	}
}

func (r *run) scanRows(ctx context.Context, partition *testPartition, start, end int) error {
	checkRecords, earlierVersion := partition.model.beginRead(start, end), partition.raiseVersion(0)
	page, err := r.loadClient.Scan(ctx,
		&bulkmoverpb.ScanRequest{Partition: partition.name, StartKey: formatKey(start, 0), EndKey: formatKey(end, 0)})
	if outcome, err := r.recordOutcome("scan", err); outcome != history.OutcomeOK {
		return err
	}
	if err := partition.checkVersion(page.Version, earlierVersion); err != nil {
		return err
	}
	// A page ends with its range.
	for records := page.Records; partition.isSplitting && len(page.NextKey) > 0; page.Records = records {
		page, err = r.loadClient.Scan(ctx, &bulkmoverpb.ScanRequest{Partition: partition.name, StartKey: page.NextKey, EndKey: formatKey(end, 0)})
		if outcome, err := r.recordOutcome("scan", err); outcome != history.OutcomeOK {
			return err
		}
		records = append(records, page.Records...)
	}
	return checkRecords(page.Records)
}

func (r *run) getRow(ctx context.Context, partition *testPartition, rowIndex int) error {
	var keys [][]byte
	for column := range columnCount {
		keys = append(keys, formatKey(rowIndex, column))
	}
	checkRecords := partition.model.beginRead(rowIndex, rowIndex+1)
	results, err := r.loadClient.MultiGet(ctx, partition.name, keys)
	if outcome, err := r.recordOutcome("multi-get", err); outcome != history.OutcomeOK {
		return err
	}
	var records []*bulkmoverpb.Record
	for column, result := range results {
		if result.Found {
			records = append(records, &bulkmoverpb.Record{Key: keys[column], Value: result.Value})
		}
	}
	return checkRecords(records)
}

// raiseVersion records version and returns the highest so far.
func (p *testPartition) raiseVersion(version uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.version = max(p.version, version)
	return p.version
}

// checkVersion extends the order of requests across keys: the version counts all of a partition's writes.
func (p *testPartition) checkVersion(version, minVersion uint64) error {
	if p.raiseVersion(version); version < minVersion && !p.isSplitting {
		return fmt.Errorf("a response has version %d; the responses before its request require at least %d",
			version, minVersion)
	}
	return nil
}
