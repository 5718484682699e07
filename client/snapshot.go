package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"sort"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

var (
	// ErrSnapshotLost means that a snapshot has ended, and that its reads must be repeated on a new one. The error's
	// text names the cause. It implies ErrInvalid.
	ErrSnapshotLost = fmt.Errorf("snapshot lost: %w", ErrInvalid)
	// ErrSnapshotsUnsupported means that a node runs a release without snapshot reads. It implies ErrInvalid.
	ErrSnapshotsUnsupported = fmt.Errorf("snapshots unsupported: %w", ErrInvalid)
)

// Snapshot is one version of each range of a partition. Each of its reads returns that version or an error. It is safe
// for concurrent use, and renews its leases in the background until it or its Client is closed.
type Snapshot struct {
	partition string
	// ranges is in key order. It covers all keys, unless it is from OpenRangeSnapshot.
	ranges []*rangeSnapshot
}

// OpenSnapshot is one linearizable read of each whole range of partition. ctx bounds only this call. The caller must
// Close the snapshot, because its nodes keep every value that is overwritten or deleted meanwhile.
func (c *Client) OpenSnapshot(ctx context.Context, partition string) (*Snapshot, error) {
	s := &Snapshot{partition: partition}
	if err := visitRanges(func(startKey []byte) (*bulkmoverpb.RangeBounds, error) {
		opened, err := c.openRangeSnapshot(ctx, partition, startKey)
		if err != nil {
			return nil, err
		}
		s.ranges = append(s.ranges, opened)
		return opened.opened.Bounds, nil
	}, func() {
		s.Close()
		s.ranges = nil
	}); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// OpenRangeSnapshot is OpenSnapshot for the range that holds key. It needs no other range, and refuses a page that starts in one.
func (c *Client) OpenRangeSnapshot(ctx context.Context, partition string, key []byte) (*Snapshot, error) {
	part, err := c.openRangeSnapshot(ctx, partition, key)
	if err != nil {
		return nil, err
	}
	return &Snapshot{partition: partition, ranges: []*rangeSnapshot{part}}, nil
}

// GetVersion returns the partition's version in the snapshot, which is the sum of its ranges' versions.
func (s *Snapshot) GetVersion() (version uint64) {
	for _, part := range s.ranges {
		version += part.opened.Version
	}
	return version
}

// Scan is Client.Scan at the snapshot. request.Partition may be empty.
func (s *Snapshot) Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	response := &bulkmoverpb.ScanResponse{}
	bounds := messagepb.JoinBounds(s.ranges[0].opened.Bounds, s.ranges[len(s.ranges)-1].opened.Bounds)
	if err := skipEmptyPages(cmp.Or(request, &bulkmoverpb.ScanRequest{}), response, bounds, func(request *bulkmoverpb.ScanRequest) error {
		part := s.ranges[sort.Search(len(s.ranges)-1, func(index int) bool {
			return bytes.Compare(s.ranges[index+1].opened.Bounds.GetStartKey(), getScanStart(request)) > 0
		})]
		if request.Partition == "" || request.Partition == s.partition {
			request = copyWithPartition(request, part.name)
		}
		return part.invoke(ctx, bulkmoverpb.KV_ScanSnapshot_FullMethodName,
			&bulkmoverpb.ScanSnapshotRequest{SnapshotToken: part.opened.SnapshotToken, Scan: request}, response)
	}); err != nil {
		return nil, err
	}
	return response, nil
}

// ScanAll is Client.ScanAll at the snapshot. request.Partition may be empty.
func (s *Snapshot) ScanAll(ctx context.Context, request *bulkmoverpb.ScanRequest) iter.Seq2[*bulkmoverpb.Record, error] {
	return scanAllPages(ctx, s.Scan, request)
}

// Close releases the snapshot, and ends its reads in progress. It may be called more than once.
func (s *Snapshot) Close() {
	var releases sync.WaitGroup
	for _, part := range s.ranges {
		releases.Go(part.close)
	}
	releases.Wait()
}
