package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// See journal/bugs/disk-space.md#large-append-ends-full-follower.
func TestFollowerAcceptsNoMoreAppendsThanItsFreeSpace(t *testing.T) {
	t.Parallel()
	data, err := encodeEntry(&clusterpb.Command{Kind: &clusterpb.Command_Write{
		Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Value: make([]byte, 33<<20)}}},
	}})
	requireNoError(t, err)
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: data}}}
	r, fs := newTestReplica(t, newVoters(3))
	for freeBytes, expectedCount := range map[uint64]int{32<<20 + 1: 0, 50 << 20: 1, 80 << 20: 2, 1 << 30: 4} {
		fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: freeBytes})
		requireNoError(t, r.measureDisk())
		acceptedCount := 0
		for acceptedCount < 4 && !r.lacksSpaceToAppend(message) {
			acceptedCount++
		}
		if acceptedCount != expectedCount {
			t.Errorf("with %d bytes free, %d appends were accepted; expected %d", freeBytes, acceptedCount, expectedCount)
		}
	}
}
