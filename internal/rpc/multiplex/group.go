package multiplex

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
)

const (
	// maxGroupCalls bounds the calls that contend for the lock of one context's Done channel.
	maxGroupCalls = 32
	// A cached read takes less time than waking a goroutine, so minSharedReads or more in a group run in turn
	// on one worker. After sharedWorkerTimeout, each that has not begun gets a worker of its own. The
	// timeout outlasts the usual wait for a store to apply a write, which more workers would only contend for.
	minSharedReads      = 4
	sharedWorkerTimeout = 3 * time.Millisecond
	// Delayed reads share a worker if their delays are within maxDelayDifference.
	maxDelayDifference = time.Millisecond
)

// callGroup is consecutive calls of one message.
type callGroup struct {
	stream       *serverStream
	cancel       context.CancelFunc
	runningCount atomic.Int64
}

// task is one call, or several reads.
type task struct {
	ctx   context.Context
	group *callGroup
	calls []admittedCall
	// ticket has the delay that is left before the calls start.
	ticket fairshare.Ticket
}

func isRead(call *bulkmoverpb.CallBatch_Call) bool {
	switch call.Method {
	case bulkmoverpb.CallBatch_Call_METHOD_GET, bulkmoverpb.CallBatch_Call_METHOD_MULTI_GET,
		bulkmoverpb.CallBatch_Call_METHOD_SCAN:
		return true
	}
	return false
}

// startGroup starts or refuses each of calls. A timeout of 0 is no limit.
func (s *Server) startGroup(stream *serverStream, calls []*bulkmoverpb.CallBatch_Call, timeout time.Duration) {
	group, ctx := &callGroup{stream: stream}, stream.ctx
	if timeout > 0 {
		ctx, group.cancel = context.WithTimeout(ctx, timeout)
	} else {
		ctx, group.cancel = context.WithCancel(ctx)
	}
	group.runningCount.Store(int64(len(calls)))
	stream.groups.Add(1)
	// Tasks do not point into calls, which would keep the whole message in memory.
	var reads, delayedReads []admittedCall
	now := time.Now()
	for _, call := range calls {
		admitted, refusal := s.admitCall(stream, call, now)
		switch {
		case refusal != nil:
			group.finishCall(call, refusal)
		case !isRead(call):
			s.workers.Start(task{ctx: ctx, group: group, calls: []admittedCall{admitted}, ticket: admitted.ticket})
		case admitted.ticket.Delay == 0:
			reads = append(slices.Grow(reads, len(calls)-len(reads)), admitted)
		default:
			if len(delayedReads) > 0 && (admitted.ticket.Delay-delayedReads[0].ticket.Delay).Abs() > maxDelayDifference {
				s.startReads(ctx, group, delayedReads)
				delayedReads = nil
			}
			delayedReads = append(delayedReads, admitted)
		}
	}
	s.startReads(ctx, group, reads)
	s.startReads(ctx, group, delayedReads)
}

func (s *Server) startReads(ctx context.Context, group *callGroup, reads []admittedCall) {
	if len(reads) >= minSharedReads {
		s.workers.Start(task{ctx: ctx, group: group, calls: reads, ticket: reads[0].ticket})
		return
	}
	for index := range reads {
		s.workers.Start(task{ctx: ctx, group: group, calls: reads[index : index+1], ticket: reads[index].ticket})
	}
}

func (s *Server) runTask(next task) {
	if err := next.ticket.Wait(next.ctx); err != nil {
		for _, call := range next.calls {
			s.finishAdmittedCall(next.group, call, encodeResult(nil, err))
		}
		return
	}
	if len(next.calls) > 1 {
		s.runReads(next)
		return
	}
	call := next.calls[0]
	s.finishAdmittedCall(next.group, call, encodeResult(s.handler.Serve(next.ctx, call.message.Method, call.message.Request)))
}

func (s *Server) runReads(reads task) {
	if s.handler.PrepareReads != nil {
		reads.ctx = s.handler.PrepareReads(reads.ctx)
	}
	shared := &sharedReads{server: s, task: reads}
	// The timer starts only once handleTimeout can read the field.
	shared.timer = time.AfterFunc(math.MaxInt64, shared.handleTimeout)
	shared.timer.Reset(sharedWorkerTimeout)
	defer shared.timer.Stop()
	totalCount := int64(len(reads.calls))
	for count := shared.claimedCount.Add(1); count <= totalCount; count = shared.claimedCount.Add(1) {
		s.runTask(task{ctx: reads.ctx, group: reads.group, calls: reads.calls[count-1 : count]})
	}
}

// sharedReads is reads that run in turn on one worker.
type sharedReads struct {
	task
	server *Server
	timer  *time.Timer
	// claimedCount is the number of calls, from the first, that a worker has taken. It can exceed their count.
	claimedCount atomic.Int64
}

// handleTimeout gives each read that has not begun a worker of its own, in case the running one waits for the disk.
func (r *sharedReads) handleTimeout() {
	totalCount := int64(len(r.calls))
	if isCPUBound := r.server.handler.IsCPUBound; r.claimedCount.Load() < totalCount &&
		isCPUBound != nil && isCPUBound() {
		r.timer.Reset(sharedWorkerTimeout)
		return
	}
	for index := r.claimedCount.Swap(totalCount); index < totalCount; index++ {
		r.server.workers.Start(task{ctx: r.ctx, group: r.group, calls: r.calls[index : index+1]})
	}
}

func (g *callGroup) finishCall(call *bulkmoverpb.CallBatch_Call, result *bulkmoverpb.ResultBatch_Result) {
	result.Id = call.Id
	g.stream.enqueueResult(result, isRead(call))
	if g.runningCount.Add(-1) == 0 {
		g.cancel()
		g.stream.groups.Done()
	}
}
