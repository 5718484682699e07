package multiplex

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// maxGroupCalls bounds the calls that contend for the lock of one context's Done channel.
	maxGroupCalls = 32
	// A cached read takes less time than waking a goroutine, so minSharedReads or more in a group run in turn
	// on one worker. After sharedWorkerTimeout, each that has not begun gets a worker of its own. The
	// timeout outlasts the usual wait for a store to apply a write, which more workers would only contend for.
	minSharedReads      = 4
	sharedWorkerTimeout = 3 * time.Millisecond
)

// callGroup is consecutive calls of one message.
type callGroup struct {
	stream       *serverStream
	ctx          context.Context
	cancel       context.CancelFunc
	runningCount atomic.Int64
}

// task is one call, or several reads.
type task struct {
	ctx   context.Context
	group *callGroup
	calls []admittedCall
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
func (s *Server) startGroup(ctx context.Context, stream *serverStream, calls []*bulkmoverpb.CallBatch_Call, timeout time.Duration) {
	group := &callGroup{stream: stream}
	if timeout > 0 {
		group.ctx, group.cancel = context.WithTimeout(ctx, timeout)
	} else {
		group.ctx, group.cancel = context.WithCancel(ctx)
	}
	group.runningCount.Store(int64(len(calls)))
	stream.groups.Add(1)
	// Tasks do not point into calls, which would keep the whole message in memory.
	var started []admittedCall
	now := time.Now()
	for _, call := range calls {
		if admitted, isStarted := group.admitCall(call, now); isStarted {
			started = append(slices.Grow(started, len(calls)-len(started)), admitted)
		}
	}
	group.startWorkers(started)
}

// startWorkers takes ownership of calls.
func (g *callGroup) startWorkers(calls []admittedCall) {
	workers, reads := g.stream.server.workers, calls[:0]
	for _, call := range calls {
		if isRead(call.message) {
			reads = append(reads, call)
		} else {
			workers.Start(task{ctx: g.ctx, group: g, calls: []admittedCall{call}})
		}
	}
	clear(calls[len(reads):])
	if len(reads) >= minSharedReads {
		workers.Start(task{ctx: g.ctx, group: g, calls: reads})
		return
	}
	for index := range reads {
		workers.Start(task{ctx: g.ctx, group: g, calls: reads[index : index+1]})
	}
}

func (s *Server) runTask(next task) {
	if len(next.calls) > 1 {
		s.runReads(next)
		return
	}
	call := next.calls[0]
	s.finishAdmittedCall(next.group, call, encodeResult(s.handler.Serve(next.ctx, call.message.Method, call.message.Request)))
}

func (s *Server) runReads(reads task) {
	if s.handler.PrepareReads != nil {
		reads.ctx = s.handler.PrepareReads(reads.ctx, reads.calls[0].message.Request)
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

func (g *callGroup) finishCall(call *bulkmoverpb.CallBatch_Call, result callResult) {
	g.stream.enqueueResult(call.Id, result, isRead(call))
	if g.runningCount.Add(-1) == 0 {
		g.cancel()
		g.stream.groups.Done()
	}
}
