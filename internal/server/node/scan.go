package node

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

const (
	// A page ends once it has maxPageBytes, each record counted with recordOverheadBytes. That is
	// within the 4 MiB that gRPC clients accept by default, unless one record is larger.
	maxPageBytes        = 2 << 20
	recordOverheadBytes = 32
	// A page that has reached smallPageBytes is likely to fill.
	smallPageBytes = 128 << 10
	// A longer page is built in a pooled buffer.
	maxUnpooledPageBytes = 16 << 10
	// After each tombstoneStepCount consecutive deleted keys, a scan checks whether it needs to go on.
	tombstoneStepCount = 1024
	// A scan lets waiting reads run after each scanStepCount keys, which take about a millisecond.
	scanStepCount = 2048
)

// getScanBounds returns the range [start, end) that request selects. An empty end is no bound.
func getScanBounds(request *bulkmoverpb.ScanRequest) (start, end []byte) {
	start, end = request.StartKey, request.EndKey
	if bytes.Compare(request.Prefix, start) > 0 {
		start = request.Prefix
	}
	// The first key after those with the prefix has its last byte below 0xff incremented, and nothing after that.
	for length := len(request.Prefix); length > 0; length-- {
		if lastByte := request.Prefix[length-1]; lastByte != 0xff {
			prefixEnd := append(bytes.Clone(request.Prefix[:length-1]), lastByte+1)
			if len(end) == 0 || bytes.Compare(prefixEnd, end) < 0 {
				end = prefixEnd
			}
			break
		}
	}
	return start, end
}

// readPage is visitPage for a unary call. Its records are in wire format, among the unknown fields of response. isBulk
// selects a bulk scan, which fills no cache.
func readPage(
	ctx context.Context, view *partition.View, request *bulkmoverpb.ScanRequest, response *bulkmoverpb.ScanResponse,
	yield func(), isBulk bool,
) (byteCount int, err error) {
	scanned := scannedView(view)
	if isBulk {
		scanned = bulkView{view, ctx, yield}
	}
	var encoded []byte
	byteCount, err = visitPage(ctx, scanned, request, response, yield, func(key, value []byte) {
		if len(encoded) >= maxUnpooledPageBytes && cap(encoded) < maxPageBytes {
			encoded = append(transport.BorrowBuffer(ctx, maxPageBytes), encoded...)
		}
		encoded = multiplex.AppendScanRecord(encoded, key, value)
	})
	response.ProtoReflect().SetUnknown(encoded)
	return byteCount, err
}

// isScanToEnd reports whether request is likely to be part of a scan of a whole partition.
func isScanToEnd(request *bulkmoverpb.ScanRequest) bool {
	return request.Limit == 0 && len(request.Prefix) == 0 && len(request.EndKey) == 0
}

// scannedView is the part of a partition.View that a page needs.
type scannedView interface {
	GetState() *clusterpb.StoreState
	ScanGated(start, end []byte, admit func(key []byte) bool, visit func(key, value []byte) bool) error
}

// bulkView replaces ScanGated by ScanBulk, whose pacer it is.
type bulkView struct {
	*partition.View
	ctx   context.Context
	yield func()
}

func (v bulkView) ScanGated(start, end []byte, admit func(key []byte) bool, visit func(key, value []byte) bool) error {
	return v.ScanBulk(v.ctx, start, end, v, admit, visit)
}

func (v bulkView) Wait(ctx context.Context, _ int) error {
	v.yield()
	return status.FromContextError(ctx.Err()).Err()
}

// visitPage fills the other fields of response, and returns the size of the records that it gives to addRecord.
// It passes deleted keys only within the requested range, and only while the page has room and the caller is waiting.
// It calls yield after each scanStepCount keys.
func visitPage(
	ctx context.Context, view scannedView, request *bulkmoverpb.ScanRequest, response *bulkmoverpb.ScanResponse,
	yield func(), addRecord func(key, value []byte),
) (byteCount int, _ error) {
	recordCount, reservedBytes := 0, 0
	response.Version = view.GetState().Summary.GetVersion()
	hasReachedLimit := func() bool { return request.Limit > 0 && uint32(recordCount) == request.Limit }
	var stopError error
	keyCount, keysSinceRecord := 0, 0
	admitKey := func(key []byte) bool {
		keyCount++
		if keyCount%scanStepCount == 0 {
			yield()
		}
		keysSinceRecord++
		if keysSinceRecord%tombstoneStepCount != 0 {
			return true
		}
		if hasReachedLimit() {
			response.NextKey = bytes.Clone(key) // The next page may turn out to be empty.
			return false
		}
		stopError = status.FromContextError(ctx.Err()).Err()
		return stopError == nil
	}
	start, end := getScanBounds(request)
	bounds := view.GetState().Bounds
	if err := checkKeyInBounds(request.Partition, bounds, start); err != nil {
		return 0, err
	}
	if rangeEnd := bounds.GetEndKey(); len(rangeEnd) > 0 && (len(end) == 0 || bytes.Compare(rangeEnd, end) < 0) {
		end, response.NextKey = rangeEnd, rangeEnd // A page that ends earlier replaces NextKey.
	}
	err := view.ScanGated(start, end, admitKey, func(key, value []byte) bool {
		keysSinceRecord = 0
		pageBytes := byteCount + len(key) + len(value) + recordCount*recordOverheadBytes
		if hasReachedLimit() || recordCount > 0 && pageBytes > maxPageBytes {
			response.NextKey = bytes.Clone(key)
			return false
		}
		if pageBytes > reservedBytes {
			// A large page reserves ahead, because a reservation costs as much as reading a small record.
			if reservedBytes = pageBytes; pageBytes > multiplex.MaxPayloadBytes {
				reservedBytes += smallPageBytes
			}
			if stopError = reserveResponse(ctx, reservedBytes); stopError != nil {
				return false
			}
		}
		addRecord(key, value)
		recordCount, byteCount = recordCount+1, byteCount+len(key)+len(value)
		return true
	})
	return byteCount, cmp.Or(err, stopError)
}
