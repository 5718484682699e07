package client

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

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
		for attemptCount := 0; len(parts) == 1; attemptCount++ {
			// Another call can remove the boundary that a refusal has added.
			if attemptCount == maxTableChangeCount {
				return newRangesChangedError(partition)
			}
			if isSplit, err := send(ctx, parts[0]); !isSplit {
				return err
			}
			parts = divideByRange(c.getRangeTable(partition), parts[0], getKey)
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

// skipEmptyPages repeats scan, which fills response, while a page ends without any record at the end of a range, and the
// next one starts within bounds. Those are nil for all keys.
func skipEmptyPages(
	request *bulkmoverpb.ScanRequest, response *bulkmoverpb.ScanResponse, bounds *bulkmoverpb.RangeBounds,
	scan func(*bulkmoverpb.ScanRequest) error,
) error {
	for {
		if err := scan(request); err != nil || len(response.Records) > 0 || len(response.NextKey) == 0 || !bounds.ContainsKey(response.NextKey) {
			return err
		}
		request = copyWithPartition(request, request.Partition)
		request.StartKey = response.NextKey
		response.Reset()
	}
}
