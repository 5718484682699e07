package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// With Config.RangeOperationCount, a run has one larger partition, which it splits, moves and merges under kills, pauses
// and power losses. It also checks that those operations leave no garbage on the disks.

const (
	// rangeRunRowCount makes the records outweigh each range's change index and write results. A key has five digits for its row.
	rangeRunRowCount = 66_000
	// After steadyWritesPerRow, a write deletes as many of its row's records as it adds, on average.
	steadyWritesPerRow = 8
	// maxGrowthFactor is the permitted size of all stores at the end, relative to their first size. That can include garbage
	// of the load, so it also applies to the size of their records, which are incompressible.
	maxGrowthFactor = 1.1
	// maxVolatileDuration bounds how long nodes run before their power is cut.
	maxVolatileDuration = 5 * time.Second

	sectionDisk = "bytes of all stores"
)

var rangeRunFaultKinds = []faultKind{
	{"kill", 6, scopeNode, (*fault).killNode},
	{"kill of a whole group", 2, scopeNode, (*fault).killGroup},
	{"pause", 4, scopeNode, (*fault).pauseNode},
	{"power loss", 3, scopeNodeData, func(f *fault) (bool, error) { f.members = []localcluster.Node{f.node}; return true, f.cutPower() }},
	{"power loss of a whole group", 2, scopeGroup, func(f *fault) (bool, error) { return true, f.cutPower() }},
}

// cutPower restarts the claimed nodes on volatile disks, lets them work, and then drops every write that they have not synced.
func (f *fault) cutPower() error {
	setFaults := func(faults faultinject.Faults) func(localcluster.Node) error {
		return func(node localcluster.Node) error { return f.cluster.SetFaults(node.ID, faults) }
	}
	if err := errors.Join(f.restartMembers(setFaults(faultinject.Faults{VolatileDisk: true})), f.applyToMembers(f.waitForReadiness)); err != nil {
		return err
	}
	select {
	case <-f.triggers[triggerCutover]:
		f.sleep(drawDuration(f.random, maxCopyDelay))
	case <-time.After(maxVolatileDuration):
	}
	var cuts sync.WaitGroup
	failures := make([]error, len(f.members))
	for index, node := range f.members {
		cuts.Go(func() { failures[index] = setFaults(faultinject.Faults{CutPower: true})(node) })
	}
	cuts.Wait()
	if err := errors.Join(append(failures, f.restartMembers(setFaults(faultinject.Faults{})))...); err != nil {
		return err
	}
	return f.applyToMembers(f.waitForReadiness)
}

// listRangeRunArguments returns the node flags that suit the larger partition.
func (r *run) listRangeRunArguments() []string {
	if r.config.RangeOperationCount > 0 {
		return []string{"--chunk-size", "2MiB"}
	}
	return nil
}

func (r *run) listFaultKinds() []faultKind {
	if r.config.RangeOperationCount > 0 {
		return rangeRunFaultKinds
	}
	return faultKinds
}

// runRangePhases is runPhases for Config.RangeOperationCount.
func (r *run) runRangePhases() {
	partition := &testPartition{name: "splitting", model: newModel(rangeRunRowCount), isSplitting: true, ranges: []*testRange{{}}}
	partition.ranges[0].group.Store(1)
	r.fail(r.loadPartition(partition, steadyWritesPerRow))
	r.partitions = []*testPartition{partition}
	r.fail(r.waitUntil("every replica is current", r.checkReplicasCurrent))
	startBytes, err := r.measureStoreBytes()
	r.fail(err)
	r.addCount(sectionDisk, "at the start", int(startBytes))
	r.addCount(sectionDisk, "records at the start", r.measureRecordBytes(partition))

	loadContext, stopLoad := context.WithCancel(r.ctx)
	faultContext, stopFaults := context.WithCancel(r.ctx)
	var load, operationsAndFaults sync.WaitGroup
	load.Go(func() { r.runLoad(loadContext, partition) })
	load.Go(func() { r.trackLeaders(loadContext) })
	operationsAndFaults.Go(func() { r.runSplits(faultContext, partition) })
	for worker := range r.config.ConcurrentFaults {
		operationsAndFaults.Go(func() { r.runFaults(faultContext, r.newRandom(fmt.Sprint("faults ", worker))) })
	}
	// Each operation has its own timeout.
	for r.ctx.Err() == nil && !r.hasEnoughRangeOperations() {
		r.sleep(pollInterval)
	}
	stopFaults()
	operationsAndFaults.Wait()
	r.fail(r.waitUntil("every replica is current", r.checkReplicasCurrent))
	stopLoad()
	load.Wait()

	r.fail(r.checkHistories())
	r.fail(r.checkFinalContent(partition))
	r.fail(r.waitUntil("no staged file or orphaned store remains", r.checkDirectoriesClean))
	var endBytes int64
	recordBytes := r.measureRecordBytes(partition)
	r.addCount(sectionDisk, "records at the end", recordBytes)
	r.fail(r.waitUntil("the stores have about their first size, and that of their records", func(context.Context) (err error) {
		if endBytes, err = r.measureStoreBytes(); err == nil && float64(endBytes) > maxGrowthFactor*float64(min(startBytes, int64(recordBytes))) {
			err = fmt.Errorf("they have %d bytes, had %d at the start, and their records have %d", endBytes, startBytes, recordBytes)
		}
		return err
	}))
	r.addCount(sectionDisk, "at the end", int(endBytes))
}

func (r *run) hasEnoughRangeOperations() bool {
	totalCount := 0
	for _, name := range []string{countSplits, countMerges, countRangeMoves} {
		totalCount += r.getCount(sectionMoves, name)
	}
	return totalCount >= r.config.RangeOperationCount &&
		!slices.ContainsFunc(rangeRunFaultKinds, func(kind faultKind) bool { return r.getCount(sectionFaults, kind.name) == 0 })
}

// measureRecordBytes returns the bytes of the keys and values in all replicas of partition.
func (r *run) measureRecordBytes(partition *testPartition) (totalBytes int) {
	records, err := r.exportPartition(partition.name)
	r.fail(err)
	for _, record := range records {
		totalBytes += membersPerGroup * (len(record.Key) + len(record.Value))
	}
	return totalBytes
}

// measureStoreBytes returns the size of the data groups' stores. A file with several links counts once.
func (r *run) measureStoreBytes() (totalBytes int64, err error) {
	isCounted := map[uint64]bool{}
	countFile := func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return ignoreNotExist(err)
		}
		info, err := entry.Info()
		if err != nil {
			return ignoreNotExist(err)
		}
		if inode := info.Sys().(*syscall.Stat_t).Ino; !isCounted[inode] {
			isCounted[inode], totalBytes = true, totalBytes+info.Size()
		}
		return nil
	}
	for _, node := range r.nodes.listAllMembers() {
		if node.Group != controlGroup {
			err = errors.Join(err, filepath.WalkDir(filepath.Join(node.DataDirectory, "stores"), countFile))
		}
	}
	return totalBytes, err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
