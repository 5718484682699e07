package division

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// A replica that is slower than the leader and a majority gets half of their time again, and at least this much.
	minStragglerTimeout = 50 * time.Millisecond
	// majorityTimeout ends a preparation in which too few replicas take part.
	majorityTimeout = 30 * time.Second
)

// Preparer asks a group's replicas for the preparation of a split or a merge, and decides when the command should be
// proposed. No answer depends on it: a replica that is not prepared does the same work when it applies the command.
type Preparer struct {
	calls       *transfer.Calls
	request     *clusterpb.WatchStoreRequest
	operationID uint64
	replicas    map[clusterpb.PeerAddress]*preparingReplica
	// possibleAt is when a majority last took part. readyAt is zero until the leader and a majority have been ready.
	startedAt, possibleAt, readyAt time.Time
	// Err is why the preparation has ended without a prepared majority, or nil.
	Err error
}

type preparingReplica struct {
	callID   uint64
	polledAt time.Time
	// report is nil if the latest call has failed.
	report *clusterpb.StoreReport
}

// NewPreparer returns the preparer for the split or merge with operationID. name is the range to split, or the upper
// range of the merge.
func NewPreparer(calls *transfer.Calls, preparation clusterpb.Preparation, name string, operationID uint64) *Preparer {
	return &Preparer{
		calls: calls, request: &clusterpb.WatchStoreRequest{Partition: name, RequestedPreparation: preparation},
		operationID: operationID, replicas: map[clusterpb.PeerAddress]*preparingReplica{}, startedAt: calls.Now, possibleAt: calls.Now,
	}
}

// Step takes the group's nodes. It returns true once the command should be proposed, or Err is set.
func (p *Preparer) Step(group *clusterpb.GroupAddress) (isDone bool) {
	now := p.calls.Now
	readyCount, activeCount, voterCount, isLeaderReady := 0, 0, 0, false
	for _, address := range group.ListAddresses() {
		report := p.pollReplica(address)
		switch status := report.GetPreparationStatus(); {
		case report.GetPartition().GetHighestId() >= p.operationID:
			return true // The group has applied or fenced the command.
		case status.GetFailure() != "":
			p.Err = fmt.Errorf("node %d: %s", address.GetNodeID(), status.Failure)
			return true
		case status != nil && catalog.FindMember(report.Members, address.GetNodeID()).GetVoter():
			if activeCount, voterCount = activeCount+1, catalog.CountVoters(report.Members); status.IsReady {
				readyCount, isLeaderReady = readyCount+1, isLeaderReady || report.LeaderNodeId == address.GetNodeID()
			}
		}
	}
	if 2*activeCount > voterCount && (isLeaderReady || readyCount < activeCount) {
		p.possibleAt = now
	} else if now.Sub(p.possibleAt) > majorityTimeout {
		p.Err = fmt.Errorf("the leader and a majority of group %d have had no usable copy for %s", group.GetId(), majorityTimeout)
		return true
	}
	if !isLeaderReady || 2*readyCount <= voterCount {
		return false
	}
	if p.readyAt.IsZero() {
		p.readyAt = now
	}
	return readyCount == activeCount || now.Sub(p.readyAt) >= max(minStragglerTimeout, p.readyAt.Sub(p.startedAt)/2)
}

// pollReplica renews the preparation at address, and returns that replica's latest report or nil.
func (p *Preparer) pollReplica(address clusterpb.PeerAddress) *clusterpb.StoreReport {
	if p.replicas[address] == nil {
		p.replicas[address] = &preparingReplica{}
	}
	polled, now := p.replicas[address], p.calls.Now
	interval := min(max(now.Sub(p.startedAt)/16, transfer.StepInterval/2), callTimeout)
	if !p.calls.IsOutstanding(polled.callID) && now.Sub(polled.polledAt) >= interval {
		polled.polledAt = now
		polled.callID = transfer.StartCall(p.calls, address, p.request, callTimeout,
			func(report *clusterpb.StoreReport, _ error) { polled.report = report })
	}
	return polled.report
}
