package movetest

import (
	"strings"
	"testing"
)

// fakeMembers loses every record with an erased member, if votesWhenEmpty is set.
type fakeMembers struct {
	cluster        *fakeCluster
	votesWhenEmpty bool
}

func (fakeMembers) KillMember(int) error  { return nil }
func (fakeMembers) StartMember(int) error { return nil }

func (m fakeMembers) EraseMember(int) error {
	if m.votesWhenEmpty {
		clear(m.cluster.partitions)
	}
	return nil
}

func TestMemberThatVotesWithAnEmptyDiskFails(t *testing.T) {
	for _, votesWhenEmpty := range []bool{false, true} {
		cluster := &fakeCluster{partitions: map[string]records{}}
		err := captureFailure(func() { checkEmptyDisk(t.Context(), cluster, fakeMembers{cluster, votesWhenEmpty}) })
		if (err != nil) != votesWhenEmpty || err != nil && !strings.Contains(err.Error(), "empty disk") {
			t.Errorf("with votesWhenEmpty %t, the check returned %v", votesWhenEmpty, err)
		}
	}
}
