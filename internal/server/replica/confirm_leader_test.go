package replica

import "testing"

func TestFormerLeaderIsNotConfirmedByItsSuccessor(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.isRunning.Store(true)
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	result := make(chan error)
	go func() { result <- r.ConfirmLeader(t.Context()) }()
	<-r.reads.wake
	r.leadership.Store(&Leadership{NodeID: 2, Term: 3})
	r.reads.take(0).complete(nil)
	if <-result == nil {
		t.Error("ConfirmLeader succeeded on a follower")
	}
}
