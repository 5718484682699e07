package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// renewalsPerLease lets a lease survive several failed renewals.
	renewalsPerLease = 6
	// releaseTimeout bounds Snapshot.Close. A snapshot that is not released ends with its lease.
	releaseTimeout = time.Second
)

// rangeSnapshot is one version of the range with name, and its lease.
type rangeSnapshot struct {
	client *Client
	name   string
	opened *bulkmoverpb.OpenSnapshotResponse
	// ctx ends with the client, or with the error of all further reads as its cause.
	ctx context.Context
	end context.CancelCauseFunc
	// isRelayed is true while calls go through the range's group, because the snapshot's node was unreachable.
	isRelayed atomic.Bool
}

// openRangeSnapshot opens a snapshot of the range of partition that holds key.
func (c *Client) openRangeSnapshot(ctx context.Context, partition string, key []byte) (*rangeSnapshot, error) {
	request, opened := &bulkmoverpb.OpenSnapshotRequest{Partition: partition, IsForRange: true}, &bulkmoverpb.OpenSnapshotResponse{}
	if _, err := bulkmoverpb.ValidateRequest(request); err != nil {
		return nil, newCallError(err, false, nil)
	}
	open := c.newCall(bulkmoverpb.KV_OpenSnapshot_FullMethodName, kindRead, partition, request, opened)
	if err := open.runAtRange(ctx, key, func() { c.newRangeSnapshot(open.partition, opened).close() }); status.Code(err) == codes.Unimplemented {
		return nil, &callError{class: ErrSnapshotsUnsupported, status: status.Newf(codes.Unimplemented,
			"a node that serves partition %q runs a release without snapshot reads; upgrade every node, or read without a snapshot",
			partition)}
	} else if err != nil {
		return nil, err
	}
	s := c.newRangeSnapshot(open.partition, opened)
	go s.runRenewals()
	return s, nil
}

func (c *Client) newRangeSnapshot(name string, opened *bulkmoverpb.OpenSnapshotResponse) *rangeSnapshot {
	s := &rangeSnapshot{client: c, name: name, opened: opened}
	s.ctx, s.end = context.WithCancelCause(c.ctx)
	return s
}

func (s *rangeSnapshot) close() {
	if s.ctx.Err() != nil {
		return
	}
	s.end(s.newLostError("it was closed"))
	ctx, cancel := context.WithTimeout(s.client.ctx, releaseTimeout)
	defer cancel()
	_ = s.sendOnce(ctx, bulkmoverpb.KV_ReleaseSnapshot_FullMethodName, s.newRequest(), &bulkmoverpb.SnapshotResponse{}, 0)
}

func (s *rangeSnapshot) newRequest() *bulkmoverpb.SnapshotRequest {
	return &bulkmoverpb.SnapshotRequest{Partition: s.name, SnapshotToken: s.opened.SnapshotToken}
}

func (s *rangeSnapshot) newLostError(cause string) error {
	return newCallError(bulkmoverpb.NewSnapshotLost("the snapshot of partition %q is lost: %s", messagepb.GetPartitionName(s.name), cause), false, nil)
}

// runRenewals ends the snapshot once its node has been unreachable for a whole lease, so that no read waits for ever.
// It counts attempts instead of time, so that after a pause of this process the node decides.
func (s *rangeSnapshot) runRenewals() {
	lease := max(time.Duration(s.opened.LeaseMs)*time.Millisecond, bulkmoverpb.MinSnapshotLease)
	interval, failureCount := lease/renewalsPerLease, 0
	for delay := interval; notify.Sleep(s.ctx, delay) == nil; {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(s.ctx, interval)
		err := s.invoke(ctx, bulkmoverpb.KV_RenewSnapshot_FullMethodName, s.newRequest(), &bulkmoverpb.SnapshotResponse{})
		cancel()
		delay = interval - time.Since(startedAt)
		// An overloaded node answers, and reads can renew the lease although these calls are refused.
		if err == nil || bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED {
			failureCount = 0
		} else if failureCount++; failureCount >= renewalsPerLease {
			s.end(s.newLostError(fmt.Sprintf("its lease could not be renewed for %v: %v", lease, err)))
		}
	}
}

// invoke repeats a call within the client's limits. It alternates between the two paths to the snapshot's node, while
// that is unreachable.
func (s *rangeSnapshot) invoke(ctx context.Context, method string, request, response any) error {
	if _, err := bulkmoverpb.ValidateRequest(request); err != nil {
		return newCallError(err, false, nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	settings, startedAt, backoff := &s.client.settings, time.Now(), time.Duration(0)
	for attemptCount := 0; s.ctx.Err() == nil; attemptCount++ {
		err := s.sendOnce(ctx, method, request, response, attemptCount)
		if errors.Is(err, ErrSnapshotLost) {
			s.end(err)
		}
		if err == nil || errors.Is(err, ErrSnapshotLost) {
			return err
		}
		elapsed := time.Since(startedAt)
		backoff = computeBackoff(backoff, elapsed)
		if status.Code(err) == codes.ResourceExhausted {
			backoff = max(backoff, min(elapsed, maxOverloadBackoff))
		}
		var cause error
		switch {
		case s.ctx.Err() != nil:
		case !isTransientFailure(err) || settings.disableRetries && attemptCount > 0:
			return err
		case settings.retryTimeout > 0 && elapsed >= settings.retryTimeout ||
			s.client.hasUnreachableTimeoutExpired(settings.unreachableTimeout, elapsed):
			cause = fmt.Errorf("still unavailable after %v", elapsed.Round(time.Second))
		default:
			cause = notify.Sleep(ctx, backoff)
		}
		if cause != nil && s.ctx.Err() == nil {
			return newCallError(err, false, fmt.Errorf("node %s, which holds the snapshot: %w", s.opened.NodeAddress, cause))
		}
	}
	if s.client.ctx.Err() != nil {
		return newCallError(bulkmoverpb.NewInvalid("%v", errClosed), false, nil)
	}
	return context.Cause(s.ctx)
}

func isTransientFailure(err error) bool {
	if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
		return refusal.IsRetryable()
	}
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
}

// sendOnce takes the path that worked last. After a failure, it selects the other one for the next attempt.
func (s *rangeSnapshot) sendOnce(ctx context.Context, method string, request, response any, attemptCount int) (err error) {
	isRelayed := s.isRelayed.Load()
	if isRelayed {
		relayed := s.client.newCall(method, kindRead, s.name, request, response)
		relayed.disableRetries = true
		err = relayed.run(ctx)
	} else {
		err = s.client.invokeNode(ctx, s.opened.NodeAddress, method, request, response, attemptCount)
	}
	switch code, refusal := status.Code(err), bulkmoverpb.GetRefusal(err); {
	case messagepb.IsRangeName(s.name) && (refusal.GetIsMerged() || refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND):
		return s.newLostError("one of its ranges has been merged or dropped")
	case code == codes.Unimplemented && !isRelayed:
		return s.newLostError("its node has restarted with an earlier release")
	case code == codes.Unimplemented:
		err = newCallError(bulkmoverpb.NewUnavailable("a node of an earlier release cannot forward the call"), false, nil)
	case code != codes.Unavailable && code != codes.DeadlineExceeded:
		return err
	}
	s.isRelayed.CompareAndSwap(isRelayed, !isRelayed && !s.client.settings.disableRelays)
	return err
}
