package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A MultiGet across ranges runs in rounds. A round reads the parts that have no results, or else validates that no key of a
// part has been written since its read, and reads it again otherwise. After a validation without any such write, all
// results were current at one instant before that round. See journal/bug-multi-get-across-ranges.md.
const (
	// promptRoundCount rounds run in a row, because a backoff before a validation makes it fail. They are the limit of a
	// client without retries.
	promptRoundCount = 6
	maxRoundCount    = 6 * promptRoundCount
)

// multiGet is one MultiGet that the client may divide.
type multiGet struct {
	client    *Client
	request   *bulkmoverpb.MultiGetRequest
	options   []grpc.CallOption
	startedAt time.Time
	parts     []*multiGetPart
	// totalBytes is the sum of the byteCount of parts.
	totalBytes atomic.Int64
}

// multiGetPart has the keys that the client expects in one range.
type multiGetPart struct {
	// indexes are those of the keys in the request, in ascending order.
	indexes []int
	keys    [][]byte
	// results is nil until a read has succeeded, and after a refusal for the range's bounds.
	results     []*bulkmoverpb.GetResponse
	byteCount   int64
	changeToken []byte
	// usesVersion is set once a node has returned no change token. version is then the range's, from before the read.
	usesVersion bool
	version     uint64
	// isNew is set if the latest round has replaced results.
	isNew bool
}

// invokeMultiGet reads the keys of request at one instant.
func (c *Client) invokeMultiGet(
	ctx context.Context, request *bulkmoverpb.MultiGetRequest, response *bulkmoverpb.MultiGetResponse, options []grpc.CallOption,
) error {
	m := &multiGet{client: c, request: request, options: options, startedAt: time.Now()}
	var backoff time.Duration
	for roundCount, maxPartCount := 1, 0; ; roundCount++ {
		if table := c.getRangeTable(request.Partition); table.hasOneRange(request.Keys) {
			m.parts = nil
			if isSplit, err := m.sendRequest(ctx, request, response); !isSplit {
				return err
			}
		} else {
			if m.divideKeys(table); len(m.parts) > maxPartCount {
				roundCount, maxPartCount = 1, len(m.parts) // Finding a boundary is progress, which the number of keys bounds.
			}
			if isConsistent, err := m.runRound(ctx); err != nil {
				return err
			} else if isConsistent {
				response.Results = m.joinResults()
				return nil
			}
		}
		if roundCount%promptRoundCount != 0 {
			continue
		}
		var cause error
		elapsed, settings := time.Since(m.startedAt), &c.settings
		if roundCount < maxRoundCount && !settings.disableRetries && (settings.retryTimeout == 0 || elapsed < settings.retryTimeout) {
			backoff = computeBackoff(backoff, elapsed)
			if cause = notify.Sleep(ctx, backoff); cause == nil {
				continue
			}
		}
		return newCallError(bulkmoverpb.NewUnavailable("the keys of the MultiGet are in several ranges of partition %q, and changed "+
			"during each of %d rounds of reads; give keys that are read together one atomic prefix", request.Partition, roundCount), false, cause)
	}
}

// hasOneRange reports whether no known boundary lies between keys, which must not be empty.
func (t rangeTable) hasOneRange(keys [][]byte) bool {
	if len(t) == 0 {
		return true
	}
	name := t.findRange("", keys[0]).name
	return !slices.ContainsFunc(keys[1:], func(key []byte) bool { return t.findRange("", key).name != name })
}

// divideKeys sets parts to those of table. A part whose keys stay the same keeps its results.
func (m *multiGet) divideKeys(table rangeTable) {
	previous := map[int]*multiGetPart{}
	for _, part := range m.parts {
		previous[part.indexes[0]] = part
	}
	allIndexes := make([]int, len(m.request.Keys))
	for index := range allIndexes {
		allIndexes[index] = index
	}
	m.parts = nil
	m.totalBytes.Store(0)
	for _, indexes := range divideByRange(table, allIndexes, func(index int) []byte { return m.request.Keys[index] }) {
		part := previous[indexes[0]]
		if part == nil || !slices.Equal(part.indexes, indexes) {
			part = &multiGetPart{indexes: indexes}
			for _, index := range indexes {
				part.keys = append(part.keys, m.request.Keys[index])
			}
		}
		m.parts = append(m.parts, part)
		m.totalBytes.Add(part.byteCount)
	}
}

// selectParts returns the parts that the next round must read or validate.
func (m *multiGet) selectParts() []*multiGetPart {
	if unread := slices.DeleteFunc(slices.Clone(m.parts), func(part *multiGetPart) bool { return part.results != nil }); len(unread) > 0 {
		return unread
	}
	// The read of the only new part is later than those of all others, so it can be the instant. Its keys may thus be busy.
	if older := slices.DeleteFunc(slices.Clone(m.parts), func(part *multiGetPart) bool { return part.isNew }); len(older) == len(m.parts)-1 {
		return older
	}
	return m.parts
}

// runRound reports whether the results of all parts are from one instant.
func (m *multiGet) runRound(ctx context.Context) (isConsistent bool, _ error) {
	selected := m.selectParts()
	for _, part := range m.parts {
		part.isNew = false
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentRanges)
	for _, part := range selected {
		reads.Go(func() error { return m.readPart(ctx, part) })
	}
	if err := reads.Wait(); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(m.parts, func(part *multiGetPart) bool { return part.isNew || part.results == nil }), nil
}

// readPart replaces the results of part, unless none of its keys has been written since they were read.
func (m *multiGet) readPart(ctx context.Context, part *multiGetPart) (err error) {
	request, response := copyWithPartition(m.request, m.request.Partition), &bulkmoverpb.MultiGetResponse{}
	request.Keys, request.RequestsChangeToken, request.ChangeToken = part.keys, true, part.changeToken
	previousVersion := part.version
	if part.usesVersion {
		// The MultiGet that follows shows that the range still has all of the keys.
		if part.version, err = m.readVersion(ctx, part.keys[0]); err != nil {
			return err
		}
	}
	isSplit, err := m.sendRequest(ctx, request, response)
	switch {
	case isSplit:
		part.results, part.changeToken = nil, nil
		return nil
	case err != nil || response.IsUnchanged:
		return err
	case len(response.Results) != len(part.keys):
		return newCallError(fmt.Errorf("a node returned %d results for %d keys", len(response.Results), len(part.keys)), false, nil)
	case part.usesVersion:
		if part.version == previousVersion && slices.EqualFunc(part.results, response.Results, isSameResult) {
			return nil
		}
	case len(response.ChangeToken) == 0:
		part.results, part.changeToken, part.usesVersion = nil, nil, true
		return m.readPart(ctx, part)
	default:
		part.changeToken = response.ChangeToken
	}
	return m.setResults(part, response.Results)
}

func isSameResult(a, b *bulkmoverpb.GetResponse) bool {
	return a.Found == b.Found && bytes.Equal(a.Value, b.Value)
}

func (m *multiGet) setResults(part *multiGetPart, results []*bulkmoverpb.GetResponse) error {
	previousBytes := part.byteCount
	part.results, part.isNew, part.byteCount = results, true, 0
	for index, result := range results {
		part.byteCount += int64(len(part.keys[index]) + len(result.Value))
	}
	if m.totalBytes.Add(part.byteCount-previousBytes) > bulkmoverpb.MaxBatchBytes {
		return newCallError(bulkmoverpb.NewInvalid("the records of the MultiGet exceed the limit of %d bytes", bulkmoverpb.MaxBatchBytes), false, nil)
	}
	return nil
}

func (m *multiGet) joinResults() []*bulkmoverpb.GetResponse {
	results := make([]*bulkmoverpb.GetResponse, len(m.request.Keys))
	for _, part := range m.parts {
		for partIndex, index := range part.indexes {
			results[index] = part.results[partIndex]
		}
	}
	return results
}

// sendRequest sends request to the range of its first key. isSplit means that this range lacks another of its keys.
func (m *multiGet) sendRequest(
	ctx context.Context, request *bulkmoverpb.MultiGetRequest, response *bulkmoverpb.MultiGetResponse,
) (isSplit bool, _ error) {
	read := m.client.newCall(bulkmoverpb.KV_MultiGet_FullMethodName, kindRead, request.Partition, request, response)
	read.options, read.startedAt = m.options, m.startedAt
	read.routeByKey(request.Keys[0])
	err := read.run(ctx)
	return read.hasCrossedBoundary(err), err
}

// readVersion returns the version of the range that holds key. Every write to that range raises it.
func (m *multiGet) readVersion(ctx context.Context, key []byte) (uint64, error) {
	request, page := &bulkmoverpb.ScanRequest{Partition: m.request.Partition, StartKey: key, EndKey: key, Limit: 1}, &bulkmoverpb.ScanResponse{}
	read := m.client.newCall(bulkmoverpb.KV_Scan_FullMethodName, kindRead, request.Partition, request, page)
	read.startedAt = m.startedAt
	read.routeByKey(key)
	err := read.run(ctx)
	return page.Version, err
}
