package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestRepairEndsUnderWritesThatTheLogRetainsForSeconds(t *testing.T) {
	if err := checkRepairEndsUnderWrites(t, 8*time.Second); err != nil {
		t.Error(err)
	}
}

// See journal/bugs/repair.md#repair-under-heavy-overwrites.
func TestKnownIssueRepairLastsAsLongAsWritesThatOutrunTheLogRetention(t *testing.T) {
	knownissue.ExpectFailure(t, checkRepairEndsUnderWrites(t, 400*time.Millisecond))
}

// checkRepairEndsUnderWrites repairs a follower whose log holds the writes of retention.
func checkRepairEndsUnderWrites(t *testing.T, retention time.Duration) (violation error) {
	// The change batch that ends a repair arrives this long after its snapshot.
	const stagingDelay, repairTimeout = time.Second, time.Minute
	config := newOverwriteConfig()
	config.logRetention = int(retention / getDuration(overwriteRecordBytes, overwriteBytesPerSecond))
	runScenario(t, config, time.Hour, func(s *simulation) {
		s.runFor(checkpointInterval + time.Second)
		defer s.startOverwrites()()
		follower := s.models[0].owner.listFollowers()[0]
		s.interceptCall = func(to *node, request proto.Message, deliver func()) bool {
			_, isStaging := request.(*clusterpb.StageFileRequest)
			if isStaging && to == follower {
				s.schedule(stagingDelay, deliver)
			}
			return isStaging && to == follower
		}
		follower.wipeDisk()()
		s.waitUntil("a repair has finished", 5*time.Minute, func() bool { return s.counts["repair finished"] > 0 })
		if !s.runUntil(repairTimeout, func() bool { return follower.isCurrent(follower) }) {
			violation = fmt.Errorf("the follower lags after %s and %d repairs", repairTimeout, s.counts["repair finished"])
		}
	})
	return violation
}
