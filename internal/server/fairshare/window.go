package fairshare

import (
	"math/bits"
	"time"
)

const (
	// A call is one unit, and a write one more for each unitBytes.
	unitBytes = 1 << 10
	// A write up to maxInteractiveBytes is not part of a load.
	maxInteractiveBytes = 4 << 10
	// flowCount covers the two kinds of reads, and writes by the power of 4 of their size.
	flowCount = int(KindWrite) + 16
	// A call is refused if those that wait in its flow cost over maxQueuedCostPerCore for each core. It may always wait behind
	// fewer than minQueueLength, so that a loader with few batches in flight is only slowed.
	maxQueuedCostPerCore, minQueueLength = 25 * time.Millisecond, 20
	// maxQueuedBytes bounds a partition's waiting calls, other than the first of each flow.
	maxQueuedBytes, queuedCallOverheadBytes = 8 << 20, 1 << 10
	// A partition can save its credit for creditDuration.
	creditDuration = 10 * time.Millisecond
	// Waiting calls start once 1/releaseDivisor of the window is free, so that several share a worker and a message.
	releaseDivisor = 8
)

// flow is the calls of a partition with one kind and similar sizes. Flows share the window equally, so a partition's
// writes do not wait behind its excess reads, nor its small writes behind its large ones.
//
// Invariant: a flow with a waiting call has a started one, whose end therefore releases it.
type flow struct {
	startedCost time.Duration
	queue       []queuedCall
	queuedUnits int
}

type queuedCall struct {
	starter              Starter
	payload              any
	unitCount, byteCount int
}

// releasedCalls holds each call's starter at the same index. They are called without the share's mutex.
type releasedCalls struct {
	calls    []StartedCall
	starters []Starter
}

func (r releasedCalls) startCalls() {
	for start, end := 0, 1; start < len(r.calls); end++ {
		if end == len(r.calls) || r.starters[end] != r.starters[start] {
			r.starters[start].StartCalls(r.calls[start:end])
			start = end
		}
	}
}

func getFlowKind(flowIndex int) Kind { return min(Kind(flowIndex), KindWrite) }

func (s *share) getWindow() time.Duration {
	current := s.scheduler.getWindows()
	if s.isHeavy {
		return time.Duration(float64(current.heavy) * s.weight)
	}
	return current.ordinary
}

// isLimited reports whether the partition is heavy beside a light neighbor.
func (s *share) isLimited() bool { return s.isHeavy && s.scheduler.hasLightNeighbor(s) }

func (s *share) admitCall(now time.Time, call Call) (Ticket, Admission) {
	flowIndex, unitCount := int(call.Kind), 1
	if call.Kind == KindWrite {
		flowIndex = min(int(KindWrite)+(bits.Len(uint(call.RequestBytes))+1)/2, flowCount-1)
		unitCount += call.RequestBytes / unitBytes
	}
	if call.Kind != KindWrite || call.RequestBytes <= maxInteractiveBytes {
		s.recordInteractiveCall(now)
	}
	if elapsed := now.Sub(s.creditedAt); elapsed > 0 {
		rate := s.creditRate
		s.credit = min(s.credit+time.Duration(rate*float64(min(elapsed, time.Second))), time.Duration(rate*float64(creditDuration)))
		s.creditedAt = now
	}
	s.calledAt = now
	s.arrivalCount++
	selected := &s.flows[flowIndex]
	if len(selected.queue) == 0 && (s.startedCost < s.getWindow() || s.credit > 0) {
		return s.startCall(flowIndex, unitCount), Started
	}
	s.excessCount++
	if len(selected.queue) == 0 && (selected.startedCost == 0 || !s.scheduler.hasLightNeighbor(s)) {
		return s.startCall(flowIndex, unitCount), Started
	}
	byteCount := call.RequestBytes + queuedCallOverheadBytes
	queuedCost := time.Duration(selected.queuedUnits) * s.getUnitCost(call.Kind)
	if len(selected.queue) >= minQueueLength && queuedCost > maxQueuedCostPerCore*time.Duration(s.scheduler.host.CoreCount) ||
		len(selected.queue) > 0 && s.queuedBytes+byteCount > maxQueuedBytes {
		s.refusalCount++
		return Ticket{}, Refused
	}
	selected.queue = append(selected.queue, queuedCall{call.Starter, call.Payload, unitCount, byteCount})
	selected.queuedUnits, s.queuedBytes = selected.queuedUnits+unitCount, s.queuedBytes+byteCount
	return Ticket{}, Queued
}

// startCall charges every call to the credit too, so the window and the credit do not add up.
func (s *share) startCall(flowIndex, unitCount int) Ticket {
	cost := time.Duration(unitCount) * s.getUnitCost(getFlowKind(flowIndex))
	s.flows[flowIndex].startedCost += cost
	s.startedCost, s.credit = s.startedCost+cost, max(s.credit-cost, -cost)
	return Ticket{share: s, flowIndex: flowIndex, unitCount: unitCount, cost: cost}
}

func (s *share) finishCall(ticket Ticket) {
	s.flows[ticket.flowIndex].startedCost -= ticket.cost
	s.startedCost -= ticket.cost
	s.kinds[getFlowKind(ticket.flowIndex)].finishedUnits += ticket.unitCount
}

// releaseCalls ends the wait of the calls that may start now, each from the flow with the lowest startedCost.
func (s *share) releaseCalls() (released releasedCalls) {
	if s.queuedBytes == 0 {
		return released
	}
	window, isUnlimited := s.getWindow(), !s.scheduler.hasLightNeighbor(s)
	for threshold := window - window/releaseDivisor; s.queuedBytes > 0; threshold = window {
		flowIndex := -1
		for index := range s.flows {
			if len(s.flows[index].queue) > 0 && (flowIndex < 0 || s.flows[index].startedCost < s.flows[flowIndex].startedCost) {
				flowIndex = index
			}
		}
		selected := &s.flows[flowIndex]
		if s.startedCost >= threshold && s.credit <= 0 && selected.startedCost > 0 && !isUnlimited {
			break
		}
		next := selected.queue[0]
		selected.queue[0], selected.queue = queuedCall{}, selected.queue[1:]
		selected.queuedUnits, s.queuedBytes = selected.queuedUnits-next.unitCount, s.queuedBytes-next.byteCount
		released.calls = append(released.calls, StartedCall{s.startCall(flowIndex, next.unitCount), next.payload})
		released.starters = append(released.starters, next.starter)
	}
	return released
}
