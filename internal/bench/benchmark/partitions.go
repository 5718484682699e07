package benchmark

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	// historyKeyPrefix begins every key of a benchmark partition that is not in its dataset.
	historyKeyPrefix = "history/"

	partitionConcurrency = 16
	// summaryTimeout bounds the wait for the control group's report of a partition to be up to date.
	summaryTimeout = 5 * time.Second
)

// partition is a partition of the cluster and the model of its contents.
type partition struct {
	*workload.Model
	initialGroup uint64
}

func newPartition(name string, group uint64, shape workload.Shape, seed, size uint64) (partition, error) {
	dataset, err := workload.NewDataset(name, shape, seed, size)
	return partition{workload.NewModel(dataset), group}, err
}

// createPartition accepts a partition that exists. It retries, because another shard may be creating it.
func (e *environment) createPartition(ctx context.Context, p partition) error {
	return retryUntilSuccess(ctx, adminTimeout, func(ctx context.Context) error {
		if _, err := e.getPartition(ctx, p.Partition); err == nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		if _, err := e.client.Admin().CreatePartition(ctx,
			&bulkmoverpb.CreatePartitionRequest{Name: p.Partition, Group: p.initialGroup}); err != nil {
			return fmt.Errorf("create partition %q in group %d: %w", p.Partition, p.initialGroup, err)
		}
		return nil
	})
}

// dropPartition retries, because a cancelled move takes time to abort.
func (e *environment) dropPartition(ctx context.Context, p partition) error {
	return retryUntilSuccess(ctx, summaryTimeout, func(ctx context.Context) error {
		_, err := e.client.Admin().DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: p.Partition})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("drop partition %q: %w", p.Partition, err)
		}
		return nil
	})
}

func (e *environment) getPartition(ctx context.Context, name string) (*bulkmoverpb.Partition, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	reported, err := e.client.Admin().GetPartition(ctx, &bulkmoverpb.PartitionRequest{Name: name})
	if err != nil {
		return nil, fmt.Errorf("get partition %q: %w", name, err)
	}
	return reported, nil
}

// loadPartitions creates and loads the partitions, or reuses those that hold their data already.
func (e *environment) loadPartitions(ctx context.Context, partitions []partition) error {
	if _, err := e.getGroups(ctx); err != nil {
		return err
	}
	e.createdPartitions = partitions
	start := time.Now()
	var writtenBytes, reusedCount atomic.Uint64
	describeLoad := func() string {
		megabytes := float64(writtenBytes.Load()) / 1e6
		return fmt.Sprintf("%.0f MB at %.0f MB/s", megabytes, megabytes/time.Since(start).Seconds())
	}
	stopReports := runPeriodically(ctx, 5*time.Second,
		func(context.Context) { e.printf("Loading: %s", describeLoad()) })
	err := visitPartitions(ctx, partitions, func(ctx context.Context, p partition) error {
		if err := e.createPartition(ctx, p); err != nil {
			return err
		}
		if isLoaded, err := e.reuseData(ctx, p); isLoaded || err != nil {
			reusedCount.Add(1)
			return err
		}
		return p.Load(ctx, e.client, &writtenBytes)
	})
	stopReports()
	if err != nil {
		return err
	}
	if count := reusedCount.Load(); count > 0 {
		e.printf("Reusing the data of %d partitions", count)
	}
	if writtenBytes.Load() > 0 {
		e.printf("Loaded %s", describeLoad())
	}
	return nil
}

func visitPartitions(ctx context.Context, partitions []partition, visit func(context.Context, partition) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionConcurrency)
	for _, p := range partitions {
		group.Go(func() error { return visit(ctx, p) })
	}
	return group.Wait()
}

// verifyPartitions checks every key of each dataset and returns the wrong answers seen so far. If
// isExclusive, no other process writes the partitions, so it checks their digests too.
func (e *environment) verifyPartitions(ctx context.Context, partitions []partition, isExclusive bool) error {
	e.printf("Checking every key against the model")
	err := visitPartitions(ctx, partitions, func(ctx context.Context, p partition) error {
		summary, err := p.Verify(ctx, e.client)
		if err != nil || !isExclusive {
			return err
		}
		return e.verifyDigest(ctx, p, summary)
	})
	return errors.Join(err, takeViolations(partitions))
}

func takeViolations(partitions []partition) error {
	var errs []error
	for _, p := range partitions {
		errs = append(errs, p.TakeViolations())
	}
	return errors.Join(errs...)
}

func (e *environment) verifyDigest(ctx context.Context, p partition, summary workload.Summary) error {
	otherKeys, err := p.SummarizeOtherKeys(ctx, e.client, []byte(historyKeyPrefix))
	if err != nil {
		return err
	}
	summary.Add(otherKeys)
	return retryUntilSuccess(ctx, summaryTimeout, func(ctx context.Context) error {
		reported, err := e.getPartition(ctx, p.Partition)
		if err != nil {
			return err
		}
		if reported.Digest != summary.FormatDigest() || reported.KeyCount != summary.KeyCount ||
			reported.LogicalBytes != summary.LogicalBytes {
			return fmt.Errorf(
				"partition %q reports digest %s, %d keys and %d bytes; the model has digest %s, %d keys and %d bytes",
				p.Partition, reported.Digest, reported.KeyCount, reported.LogicalBytes, summary.FormatDigest(),
				summary.KeyCount, summary.LogicalBytes)
		}
		return nil
	})
}

// verifyReplicas has the cluster rescan every replica of a partition that expectedGroup must own.
func (e *environment) verifyReplicas(ctx context.Context, name string, expectedGroup uint64) error {
	err := retryUntilSuccess(ctx, summaryTimeout, func(ctx context.Context) error {
		reported, err := e.getPartition(ctx, name)
		if err == nil && reported.Group != expectedGroup {
			err = fmt.Errorf("partition %q is in group %d; expected group %d", name, reported.Group, expectedGroup)
		}
		return err
	})
	if err != nil {
		return err
	}
	verification, err := e.client.Admin().VerifyPartition(ctx, &bulkmoverpb.PartitionRequest{Name: name})
	if err != nil {
		return fmt.Errorf("verify partition %q: %w", name, err)
	}
	if !verification.Consistent {
		return fmt.Errorf("the replicas of partition %q are not consistent: %v", name, verification)
	}
	e.printf("All %d replicas of %s in group %d have digest %s",
		len(verification.Replicas), name, expectedGroup, verification.Digest)
	return nil
}
