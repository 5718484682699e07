package movetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func checkViewsAreSnapshots(f *fixture) {
	source := f.createStore(1, 100)
	destination := f.beginIncoming(2, source)
	first := source.exportChunk(&clusterpb.KeyRange{End: []byte("k")}, largeFileBytes)
	destination.applyTransfer(first)
	source.writeRandomly(50)
	source.useView(func(view checkedView) {
		source.writeRandomly(100)
		view.requireExpectedSummary()
		destination.applyTransfer(view.exportChanges(destination.requestChanges(), largeFileBytes))
		destination.applyTransfer(view.exportChunk(&clusterpb.KeyRange{Start: []byte("k")}, largeFileBytes))
		f.readRecords(destination.store).requireEqual(view.expected.records, "a transfer from one view")
	})
}

// checkViewsAreConsistent opens views during writes. The state of each must describe its records.
func checkViewsAreConsistent(f *fixture) {
	store := f.createStore(1, 10).store
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	var writeError error
	writer.Go(func() {
		defer cancel()
		for writeCount := 0; writeCount < 300 && writeError == nil && ctx.Err() == nil; writeCount++ {
			write := move.IndexedWrite{Index: store.GetState().AppliedIndex + 1, Write: generateWrite(f.random)}
			_, writeError = store.ApplyWrites([]move.IndexedWrite{write})
		}
	})
	for ctx.Err() == nil {
		view, err := store.OpenView()
		requireSuccess(err, "OpenView")
		stored := view.GetState().Summary
		computed, err := view.ComputeSummary(f.t.Context(), pacing.Unlimited{})
		view.Close()
		if requireSuccess(err, "ComputeSummary"); !proto.Equal(computed, stored) {
			failf("a view's records have the summary {%v}, and its state has {%v}", computed, stored)
		}
	}
	requireSuccess(writeError, "ApplyWrites")
}

func checkSplitRangeIsContiguous(f *fixture) {
	store := f.createStore(1, 0)
	keyRanges := []*clusterpb.KeyRange{{}, {Start: []byte{1}, End: []byte("kk")}, {Start: []byte("z")}}
	for range 4 {
		for _, keyRange := range keyRanges {
			for _, maxCount := range []int{1, 3, 256} {
				ranges, err := store.store.SplitRange(keyRange, 8<<10, maxCount)
				if requireSuccess(err, "SplitRange"); len(ranges) > maxCount || !isContiguous(ranges, keyRange) {
					failf("SplitRange of {%v} into at most %d ranges returned %v", keyRange, maxCount, ranges)
				}
			}
		}
		store.writeRandomly(100)
		requireSuccess(store.store.Flush(), "Flush")
	}
}

// isContiguous reports whether ranges is not empty, and divides the start of whole into ranges that are not empty.
func isContiguous(ranges []*clusterpb.KeyRange, whole *clusterpb.KeyRange) bool {
	start := whole.Start
	for position, part := range ranges {
		if !bytes.Equal(part.GetStart(), start) || position > 0 && len(start) == 0 || keyrange.IsEmpty(part) {
			return false
		}
		start = part.GetEnd()
	}
	return len(ranges) > 0 && keyrange.Contains(keyrange.Set{whole}, ranges...)
}

func checkExportsArePaced(f *fixture) {
	store := f.createStore(1, 300)
	logicalBytes := store.expected.state.Summary.LogicalBytes
	store.useView(func(checked checkedView) {
		exports := map[string]func(context.Context, pacing.Pacer) error{
			"ExportChunk": func(ctx context.Context, pacer pacing.Pacer) error {
				_, buffer, err := checked.view.ExportChunk(ctx, &clusterpb.KeyRange{}, largeFileBytes, pacer)
				buffer.Release()
				return err
			},
			"ExportChanges": func(ctx context.Context, pacer pacing.Pacer) error {
				request := &clusterpb.ExportRequest_Changes{}
				_, buffer, err := checked.view.ExportChanges(ctx, request, largeFileBytes, pacer)
				buffer.Release()
				return err
			},
		}
		cancelled, cancel := context.WithCancel(f.t.Context())
		cancel()
		for name, runExport := range exports {
			pacer := pacing.Counting{Pacer: pacing.Unlimited{}, AdmittedBytes: new(atomic.Uint64)}
			requireSuccess(runExport(f.t.Context(), pacer), name)
			if chargedBytes := pacer.AdmittedBytes.Load(); chargedBytes < logicalBytes/2 {
				failf("%s charged its pacer %d bytes for %d bytes of records", name, chargedBytes, logicalBytes)
			}
			if err := runExport(cancelled, pacer); !errors.Is(err, context.Canceled) {
				failf("%s did not return the error of its cancelled context, but: %w", name, err)
			}
		}
	})
}

// checkChangeIndexIsComplete writes 6 MB of distinct keys with and without retention. The store may trim only the
// latter, and must list every key after its floor.
func checkChangeIndexIsComplete(f *fixture) {
	source := f.createStore(1, 0)
	for _, isRetained := range []bool{true, false} {
		source.store.SetRetainChanges(isRetained)
		for writeCount := range 30 {
			write := &clusterpb.Write{}
			for position := range 200 {
				key := fmt.Appendf(nil, "%01000d", 200*writeCount+position)
				mutation := &messagepb.Mutation{Key: key, Value: generateBytes(f.random, 8)}
				write.Mutations = append(write.Mutations, mutation)
			}
			source.applyWrites(write)
			floor := source.store.GetState().ChangeIndexFloor
			if isRetained && floor > 1 {
				failf("the change index floor rose to %d during a move, with at most 6 MB of keys", floor)
			}
			source.useView(func(view checkedView) { view.requireChangesAfterFloor(floor) })
		}
	}
}

func (v checkedView) requireChangesAfterFloor(floor uint64) {
	v.exportChanges(&clusterpb.ExportRequest_Changes{From: floor}, 20<<10)
	if floor == 0 {
		return
	}
	below := &clusterpb.ExportRequest_Changes{From: floor - 1}
	_, _, err := v.view.ExportChanges(v.t.Context(), below, largeFileBytes, pacing.Unlimited{})
	if !errors.Is(err, storemachine.ErrBelowFloor) {
		failf("ExportChanges below the floor %d did not return ErrBelowFloor, but: %w", floor, err)
	}
}

// checkGrownValuesAreOmitted exports a batch whose key has since got a value above the batch's size limit.
func checkGrownValuesAreOmitted(f *fixture) {
	source := f.createStore(1, 0)
	var indexes []uint64
	for _, valueBytes := range []int{1, 100 << 10} {
		mutation := &messagepb.Mutation{Key: []byte("key"), Value: generateBytes(f.random, valueBytes)}
		source.applyWrites(&clusterpb.Write{Mutations: []*messagepb.Mutation{mutation}})
		indexes = append(indexes, source.getIndex())
	}
	request := &clusterpb.ExportRequest_Changes{From: 1, MaxThrough: indexes[0]}
	source.useView(func(view checkedView) { view.exportChanges(request, 10<<10) })
}
