package move_test

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move"
)

func TestKnownIssueCorrectCopyIsUnavailableBesideAWrongOneAndAnOutage(t *testing.T) {
	local, closeReplica := openCopy(t, createStore(t))
	defer closeReplica()
	_, different := sampleCopy(local)
	local.GetReplica().CompareSamples([]*clusterpb.DigestSamples{different, nil}, 3)
	knownissue.ExpectFailure(t, local.Read(t.Context(), testLastIndex, func(move.Store) error { return nil }))
}

func TestKnownIssueWrittenPartitionWithOneCopyBlocksTruncation(t *testing.T) {
	log := newHistory(1, 1, 1, 1)
	follower, lastIndex := openWithHistory(t, log[:2], false), log[3].Index
	restoreHistory(t, follower, log[:3])
	follower.Apply(log[3])
	requireRepair(t, follower)
	var violation error
	if !isTruncatableBeside(follower, lastIndex) {
		violation = errors.New("the log cannot be truncated")
	}
	knownissue.ExpectFailure(t, violation)
}
