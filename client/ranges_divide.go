package client

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// maxConcurrentRanges bounds the parts of one divided call that are in flight.
const maxConcurrentRanges = 8

// runByRange calls send for the elements of each range of partition, in their order. It divides a part again if send
// reports that the part has had no effect, because its range has been split.
func runByRange[Element any](
	ctx context.Context, c *Client, partition string, elements []Element, getKey func(Element) []byte,
	send func(ctx context.Context, part []Element) (isSplit bool, err error),
) error {
	var sendParts func(parts [][]Element) error
	sendParts = func(parts [][]Element) error {
		if len(parts) == 1 {
			isSplit, err := send(ctx, parts[0])
			if !isSplit {
				return err
			}
			if parts = divideByRange(c.getRangeTable(partition), parts[0], getKey); len(parts) == 1 {
				return err
			}
		}
		// A failed part does not cancel the others, whose outcomes would then be unknown.
		var calls errgroup.Group
		calls.SetLimit(maxConcurrentRanges)
		for index := range parts {
			calls.Go(func() error { return sendParts(parts[index : index+1]) })
		}
		return calls.Wait()
	}
	return sendParts(divideByRange(c.getRangeTable(partition), elements, getKey))
}

func divideByRange[Element any](table rangeTable, elements []Element, getKey func(Element) []byte) [][]Element {
	if table == nil {
		return [][]Element{elements}
	}
	parts := map[string][]Element{}
	for _, element := range elements {
		name := table.findRange("", getKey(element)).name
		parts[name] = append(parts[name], element)
	}
	return slices.Collect(maps.Values(parts))
}

// hasCrossedBoundary reports whether the call was refused because its keys are in several ranges. A range answers a repeated
// write from its results, and a merge makes every earlier write ID stale, so no attempt of the call has applied or will.
func (c *call) hasCrossedBoundary(err error) bool {
	return err != nil && c.routedPartition != "" && c.last.refusal.GetRangeBounds() != nil
}

// invokeMultiGet reads the keys of each range from one snapshot of it.
func (c *Client) invokeMultiGet(
	ctx context.Context, request *bulkmoverpb.MultiGetRequest, response *bulkmoverpb.MultiGetResponse, options []grpc.CallOption,
) error {
	indexes, results := make([]int, len(request.Keys)), make([]*bulkmoverpb.GetResponse, len(request.Keys))
	for index := range indexes {
		indexes[index] = index
	}
	var totalBytes atomic.Int64
	getKey := func(index int) []byte { return request.Keys[index] }
	err := runByRange(ctx, c, request.Partition, indexes, getKey, func(ctx context.Context, part []int) (bool, error) {
		partRequest, partResponse := request, &bulkmoverpb.MultiGetResponse{}
		if len(part) < len(indexes) {
			partRequest = copyWithPartition(request, request.Partition)
			partRequest.Keys = nil
			for _, index := range part {
				partRequest.Keys = append(partRequest.Keys, getKey(index))
			}
		}
		read := c.newCall(bulkmoverpb.KV_MultiGet_FullMethodName, kindRead, request.Partition, partRequest, partResponse)
		read.options = options
		read.routeByKey(partRequest.Keys[0])
		if err := read.run(ctx); err != nil {
			return read.hasCrossedBoundary(err), err
		}
		for partIndex, result := range partResponse.Results[:min(len(part), len(partResponse.Results))] {
			if totalBytes.Add(int64(len(partRequest.Keys[partIndex])+len(result.Value))) > bulkmoverpb.MaxBatchBytes {
				return false, newCallError(bulkmoverpb.NewInvalid("the records of the MultiGet exceed the limit of %d bytes",
					bulkmoverpb.MaxBatchBytes), false, nil)
			}
			results[part[partIndex]] = result
		}
		return false, nil
	})
	if err == nil {
		response.Results = results
	}
	return err
}

// skipEmptyPages repeats scan, which fills response, while a page ends at the end of a range without any record.
func skipEmptyPages(
	request *bulkmoverpb.ScanRequest, response *bulkmoverpb.ScanResponse, scan func(*bulkmoverpb.ScanRequest) error,
) error {
	for {
		if err := scan(request); err != nil || len(response.Records) > 0 || len(response.NextKey) == 0 {
			return err
		}
		request = copyWithPartition(request, request.Partition)
		request.StartKey = response.NextKey
		response.Reset()
	}
}
