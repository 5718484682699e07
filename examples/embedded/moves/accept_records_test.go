package moves

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

func TestAcceptanceByALeaderWithoutSurplusReplacesAStoreWithOne(t *testing.T) {
	stores := openTestStorage(t)
	leader, err := stores.OpenStore(1)
	requireNoError(t, err)
	follower, err := stores.OpenStore(2)
	requireNoError(t, err)
	surplus, err := proto.Marshal(&clusterpb.Summary{KeyCount: 1})
	requireNoError(t, err)
	writeRawRecord(t, stores, kv.Record{Key: newPrefix(2, surplusTag), Value: surplus})
	acceptance, err := leader.(*store).buildAcceptance()
	if err != nil || !isAcceptance(acceptance) {
		t.Fatalf("buildAcceptance returned %v and %v", acceptance, err)
	}
	for _, replica := range []*store{leader.(*store), follower.(*store)} {
		requireNoError(t, replica.runMutation(storemachine.CopyState(replica.GetState()), func(m mutation) error {
			requireNoError(t, m.writeRecords([]kv.Record{{Key: []byte("concurrent")}}))
			return m.applyAcceptance(acceptance)
		}))
		if isWrong := replica.GetState().HasWrongRecords; isWrong != (replica == follower) {
			t.Errorf("HasWrongRecords of store %d is %t", replica.id, isWrong)
		}
	}
}

func TestTwoAcceptancesInOneMutationKeepTheStore(t *testing.T) {
	stores := openTestStorage(t)
	surplus, err := proto.Marshal(&clusterpb.Summary{KeyCount: 1})
	requireNoError(t, err)
	var replicas []*store
	for id := uint64(1); id <= 2; id++ {
		opened, err := stores.OpenStore(id)
		requireNoError(t, err)
		writeRawRecord(t, stores, kv.Record{Key: newPrefix(id, surplusTag), Value: surplus})
		replicas = append(replicas, opened.(*store))
	}
	leader, follower := replicas[0], replicas[1]
	var acceptances [2][]kv.Record
	for index := range acceptances {
		acceptances[index], err = leader.buildAcceptance()
		requireNoError(t, err)
		requireNoError(t, leader.runMutation(storemachine.CopyState(leader.GetState()),
			func(m mutation) error { return m.applyAcceptance(acceptances[index]) }))
	}
	requireNoError(t, follower.runMutation(storemachine.CopyState(follower.GetState()), func(m mutation) error {
		requireNoError(t, m.applyAcceptance(acceptances[0]))
		return m.applyAcceptance(acceptances[1])
	}))
	if state := follower.GetState(); state.HasWrongRecords || !state.Summary.HasSameRecords(leader.GetState().Summary) {
		t.Errorf("the follower's state is {%v}; expected the leader's, {%v}", state, leader.GetState())
	}
}
