package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

var processStartedAt = time.Now()

// writePosition is the latest write position that a partition has returned. A stale value can cause a refusal,
// but never a write that applies twice.
type writePosition struct {
	value atomic.Uint64
	// expiresAfter is a time since processStartedAt. It is 0 unless the range has issued value, as far as the client knows.
	expiresAfter atomic.Int64
	// refreshed is set while a call reads the position for the writes that follow it, and is closed afterwards.
	refreshed atomic.Pointer[chan struct{}]
}

// update records the answer to a request from requestedAt, unless a later request has been answered. The value expires
// because other clients' writes, or their drop of the partition, can keep it from recognizing a second attempt.
func (p *writePosition) update(value uint64, requestedAt time.Time) {
	expiresAfter := int64(requestedAt.Sub(processStartedAt) + bulkmoverpb.MaxWritePositionAge)
	if expiresAfter >= p.expiresAfter.Load() {
		p.value.Store(value)
		p.expiresAfter.Store(expiresAfter)
	}
}

func (p *writePosition) isRecent() bool {
	return int64(time.Since(processStartedAt)) < p.expiresAfter.Load()
}

func (p *writePosition) isIssued() bool { return p.expiresAfter.Load() != 0 }

// identifiedWrite is the ID of a call of kindIdentifiedWrite, in the call's own copy of the request.
type identifiedWrite struct {
	id    bulkmoverpb.WriteID
	nonce [bulkmoverpb.NonceBytes]byte
	// isSupplied is true if the caller chose the ID, which then never changes.
	isSupplied bool
	// wasStale is true once an attempt was refused with REASON_STALE_WRITE_ID.
	wasStale bool
	// positionEntry is that of the range whose write position the call has refreshed.
	positionEntry *partitionEntry
}

// attachWriteID replaces the request by a copy that has the ID in c.write.
func (c *call) attachWriteID(ctx context.Context) error {
	positionEntry, err := c.selectRangeWithPosition(ctx)
	if err != nil {
		return err
	}
	write := &identifiedWrite{positionEntry: positionEntry}
	if supplied := c.request.(interface{ GetWriteId() *bulkmoverpb.WriteID }).GetWriteId(); supplied != nil {
		write.id.Position, write.id.Nonce = supplied.Position, supplied.Nonce
		write.id.IsFirstAttempt, write.isSupplied = supplied.IsFirstAttempt, true
	} else {
		binary.LittleEndian.PutUint64(write.nonce[:], rand.Uint64())
		binary.LittleEndian.PutUint64(write.nonce[8:], rand.Uint64())
		write.id.Nonce, write.id.IsFirstAttempt = write.nonce[:], true
	}
	c.write, c.request = write, copyWithWriteID(c.request, &write.id)
	return nil
}

// copyWithWriteID returns a shallow copy of request, because proto.Clone would copy its values.
func copyWithWriteID(request any, id *bulkmoverpb.WriteID) any {
	switch r := request.(type) {
	case *bulkmoverpb.PutRequest:
		return &bulkmoverpb.PutRequest{Partition: r.Partition, Key: r.Key, Value: r.Value, WriteId: id}
	case *bulkmoverpb.DeleteRequest:
		return &bulkmoverpb.DeleteRequest{Partition: r.Partition, Key: r.Key, WriteId: id}
	case *bulkmoverpb.CompareAndSwapRequest:
		return &bulkmoverpb.CompareAndSwapRequest{
			Partition: r.Partition, Key: r.Key, ExpectedValue: r.ExpectedValue, ExpectedAbsent: r.ExpectedAbsent,
			Value: r.Value, WriteId: id,
		}
	case *bulkmoverpb.ConditionalBatchRequest:
		return &bulkmoverpb.ConditionalBatchRequest{
			Partition: r.Partition, Mutations: r.Mutations, Conditions: r.Conditions, WriteId: id,
		}
	default:
		batch := request.(*bulkmoverpb.BatchRequest)
		return &bulkmoverpb.BatchRequest{
			Partition:         batch.Partition,
			Mutations:         batch.Mutations,
			Fence:             batch.Fence,
			WriteId:           id,
			AllowsAnyPrefixes: batch.AllowsAnyPrefixes,
		}
	}
}

// needsWritePosition reports whether the call must read a position before an attempt at the range of entry. No attempt takes
// a position that its range has not issued, because it could not be repeated. Another call can replace an entry at any time.
func (c *call) needsWritePosition(entry *partitionEntry) bool {
	return c.write != nil && !c.write.isSupplied && !c.mayHaveApplied && (c.write.positionEntry != entry || !entry.writePosition.isIssued())
}

// selectRangeWithPosition returns the entry of the call's range, once that has a recent write position. Reading one can show
// that the key is in another range.
func (c *call) selectRangeWithPosition(ctx context.Context) (*partitionEntry, error) {
	for {
		entry := c.client.getPartitionEntry(c.partition)
		if err := c.refreshWritePosition(ctx, &entry.writePosition); err != nil || !c.selectRange() {
			return entry, err
		}
	}
}

// refreshWritePosition reads position, that of the call's range, unless it is recent. The limits of the call apply.
func (c *call) refreshWritePosition(ctx context.Context, position *writePosition) error {
	if position.isRecent() {
		return nil
	}
	// A burst of writes shares one read. If that fails or is slow, each of them gets its own result.
	if own := make(chan struct{}); position.refreshed.CompareAndSwap(nil, &own) {
		defer close(own)
		defer position.refreshed.Store(nil)
	} else {
		if refreshed := position.refreshed.Load(); refreshed != nil {
			_ = notify.WaitForWakeup(ctx, *refreshed, bulkmoverpb.MaxWritePositionAge)
		}
		if position.isRecent() {
			return nil
		}
	}
	read := c.client.newCall(bulkmoverpb.KV_GetWritePosition_FullMethodName, kindRead, c.partition,
		&bulkmoverpb.GetWritePositionRequest{Partition: c.partition}, &bulkmoverpb.GetWritePositionResponse{})
	read.startedAt = c.startedAt
	read.routedPartition, read.routingKey, read.rangeStartKey = c.routedPartition, c.routingKey, c.rangeStartKey
	return read.run(ctx)
}

// updateWriteID prepares the next attempt. The ID is fixed from the first attempt that may have applied.
func (c *call) updateWriteID() {
	switch {
	case c.write == nil:
	case c.mayHaveApplied:
		c.write.id.IsFirstAttempt = false
	case !c.write.isSupplied:
		c.write.id.Position = c.entry.writePosition.value.Load()
	}
}

// recordWritePosition keeps the write position of a successful call's response, if it has one.
func (c *call) recordWritePosition() {
	response, hasPosition := c.response.(interface{ GetWritePosition() uint64 })
	// A relay forwards a write to the range of its key, which need not be the addressed one.
	if bounds := c.getResponseBounds(); c.routedPartition != "" && bounds != nil && !bytes.Equal(bounds.StartKey, c.rangeStartKey) {
		return
	}
	if hasPosition && c.entry != nil {
		c.entry.writePosition.update(response.GetWritePosition(), c.attemptedAt)
	}
}

// adoptCorrection takes what the refusal in result says that the request should have carried: a recent write position,
// or another fence. That refusal is then never final. It reports whether to repeat the attempt at once.
func (c *call) adoptCorrection(result *outcome) bool {
	refusal := result.refusal
	if len(refusal.GetCurrentFence()) > 0 && c.fenced != nil {
		c.fenced.recordStaleFence()
		result.err = bulkmoverpb.NewUnavailable("%s", result.getMessage())
		result.refusal = bulkmoverpb.GetRefusal(result.err)
		return c.fenced.staleCount == 1 || c.fenced.writer.isShared || !c.hasRetryTimeoutExpired()
	}
	if refusal.GetReason() != bulkmoverpb.Refusal_REASON_STALE_WRITE_ID || c.write == nil || c.write.isSupplied {
		return false
	}
	c.entry.writePosition.update(refusal.WritePosition, time.Now())
	isFirst := !c.write.wasStale
	c.write.wasStale = true
	if !isFirst && !c.mayHaveApplied {
		// Even a new position is stale by the time the request has arrived. No attempt can apply any more, so the
		// write may go without an ID. As a kindWrite, it is never resent after an unknown outcome.
		c.kind, c.request = kindWrite, copyWithWriteID(c.request, nil)
	}
	return isFirst
}
