package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A range has its own name, and the client routes it as it does a partition. Its start never changes, and its owner
// refuses every key outside its bounds.
//
// A rangeTable only selects where a request goes first. It can lack boundaries or have outdated ones, and another call can
// add or remove any of them at any time. Only an owner's answer shows which keys a request has covered, so a request without
// a key uses runAtRange. See journal/audit-range-tables.md.

// maxTableChangeCount bounds how often an operation starts again because a boundary has disappeared.
const maxTableChangeCount = 8

func newRangesChangedError(partition string) error {
	return newCallError(bulkmoverpb.NewUnavailable("the ranges of partition %q keep changing", partition), false, nil)
}

// keyRange is one range of a partition. It ends where the next one starts.
type keyRange struct {
	startKey []byte
	name     string
}

// rangeTable has the known ranges of one partition except the lowest, in key order. It is immutable.
type rangeTable []keyRange

// ListRanges returns the bounds of the ranges of partition, in key order. The latest splits can be missing.
func (c *Client) ListRanges(ctx context.Context, partition string) ([]*bulkmoverpb.RangeBounds, error) {
	directory, request := bulkmoverpb.NewDirectoryClient(c), &bulkmoverpb.LookupRequest{Partition: partition}
	response, err := directory.ListRanges(ctx, request)
	if status.Code(err) == codes.Unimplemented { // That release splits no partition.
		_, err = directory.Lookup(ctx, request)
		response = &bulkmoverpb.ListRangesResponse{Ranges: []*bulkmoverpb.RangeBounds{{}}}
	}
	if err != nil {
		return nil, err
	}
	return response.Ranges, nil
}

// ListCachedRangeNames returns the names of the ranges of partition that the client knows, except the lowest. It sends no
// request, so the result can be incomplete or outdated.
func (c *Client) ListCachedRangeNames(partition string) (names []string) {
	for _, known := range c.getRangeTable(partition) {
		names = append(names, known.name)
	}
	return names
}

func (c *Client) getRangeTable(partition string) rangeTable {
	if table, isSplit := c.rangeTables.Load(partition); isSplit {
		return table.(rangeTable)
	}
	return nil
}

// findRange returns the known range of partition that holds key.
func (t rangeTable) findRange(partition string, key []byte) keyRange {
	index := sort.Search(len(t), func(index int) bool { return bytes.Compare(t[index].startKey, key) > 0 })
	if index == 0 {
		return keyRange{name: partition}
	}
	return t[index-1]
}

// addBoundaries records that a range of partition starts at each of startKeys.
func (c *Client) addBoundaries(partition string, startKeys ...[]byte) {
	c.rangeMutex.Lock()
	defer c.rangeMutex.Unlock()
	table := c.getRangeTable(partition)
	var added rangeTable
	for _, key := range startKeys {
		if !table.hasBoundary(key) {
			added = append(added, keyRange{key, messagepb.FormatRangeName(partition, key)})
		}
	}
	if len(added) > 0 {
		added = append(added, table...)
		slices.SortFunc(added, func(a, b keyRange) int { return bytes.Compare(a.startKey, b.startKey) })
		c.rangeTables.Store(partition, added)
	}
}

// forgetMergedRange records that the range with name has been merged into a lower one.
func (c *Client) forgetMergedRange(name string) {
	c.removeBoundary(name)
	c.partitions.Delete(name)
}

// removeBoundary sends the keys of the range with name to the next lower one. It keeps the route of name.
func (c *Client) removeBoundary(name string) {
	c.rangeMutex.Lock()
	defer c.rangeMutex.Unlock()
	partition := messagepb.GetPartitionName(name)
	table := slices.DeleteFunc(slices.Clone(c.getRangeTable(partition)), func(known keyRange) bool { return known.name == name })
	if len(table) == 0 {
		c.rangeTables.Delete(partition)
	} else {
		c.rangeTables.Store(partition, table)
	}
}

// hasBoundary reports whether key is empty, or the start of a known range.
func (t rangeTable) hasBoundary(key []byte) bool {
	return bytes.Equal(t.findRange("", key).startKey, key)
}

// forgetRanges handles the directory's answer that name does not exist. It has been merged, or its partition dropped.
func (c *Client) forgetRanges(name string) {
	c.rangeMutex.Lock()
	defer c.rangeMutex.Unlock()
	c.rangeTables.Delete(messagepb.GetPartitionName(name))
	c.creationIDs.Delete(name) // Only a partition's own name has one.
}

// forgetPartition removes what the client knows of the ranges of a partition that has been dropped. With a write position
// of that partition, a write could not be repeated after a lost attempt.
func (c *Client) forgetPartition(partition string) {
	c.rangeMutex.Lock()
	defer c.rangeMutex.Unlock()
	for _, known := range c.getRangeTable(partition) {
		c.partitions.Delete(known.name)
	}
	c.rangeTables.Delete(partition)
	if entry, isCached := c.partitions.Load(partition); isCached {
		entry.(*partitionEntry).writePosition.expiresAfter.Store(0)
	}
}

// forgetChangedPartition calls forgetPartition if request, which has ended with err, can have created or dropped one.
func (c *Client) forgetChangedPartition(method string, request any, err error) {
	named, hasName := request.(interface{ GetName() string })
	if hasName && (err == nil || errors.Is(err, ErrOutcomeUnknown)) &&
		(method == bulkmoverpb.Admin_CreatePartition_FullMethodName || method == bulkmoverpb.Admin_DropPartition_FullMethodName) {
		c.forgetPartition(named.GetName())
	}
}

// recordCreationID takes the creation ID from a lookup of the range with name. It is 0 if the directory has sent none.
func (c *Client) recordCreationID(name string, creationID uint64) {
	if partition := messagepb.GetPartitionName(name); creationID != 0 {
		if previous, isKnown := c.creationIDs.Swap(partition, creationID); isKnown && previous != creationID {
			c.forgetPartition(partition)
		}
	}
}

// refreshRanges lists the ranges of the partition of name, if the directory has more than the client knows. Otherwise
// a call would reach its range only through the owners of the lower ones.
func (c *Client) refreshRanges(ctx context.Context, name string, rangeCount uint32) {
	partition := messagepb.GetPartitionName(name)
	if int(rangeCount) <= len(c.getRangeTable(partition))+1 {
		return
	}
	response := &bulkmoverpb.ListRangesResponse{}
	list := call{
		client: c, method: bulkmoverpb.Directory_ListRanges_FullMethodName, kind: kindRead,
		request: &bulkmoverpb.LookupRequest{Partition: partition}, response: response,
		retryTimeout: directoryTimeout, startedAt: time.Now(),
	}
	if list.run(ctx) == nil {
		var startKeys [][]byte
		for _, bounds := range response.Ranges {
			startKeys = append(startKeys, bounds.StartKey)
		}
		c.addBoundaries(partition, startKeys...)
	}
}

// getRoutingKey returns the key whose range serves request.
func getRoutingKey(request any) (key []byte, hasKey bool) {
	switch request := request.(type) {
	case interface{ GetKey() []byte }:
		return request.GetKey(), true
	case interface {
		GetMutations() []*bulkmoverpb.Mutation
	}:
		return request.GetMutations()[0].Key, true
	case *bulkmoverpb.MultiGetRequest:
		if len(request.Keys) > 0 {
			return request.Keys[0], true
		}
	case *bulkmoverpb.ScanRequest:
		return getScanStart(request), true
	}
	return nil, false
}

func getScanStart(request *bulkmoverpb.ScanRequest) []byte {
	if bytes.Compare(request.GetPrefix(), request.GetStartKey()) > 0 {
		return request.Prefix
	}
	return request.GetStartKey()
}

// routeByKey makes a call of a partition go to the range that holds key. A call that names a range stays as it is.
func (c *call) routeByKey(key []byte) {
	if !messagepb.IsRangeName(c.partition) {
		c.routedPartition, c.routingKey = c.partition, key
	}
}

// selectRange addresses the call to the range that is known to hold its key, and reports whether that has changed.
func (c *call) selectRange() bool {
	if c.routedPartition == "" {
		return false
	}
	selected := c.client.getRangeTable(c.routedPartition).findRange(c.routedPartition, c.routingKey)
	if selected.name == c.partition {
		return false
	}
	if bytes.Compare(selected.startKey, c.rangeStartKey) > 0 {
		c.visited = c.visited[:0]
	}
	c.partition, c.rangeStartKey, c.route, c.next = selected.name, selected.startKey, nil, nil
	c.request = copyWithPartition(c.request.(proto.Message), selected.name)
	return true
}

// copyWithPartition returns a shallow copy of request that addresses the range with name.
func copyWithPartition[Request proto.Message](request Request, name string) Request {
	copied := request.ProtoReflect().New()
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	copied.Set(copied.Descriptor().Fields().ByName("partition"), protoreflect.ValueOfString(name))
	return copied.Interface().(Request)
}

// recordBounds learns the bounds of the range that has answered the attempt with result, if the answer has them. It makes
// a refusal retryable if the call's key is in a higher range. It also follows a merge.
func (c *call) recordBounds(result *outcome) (isRedirected bool) {
	isUpperRange := c.routedPartition != "" && c.partition != c.routedPartition
	if isUpperRange && result.refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
		// A relay has looked the range up. Only a refusal for the lowest one shows that the partition does not exist.
		c.client.forgetMergedRange(c.partition)
		result.err = bulkmoverpb.NewUnavailable("the ranges of partition %q have changed", c.routedPartition)
		result.refusal = bulkmoverpb.GetRefusal(result.err)
		return false
	}
	if isUpperRange && result.refusal.GetIsMerged() {
		c.client.forgetMergedRange(c.partition)
		c.offerRouteToLowerRange()
		return true
	}
	bounds := result.refusal.GetRangeBounds()
	if result.err == nil {
		bounds = c.getResponseBounds()
	}
	if bounds == nil || c.routedPartition == "" {
		return false
	}
	if table := c.client.getRangeTable(c.routedPartition); result.err == nil && table.hasBoundary(bounds.StartKey) && table.hasBoundary(bounds.EndKey) {
		return false
	}
	if c.client.addBoundaries(c.routedPartition, bounds.StartKey); len(bounds.EndKey) == 0 {
		return false
	}
	// A split leaves the upper part in the same group, which then redirects. So a client needs no directory for it.
	upper := c.client.getPartitionEntry(messagepb.FormatRangeName(c.routedPartition, bounds.EndKey))
	upper.route.CompareAndSwap(nil, &partitionRoute{group: c.route.group})
	c.client.addBoundaries(c.routedPartition, bounds.EndKey)
	if result.err == nil {
		return false
	}
	if c.client.startLookup(c.entry, nil, refreshInterval); bytes.Compare(c.routingKey, bounds.EndKey) < 0 {
		return false
	}
	result.err = bulkmoverpb.NewUnavailable("partition %q has been split", c.routedPartition)
	result.refusal = bulkmoverpb.GetRefusal(result.err)
	return true
}

// getResponseBounds returns nil if the response has no bounds.
func (c *call) getResponseBounds() *bulkmoverpb.RangeBounds {
	if response, hasBounds := c.response.(interface {
		GetBounds() *bulkmoverpb.RangeBounds
	}); hasBounds {
		return response.GetBounds()
	}
	return nil
}

// runAtRange runs a call whose request has no key, and whose response has bounds, until the range that holds key has
// answered. It calls discard after the answer of a lower range, whose bounds have added a boundary to the table.
func (c *call) runAtRange(ctx context.Context, key []byte, discard func()) error {
	c.routeByKey(key)
	for template := *c; ; *c = template {
		if err := c.run(ctx); err != nil || c.routedPartition == "" || c.getResponseBounds().ContainsKey(key) {
			return err
		}
		discard()
	}
}

// offerRouteToLowerRange follows the removal of the addressed range's boundary. A merge joins two ranges of one group, so a
// client needs no directory for the lower one.
func (c *call) offerRouteToLowerRange() {
	lower := c.client.getRangeTable(c.routedPartition).findRange(c.routedPartition, c.routingKey)
	c.client.getPartitionEntry(lower.name).route.CompareAndSwap(nil, &partitionRoute{group: c.route.group})
}

// skipUnknownRange handles an owner that does not know the addressed range, once a lookup has failed too. An owner reports a
// merge only while the lower range has those keys, so the call asks that range. Its refusal restores the boundary if that
// still exists. A call skips only ever lower boundaries, so it cannot alternate between two ranges.
func (c *call) skipUnknownRange() (isSkipped bool) {
	latest := c.entry.lookup.Load()
	if len(c.rangeStartKey) == 0 || latest == nil || !latest.isDone() || latest.result.isAnswered ||
		c.skippedStartKey != nil && bytes.Compare(c.rangeStartKey, c.skippedStartKey) >= 0 {
		return false
	}
	c.skippedStartKey = c.rangeStartKey
	c.client.removeBoundary(c.partition)
	c.offerRouteToLowerRange()
	return true
}

// visitRanges calls visit for each range of a partition in key order, with its start. visit must route a call by that key,
// and return the bounds in its response. If a visited range is merged with the next one, it calls reset and starts again.
func visitRanges(visit func(startKey []byte) (*bulkmoverpb.RangeBounds, error), reset func()) error {
	for startKey, resetCount := []byte(nil), 0; ; {
		bounds, err := visit(startKey)
		switch {
		case err != nil:
			return err
		case !bytes.Equal(bounds.GetStartKey(), startKey) && resetCount < maxTableChangeCount:
			reset()
			startKey, resetCount = nil, resetCount+1
			continue
		case !bytes.Equal(bounds.GetStartKey(), startKey):
			return newCallError(bulkmoverpb.NewUnavailable("no range starts at key %.64q any more", startKey), false, nil)
		case len(bounds.GetEndKey()) == 0:
			return nil
		}
		startKey = bounds.EndKey
	}
}
