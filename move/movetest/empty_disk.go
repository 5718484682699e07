package movetest

import (
	"context"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// wrongElectionTimeout is how long a member with an empty disk has to elect one that lacks a write.
const wrongElectionTimeout = 10 * time.Second

// Members controls the processes of group 1, by an index from 0 to 2.
type Members interface {
	KillMember(index int) error
	// StartMember starts a killed member, and does not wait for it. That member may refuse to run.
	StartMember(index int) error
	// EraseMember deletes all that a killed member has stored.
	EraseMember(index int) error
}

// TestEmptyDisk erases one of the two members that hold a write, and runs it with the member that lacks the write. The
// group may be unavailable then, but must serve the write once the third member is back.
func TestEmptyDisk(t *testing.T, cluster Cluster, members Members) {
	if err := captureFailure(func() { checkEmptyDisk(t.Context(), cluster, members) }); err != nil {
		t.Fatal(err)
	}
}

func checkEmptyDisk(ctx context.Context, cluster Cluster, members Members) {
	const partition, lagging, erased, intact = "kept", 0, 1, 2
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	key := []byte("key")
	requireSuccess(cluster.CreatePartition(ctx, partition, 1), "CreatePartition")
	requireSuccess(members.KillMember(lagging), "KillMember")
	requireSuccess(cluster.Write(ctx, partition, []*messagepb.Mutation{{Key: key, Value: key}}), "Write")
	requireSuccess(members.KillMember(erased), "KillMember")
	requireSuccess(members.KillMember(intact), "KillMember")
	requireSuccess(members.EraseMember(erased), "EraseMember")
	requireSuccess(members.StartMember(erased), "StartMember")
	requireSuccess(members.StartMember(lagging), "StartMember")

	brief, cancelBrief := context.WithTimeout(ctx, wrongElectionTimeout)
	defer cancelBrief()
	if _, isFound, err := cluster.Get(brief, partition, key); err == nil && !isFound {
		failf("a member with an empty disk has elected one that lacks an acknowledged write")
	}
	requireSuccess(members.StartMember(intact), "StartMember")
	_, isFound, err := cluster.Get(ctx, partition, key)
	if requireSuccess(err, "Get"); !isFound {
		failf("an acknowledged write is lost, although one of its two members has kept its disk")
	}
}
