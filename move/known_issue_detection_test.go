package move_test

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move"
)

// See journal/bug-digests-miss-wrong-replica.md.
func TestKnownIssueWrongReplicaAnswersUntilDigestsAreCompared(t *testing.T) {
	const index, expected = testLastIndex + 1, "value"
	key := []byte("key")
	openWithValue := func(value string) (*move.StoreReplica, *clusterpb.DigestSamples) {
		local, closeReplica := openCopy(t, createStore(t))
		t.Cleanup(closeReplica)
		entry := newWriteEntry(index)
		mutation := entry.Command.GetWrite().Mutations[0]
		mutation.Key, mutation.Value = key, []byte(value)
		replica := local.GetReplica()
		replica.Enqueue(testStoreID, entry)
		replica.RequestSamples(map[uint64]uint64{testStoreID: index})
		waitUntil(t, "a sample", func() bool {
			return replica.GetSamples().ByStoreId[testStoreID].GetAppliedIndex() == index
		})
		return local, replica.GetSamples()
	}
	_, correctSamples := openWithValue(expected)
	// A memory fault flips one bit of the command after the log has verified its checksum.
	wrong, _ := openWithValue("Value")

	var violation error
	requireNoError(t, wrong.Read(t.Context(), index, func(store move.Store) error {
		actual, _, err := store.(*partition.Store).Get(key)
		if string(actual) != expected {
			violation = fmt.Errorf("the replica returned %q; expected %q or a refusal", actual, expected)
		}
		return err
	}))
	knownissue.ExpectFailure(t, violation)

	wrong.GetReplica().CompareSamples([]*clusterpb.DigestSamples{correctSamples, correctSamples}, 3)
	if isServing(t, wrong, index) {
		t.Error("the wrong replica serves after the comparison")
	}
}
