package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	scanSpanBytes   = 16 << 20
	scanConcurrency = 8
)

// Summary is the digest and size of a set of records.
type Summary struct {
	KeyCount     uint64
	LogicalBytes uint64
	digest       xxh3.Uint128
}

// FormatDigest returns the digest as 32 hexadecimal digits.
func (s Summary) FormatDigest() string {
	return fmt.Sprintf("%016x%016x", s.digest.Hi, s.digest.Lo)
}

// Add adds the records of other, which must be disjoint from those of s.
func (s *Summary) Add(other Summary) {
	var carry uint64
	s.digest.Lo, carry = bits.Add64(s.digest.Lo, other.digest.Lo, 0)
	s.digest.Hi += other.digest.Hi + carry
	s.KeyCount += other.KeyCount
	s.LogicalBytes += other.LogicalBytes
}

func (s *Summary) addRecord(key, value []byte, scratch *[]byte) {
	*scratch = append(append(binary.BigEndian.AppendUint32((*scratch)[:0], uint32(len(key))), key...), value...)
	s.Add(Summary{KeyCount: 1, LogicalBytes: uint64(len(key) + len(value)), digest: xxh3.Hash128(*scratch)})
}

// Verify scans the dataset's key range, checks every key, present or absent, and returns the summary
// of the records. Wrong answers go to TakeViolations. No write may be in flight.
func (m *Model) Verify(ctx context.Context, store Store) (Summary, error) {
	return m.scanDataset(ctx, store, false)
}

// Resume replaces Load if the store holds the dataset from an earlier process, and reports whether it
// does. It accepts any generation that traffic could have written, and checks the rest as Verify does.
func (m *Model) Resume(ctx context.Context, store Store) (bool, error) {
	page, err := scanPage(ctx, store, &bulkmoverpb.ScanRequest{
		Partition: m.Partition, StartKey: m.appendKey(nil, 0), EndKey: m.appendKey(nil, m.KeyCount), Limit: 1,
	})
	if err != nil || len(page.Records) == 0 {
		return false, err
	}
	bound := m.appendKey(nil, m.KeyCount)
	page, err = scanPage(ctx, store, &bulkmoverpb.ScanRequest{
		Partition: m.Partition, StartKey: bound, EndKey: append(bytes.Clone(bound[:namespaceBytes]), 0xff), Limit: 1,
	})
	if err != nil {
		return true, err
	}
	if len(page.Records) > 0 {
		return true, fmt.Errorf("the existing data of partition %q has another shape or size: it has over %d keys",
			m.Partition, m.KeyCount)
	}
	summary, err := m.scanDataset(ctx, store, true)
	if err != nil {
		return true, err
	}
	m.liveKeyCount.Store(int64(summary.KeyCount))
	m.liveBytes.Store(int64(summary.LogicalBytes))
	if err := m.TakeViolations(); err != nil {
		return true, fmt.Errorf("the existing data has another shape or size, or its load was interrupted: %w", err)
	}
	return true, nil
}

func (m *Model) scanDataset(ctx context.Context, store Store, isResuming bool) (Summary, error) {
	var mutex sync.Mutex
	var total Summary
	spans := m.listSpans(uint64(scanSpanBytes / m.Shape.GetMeanRecordBytes()))
	err := visitSpans(ctx, spans, scanConcurrency, func(ctx context.Context, start, end uint64) error {
		summary, err := m.verifySpan(ctx, store, start, end, isResuming)
		mutex.Lock()
		defer mutex.Unlock()
		total.Add(summary)
		return err
	})
	return total, err
}

func (m *Model) verifySpan(ctx context.Context, store Store, start, end uint64, isResuming bool) (Summary, error) {
	var summary Summary
	var scratch []byte
	checker := scanChecker{Model: m, remaining: keySpan{start, end}, getConfirmed: m.beginRead, isResuming: isResuming}
	err := scanRange(ctx, store, m.Partition, m.appendKey(nil, start), m.appendKey(nil, end), func(key, value []byte) {
		summary.addRecord(key, value, &scratch)
		checker.checkRecord(key, value)
	})
	if err == nil {
		checker.checkAbsentUntil(end)
	}
	return summary, err
}

// scanChecker checks the records of one scan, and the keys that it skips.
type scanChecker struct {
	*Model
	remaining keySpan
	// getConfirmed returns a generation that was confirmed before the scan began.
	getConfirmed func(index uint64) uint32
	// isResuming makes the model adopt any state that traffic could have left.
	isResuming bool
	scratch    []byte
}

func (c *scanChecker) checkRecord(key, value []byte) {
	index, isValid := c.parseKey(key)
	if !isValid || index < c.remaining.start || index >= c.remaining.end {
		c.addViolation(c.remaining.start, "the scan returned key %x, which is unknown, out of order or out of range",
			key)
		return
	}
	c.checkAbsentUntil(index)
	if c.isResuming {
		c.adoptValue(index, value, &c.scratch)
	}
	c.checkRead(index, c.getConfirmed(index), value, true, &c.scratch)
	c.remaining.start++
}

func (c *scanChecker) checkAbsentUntil(end uint64) {
	for ; c.remaining.start < end; c.remaining.start++ {
		if c.isResuming {
			c.adoptDeletion(c.remaining.start)
		}
		c.checkRead(c.remaining.start, c.getConfirmed(c.remaining.start), nil, false, &c.scratch)
	}
}

// SummarizeOtherKeys returns the summary of the partition's records outside the dataset's key range.
// A record whose key lacks allowedPrefix is a violation.
func (m *Model) SummarizeOtherKeys(ctx context.Context, store Store, allowedPrefix []byte) (Summary, error) {
	var summary Summary
	var scratch []byte
	visit := func(key, value []byte) {
		summary.addRecord(key, value, &scratch)
		if !bytes.HasPrefix(key, allowedPrefix) {
			m.addViolation(0, "the partition also holds key %x, which was never written", key)
		}
	}
	if err := scanRange(ctx, store, m.Partition, nil, m.appendKey(nil, 0), visit); err != nil {
		return summary, err
	}
	err := scanRange(ctx, store, m.Partition, m.appendKey(nil, m.KeyCount), nil, visit)
	return summary, err
}

func scanRange(
	ctx context.Context, store Store, partition string, start, end []byte, visit func(key, value []byte),
) error {
	for {
		page, err := scanPage(ctx, store, &bulkmoverpb.ScanRequest{Partition: partition, StartKey: start, EndKey: end})
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			visit(record.Key, record.Value)
		}
		if len(page.NextKey) == 0 {
			return nil
		}
		if bytes.Compare(page.NextKey, start) <= 0 {
			return fmt.Errorf("scan partition %q: next_key %x is not after start_key %x",
				partition, page.NextKey, start)
		}
		start = page.NextKey
	}
}

func scanPage(
	ctx context.Context, store Store, request *bulkmoverpb.ScanRequest,
) (page *bulkmoverpb.ScanResponse, err error) {
	err = retryBulkRequest(ctx, func(ctx context.Context) (err error) {
		page, err = store.Scan(ctx, request)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("scan partition %q from key %x: %w", request.Partition, request.StartKey, err)
	}
	return page, nil
}
