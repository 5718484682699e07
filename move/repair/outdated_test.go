package repair

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func TestOutdatedCopyIsUsedOnlyIfTheLogReachesBackToIt(t *testing.T) {
	type peers = []testPeer
	outdated, down := testPeer{isOutdated: true}, testPeer{downtime: permanentDowntime}
	differing := testPeer{isOutdated: true, hasOtherDigest: true}
	newerState := newState(localIndex)
	storemachine.BeginRepair(newerState, peerIndex+1)
	for name, test := range map[string]struct {
		local    Local
		peers    peers
		expected string
	}{
		"the log reaches back":       {Local{State: newState(localIndex), ReplayIndex: peerIndex}, peers{outdated, down}, finishStep},
		"the log starts later":       {Local{State: newState(localIndex), ReplayIndex: peerIndex + 1}, peers{outdated, down}, noStep},
		"the copy's digest differs":  {Local{State: newState(localIndex)}, peers{differing, down}, noStep},
		"a second copy matches":      {Local{State: newState(localIndex)}, peers{differing, outdated}, finishStep},
		"the local store is damaged": {Local{}, peers{outdated, down}, restartStep},
		"the disk cannot hold both":  {Local{State: newState(localIndex), HasSuperseded: true}, peers{outdated, down}, noStep},
		"a partial repair has newer data": {
			Local{State: newerState}, peers{outdated, down}, restartStep,
		},
		"the source of the newer data returns": {
			Local{State: newerState}, peers{outdated, {downtime: 3 * time.Second}}, noStep,
		},
	} {
		test.local.RequiredIndex = peerIndex + 1
		if step, _ := runRepair(t, test.local, test.peers); step != test.expected {
			t.Errorf("%s: the repair took %q; expected %q", name, step, test.expected)
		}
	}
}
