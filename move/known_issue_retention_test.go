package move_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueSecondFullRepairDeletesTheRecordsOfAnUnrepairedUpperRange(t *testing.T) {
	t.Parallel()
	log, fs := missSplit(false)(t)
	// repairLowerRange copies the lower range in full, and returns the keys on the disk. The upper range receives no chunk.
	repairLowerRange := func() string {
		lastIndexes := log.buildSnapshot(t).GetLastIndexes()
		peers := newEmptiedPeers(lastIndexes, splitStoreID)
		replica, closeReplica := openReplica(t, fs, "/data")
		config := replica.GetConfig()
		config.Group, config.CallPeer, config.Storage = pairGroup{}, peers.answerCall, largeStorage{config.Storage.(storage)}
		replica.Restore(log.buildSnapshot(t), log.getLastIndex())
		waitUntil(t, "the end of the lower range's repair", func() bool { return replica.GetCopy(testStoreID).HasApplied(lastIndexes[testStoreID]) })
		closeReplica()
		return listStoredKeys(t, fs)
	}
	if keys := repairLowerRange(); !strings.HasSuffix(keys, "iq") {
		t.Fatalf("the disk has the keys %q after the first repair; expected \"i\" and \"q\" among them", keys)
	}
	log.appendWrites("b")
	var violation error
	if keys := repairLowerRange(); !strings.HasSuffix(keys, "iq") {
		violation = fmt.Errorf("the disk has the keys %q after the second repair; expected \"i\" and \"q\" among them", keys)
	}
	knownissue.ExpectFailure(t, violation)
}
