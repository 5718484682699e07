package division

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const testOperationID = 7

// replicaModel returns a replica's status at elapsed, or nil if the replica is down.
type replicaModel func(elapsed time.Duration) *clusterpb.PreparationStatus

func newReadyAfter(duration time.Duration) replicaModel {
	return func(elapsed time.Duration) *clusterpb.PreparationStatus {
		return &clusterpb.PreparationStatus{IsReady: elapsed >= duration}
	}
}

// runPreparer returns when the preparer has ended, and its error. The first replica leads.
func runPreparer(t *testing.T, highestID uint64, replicas ...replicaModel) (time.Duration, error) {
	startedAt, group := time.Unix(1, 0), &clusterpb.GroupAddress{Id: 1}
	var members []*clusterpb.Member
	for index := range replicas {
		id := uint64(index + 1)
		group.Nodes = append(group.Nodes, &messagepb.NodeAddress{Id: id, Address: fmt.Sprint("node-", id, ":1")})
		members = append(members, &clusterpb.Member{NodeId: id, Voter: true})
	}
	calls := transfer.NewCalls(startedAt)
	preparer := NewPreparer(calls, clusterpb.Preparation_PREPARATION_MERGE, "p", testOperationID)
	for ; !preparer.Step(group); calls.Now = calls.Now.Add(transfer.StepInterval) {
		elapsed := calls.Now.Sub(startedAt)
		if elapsed > time.Hour {
			t.Fatal("the preparer has not ended")
		}
		started, _ := calls.Drain()
		for _, call := range started {
			status := replicas[call.Address.GetNodeID()-1](elapsed)
			if status == nil {
				calls.Deliver(call.ID, nil, errors.New("the node is down"))
				continue
			}
			calls.Deliver(call.ID, &clusterpb.StoreReport{
				Members: members, LeaderNodeId: 1, PreparationStatus: status, Partition: &clusterpb.PartitionRecord{HighestId: highestID},
			}, nil)
		}
	}
	return calls.Now.Sub(startedAt), preparer.Err
}

func TestPreparerWaitsForTheLeaderAndAMajority(t *testing.T) {
	down := func(time.Duration) *clusterpb.PreparationStatus { return nil }
	failed := func(time.Duration) *clusterpb.PreparationStatus {
		return &clusterpb.PreparationStatus{Failure: "the disk is full"}
	}
	ready, slow, stuck := newReadyAfter(0), newReadyAfter(100*time.Second), newReadyAfter(2*time.Hour)
	for name, test := range map[string]struct {
		replicas         []replicaModel
		highestID        uint64
		expectedDuration time.Duration
		expectedError    string
	}{
		"all are ready":             {replicas: []replicaModel{ready, ready, ready}},
		"a follower is down":        {replicas: []replicaModel{ready, ready, down}},
		"the leader is slow":        {replicas: []replicaModel{slow, ready, ready}, expectedDuration: 100 * time.Second},
		"the only follower is slow": {replicas: []replicaModel{ready, slow, down}, expectedDuration: 100 * time.Second},
		"a follower is stuck":       {replicas: []replicaModel{slow, slow, stuck}, expectedDuration: 150 * time.Second},
		"the operation has ended":   {replicas: []replicaModel{stuck, stuck, stuck}, highestID: testOperationID},
		"a follower fails":          {replicas: []replicaModel{slow, slow, failed}, expectedError: "node 3: the disk is full"},
		"both followers are down":   {replicas: []replicaModel{ready, down, down}, expectedDuration: majorityTimeout, expectedError: "no usable copy"},
		"the leader is down":        {replicas: []replicaModel{down, ready, ready}, expectedDuration: majorityTimeout, expectedError: "no usable copy"},
	} {
		duration, err := runPreparer(t, test.highestID, test.replicas...)
		if duration < test.expectedDuration || duration > test.expectedDuration*51/50+100*time.Millisecond ||
			(err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: the preparer ended after %s with %v; expected %s and %q", name, duration, err, test.expectedDuration, test.expectedError)
		}
	}
}
