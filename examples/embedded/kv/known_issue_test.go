package kv

import (
	"testing"

	"github.com/hashicorp/raft"
)

// Each test is expected to show its bug, and fails once that is fixed.
// See journal/bug-example-earlier-groups-share-identity.md.

// Two groups of an earlier release ran at once in separate networks, with the same addresses.
func TestKnownIssueUpgradedLogJoinsAConcurrentGroupAtTheSameAddresses(t *testing.T) {
	addresses := []raft.ServerAddress{"a", "b", "c"}
	own := identityState{GroupIdentity: 1, IsProposal: true, TermSpans: termSpans{2: {10, 30}}, GroupAddresses: addresses}
	var foreign peerState
	foreign.GroupIdentity, foreign.TermSpans, foreign.GroupAddresses = 2, termSpans{2: {20, 40}}, addresses
	if next := own.advance([]peerState{foreign, foreign}, 2); next.IsProposal || next.GroupIdentity != foreign.GroupIdentity {
		t.Fatalf("the known issue no longer shows: the state is %+v", next)
	}
	t.Log("expected failure: the log has adopted the identity of another group")
}

func TestKnownIssueUpgradedLogIsNotCheckedAgainstPeersOfAnEarlierRelease(t *testing.T) {
	own := identityState{GroupIdentity: 1, IsProposal: true, TermSpans: termSpans{2: {10, 30}}}
	if next := own.advance([]peerState{{}, {}}, 2); next.IsProposal {
		t.Fatalf("the known issue no longer shows: the state is %+v", next)
	}
	t.Log("expected failure: the log starts Raft beside peers whose group is unknown")
}
