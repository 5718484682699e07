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
