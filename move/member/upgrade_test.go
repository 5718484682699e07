package member_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestFinalizedGroupStillTalksToAnUpgradedOne(t *testing.T) {
	finalized, other := startGroup(t, 1), startGroup(t, 2)
	leader := finalized.nodes[0].member
	waitUntil(t, "the finalization succeeds", func() bool { return leader.FinalizeUpgrade(t.Context()) == nil })
	requireNoError(t, leader.FinalizeUpgrade(t.Context()))
	if versions := fmt.Sprint(finalized.nodes[2].member.GetClusterVersion(), other.nodes[0].member.GetClusterVersion()); versions != "6 4" {
		t.Fatalf("the groups have the cluster versions %s; expected 6 and 4", versions)
	}
	for caller, group := range map[*testNode]*testGroup{finalized.nodes[0]: other, other.nodes[0]: finalized} {
		_, err := transfer.CallOnce[*clusterpb.ReplicaStatus](t.Context(), caller.member.CallPeer,
			group.address.ListAddresses()[0], &clusterpb.ReplicaStatus{}, time.Minute)
		requireNoError(t, err)
	}
}

func TestGatedCommandWaitsForTheFinalization(t *testing.T) {
	group := startGroup(t, 1)
	leader := group.nodes[0]
	command := &clusterpb.Command{Kind: &clusterpb.Command_DiscardQuarantined{DiscardQuarantined: &clusterpb.DiscardQuarantined{}}}
	if _, err := leader.member.Propose(t.Context(), command); messagepb.GetRefusal(err).GetReason() != messagepb.Refusal_REASON_INVALID {
		t.Fatalf("the host's proposal gave %v; expected a final refusal", err)
	}
	// A member with an earlier release would apply a command that has reached the log.
	if _, err := leader.Propose(t.Context(), command); err == nil || messagepb.GetRefusal(err) != nil {
		t.Fatalf("a logged command gave %v; expected an error that is no refusal", err)
	}
	// A follower can become the leader at any time.
	if err := group.nodes[1].member.CheckProposal(t.Context(), command); err == nil {
		t.Fatal("a follower has permitted the command")
	}
	if _, err := leader.member.GetPeerService().Propose(t.Context(), command); !messagepb.GetRefusal(err).IsRetryable() {
		t.Fatalf("a peer's proposal gave %v; expected a retryable refusal", err)
	}
	waitUntil(t, "the finalization succeeds", func() bool { return leader.member.FinalizeUpgrade(t.Context()) == nil })
	_, err := leader.member.GetPeerService().Propose(t.Context(), command)
	requireNoError(t, err)
}

func TestMemberThatDoesNotAnswerBlocksTheFinalization(t *testing.T) {
	leader := startGroup(t, 1).nodes[0]
	_, err := leader.Propose(t.Context(), &clusterpb.Command{Kind: &clusterpb.Command_ExpectMember{
		ExpectMember: &clusterpb.ExpectMember{Node: &messagepb.NodeAddress{Id: 13, Address: "absent:1"}},
	}})
	requireNoError(t, err)
	waitUntil(t, "only node 13 blocks the finalization", func() bool {
		return fmt.Sprint(leader.member.FinalizeUpgrade(t.Context())) == "cannot activate cluster version 6: node 13 does not answer"
	})
}

func TestCommandOfLaterReleaseStopsTheMember(t *testing.T) {
	member := startGroup(t, 1).nodes[0].member
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "log index 1: the command sets cluster version 7") {
			t.Errorf("Apply ended with %s; expected a panic that names the index and the version", message)
		}
	}()
	member.Apply(move.Entry{Index: 1, Command: clusterpb.NewSetClusterVersion(7)})
}
