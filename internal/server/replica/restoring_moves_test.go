package replica

import (
	"context"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestRestoredGroupAdvancesNoMoveBeforeItsFence(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(1))
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	r.peers.restoreCount = 1
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for command, isRefused := range map[*clusterpb.Command]bool{
		{Kind: &clusterpb.Command_CommitMove{CommitMove: &clusterpb.CommitMove{}}}:             true,
		{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{}}}:                   true,
		{Kind: &clusterpb.Command_RevokeIncoming{RevokeIncoming: &clusterpb.RevokeIncoming{}}}: false,
	} {
		_, err := r.Propose(canceled, command)
		if err == nil || strings.Contains(err.Error(), "has not fenced") != isRefused {
			t.Errorf("Propose of {%v} returned %v", command, err)
		}
	}
}
