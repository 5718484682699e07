package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func TestTruncationRule(t *testing.T) {
	const index = 100
	type statuses = [4]*clusterpb.ReplicaStatus
	newStatus := func(durableIndex uint64, laggingIDs ...uint64) *clusterpb.ReplicaStatus {
		return &clusterpb.ReplicaStatus{DurableIndex: durableIndex, LaggingStoreIds: laggingIDs}
	}
	durable := newStatus(index)
	// The fourth member is a learner. The fifth has not joined.
	members := append(newVoters(3), &clusterpb.Member{NodeId: 4, ReplicaId: getTestReplicaID(4)},
		&clusterpb.Member{NodeId: 5})
	for name, test := range map[string]struct {
		statuses                          statuses
		canWithinRetention, canPastItOnly bool
		underReplicated                   []uint64
	}{
		"every replica is durable": {
			statuses: statuses{durable, durable, durable, durable}, canWithinRetention: true,
		},
		"a voter is down": {statuses: statuses{durable, durable, nil, durable}, canPastItOnly: true},
		"the learner is behind": {
			statuses: statuses{durable, durable, durable, newStatus(index - 1)}, canPastItOnly: true,
		},
		"a voter lags in one store": {
			statuses: statuses{durable, durable, newStatus(index, 7), durable}, canPastItOnly: true,
		},
		"two voters lag in other stores": {
			statuses: statuses{durable, newStatus(index, 7), newStatus(index, 8), durable}, canPastItOnly: true,
		},
		"the learner makes no majority": {statuses: statuses{durable, newStatus(index - 1), nil, durable}},
		"two voters lag in the same one": {
			statuses:        statuses{durable, newStatus(index, 7), newStatus(index, 7, 8), durable},
			underReplicated: []uint64{7},
		},
		"one voter lags and one is down": {
			statuses: statuses{durable, newStatus(index, 7), nil, durable}, underReplicated: []uint64{7},
		},
		"one lags and one is not durable": {
			statuses:        statuses{durable, newStatus(index, 7), newStatus(index - 1), durable},
			underReplicated: []uint64{7},
		},
	} {
		getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
			return append(test.statuses[:], nil)[member.NodeId-1]
		}
		actual := [2]bool{canTruncate(members, getStatus, index, false), canTruncate(members, getStatus, index, true)}
		if expected := [2]bool{test.canWithinRetention, test.canWithinRetention ||
			test.canPastItOnly}; actual != expected {
			t.Errorf("%s: truncation within and past the retention is %v; expected %v", name, actual, expected)
		}
		if ids := catalog.ListUnderReplicatedStores(members, getStatus, index); !slices.Equal(ids,
			test.underReplicated) {
			t.Errorf("%s: the under-replicated stores are %v; expected %v", name, ids, test.underReplicated)
		}
	}
}

func TestOnlyPersistentLackOfCopiesAbandonsMove(t *testing.T) {
	lagging := &clusterpb.ReplicaStatus{LaggingStoreIds: []uint64{7}}
	for third, expected := range map[*clusterpb.ReplicaStatus][]uint64{{}: nil, nil: {7}, lagging: {7}} {
		getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
			return []*clusterpb.ReplicaStatus{{}, lagging, third}[member.NodeId-1]
		}
		if actual := catalog.ListUnderReplicatedStores(newVoters(3), getStatus, 0); !slices.Equal(actual, expected) {
			t.Errorf("with third status %v the blocking stores are %v; expected %v", third, actual, expected)
		}
	}
	truncator, start := &truncator{}, time.Now()
	truncator.selectPersistent([]uint64{7, 8}, start)
	truncator.selectPersistent([]uint64{7}, start.Add(abandonDelay/2))
	if actual := truncator.selectPersistent([]uint64{7, 8},
		start.Add(abandonDelay)); !slices.Equal(actual, []uint64{7}) {
		t.Errorf("the persistent stores are %v; expected [7]", actual)
	}
}

func TestReplicaFollowsPeerTruncation(t *testing.T) {
	getStatus := func(*clusterpb.Member) *clusterpb.ReplicaStatus {
		return &clusterpb.ReplicaStatus{TruncatedIndex: 100}
	}
	canFollow := func(index uint64, laggingIDs ...uint64) bool {
		return canFollowPeerTruncation(&clusterpb.ReplicaStatus{Members: newVoters(3), LaggingStoreIds: laggingIDs},
			getStatus, index)
	}
	if actual, expected :=
		[3]bool{canFollow(100), canFollow(101), canFollow(100, 7)}, [3]bool{true, false, true}; actual != expected {
		t.Errorf("truncation is allowed: %v; expected %v", actual, expected)
	}
}

// A snapshot proves no durable majority, so no peer may follow it.
func TestRestoredSnapshotIsNotReportedAsTruncation(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	snapshot, err := newSnapshot(catalog.New(newVoters(3)), 100, 1)
	requireNoError(t, err)
	requireNoError(t, r.log.Reset(snapshot, &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(100))}))
	requireNoError(t, r.installSnapshot(snapshot))
	if status := r.GetStatus(); status.AppliedIndex != 100 || status.TruncatedIndex != 0 {
		t.Errorf("the applied index is %d and the truncated index %d; expected 100 and 0",
			status.AppliedIndex, status.TruncatedIndex)
	}
}

func TestOneStepTruncatesDownToTheRetention(t *testing.T) {
	const entryBytes = 100 << 10
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = 2*entryBytes + entryBytes/2
	truncator := &truncator{replica: r}
	for index := uint64(2); index <= 7; index++ {
		requireNoError(t, r.log.Append(&raftpb.HardState{Term: new(uint64(1)), Commit: &index},
			[]*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: make([]byte, entryBytes)}}))
		r.appliedIndex, r.appliedBytes = index, r.appliedBytes+2*entryBytes
		requireNoError(t, truncator.captureIfDue())
	}
	setPeerStatus(r, 2, &clusterpb.ReplicaStatus{DurableIndex: 7})
	requireNoError(t, truncator.step(t.Context()))
	if actual := r.GetStatus().TruncatedIndex; actual != 5 {
		t.Errorf("the truncated index is %d; expected 5", actual)
	}
}

func TestWritesInProgressCountTowardsTheLogCap(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = 1 << 20
	release, err := r.reserveWrite(t.Context(), "users", LogCapFactor<<20+1)
	requireNoError(t, err)
	if _, err := r.reserveWrite(t.Context(),
		"users", 1); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
		t.Errorf("a write past the cap returns %v; expected REASON_OVERLOADED", err)
	}
	release(true)
	_, err = r.reserveWrite(t.Context(), "users", 1)
	requireNoError(t, err)
}

func TestLogOfTheFastestDurablePeerCountsTowardsTheCap(t *testing.T) {
	const index = 100
	newStatus := func(durableIndex, truncatedIndex, logBytes uint64) *clusterpb.ReplicaStatus {
		return &clusterpb.ReplicaStatus{
			DurableIndex: durableIndex, TruncatedIndex: truncatedIndex,
			Node: &bulkmoverpb.NodeStatus{LogBytes: logBytes},
		}
	}
	own, late, caughtUp := newStatus(index, index, 400), newStatus(index, index-1, 900), newStatus(index, index-1, 700)
	own.Members, own.LastLogIndex, caughtUp.LastLogIndex = newVoters(3), 2*index, 2*index
	for third, expected := range map[*clusterpb.ReplicaStatus]uint64{
		nil: 900, newStatus(index-1, 0, 5): 900, newStatus(index, 0, 500): 500,
		newStatus(index, index, 500): 0, caughtUp: 300,
	} {
		getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
			return []*clusterpb.ReplicaStatus{own, late, third}[member.NodeId-1]
		}
		if actual := getPeerLogBytes(own, getStatus, index); actual != expected {
			t.Errorf("with third status %v a peer holds %d bytes; expected %d", third, actual, expected)
		}
	}
}

func TestFollowerFlushesForALeaderNearItsLogCap(t *testing.T) {
	const retentionBytes = 1 << 20
	for leaderLogBytes, expectedCount := range map[uint64]int{retentionBytes: 0, LogCapFactor * retentionBytes: 1} {
		r, _ := newTestReplica(t, newVoters(3))
		r.config.LogRetentionBytes, r.appliedBytes = retentionBytes, 1
		r.leadership.Store(&Leadership{NodeID: 2})
		setPeerStatus(r, 2, &clusterpb.ReplicaStatus{Node: &bulkmoverpb.NodeStatus{LogBytes: leaderLogBytes}})
		truncator := &truncator{
			replica: r, latest: truncationPoint{capturedAt: time.Now().Add(-overRetentionCaptureInterval)},
		}
		requireNoError(t, truncator.captureIfDue())
		if count := len(truncator.points); count != expectedCount {
			t.Errorf("with %d bytes in the leader's log, the follower took %d truncation points; expected %d",
				leaderLogBytes, count, expectedCount)
		}
	}
}

func TestReplicaFlushesForAFollowerOverItsLogCap(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = 1 << 20
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	r.appliedBytes++
	for logBytes, expectedCount := range map[uint64]int{LogCapFactor<<20 - 1: 0, LogCapFactor << 20: 1} {
		setPeerStatus(r, 3, &clusterpb.ReplicaStatus{Node: &bulkmoverpb.NodeStatus{LogBytes: logBytes}})
		truncator := &truncator{replica: r, latest: truncationPoint{capturedAt: time.Now().Add(-overRetentionCaptureInterval)}}
		if requireNoError(t, truncator.captureIfDue()); len(truncator.points) != expectedCount {
			t.Errorf("beside a follower's log of %d bytes there are %d truncation points; expected %d", logBytes, len(truncator.points), expectedCount)
		}
	}
}
