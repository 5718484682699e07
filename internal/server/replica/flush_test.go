package replica

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// commitAsFollower appends and applies command as the next entry.
func (s *steppedLoop) commitAsFollower(command *clusterpb.Command) {
	data, err := encodeEntry(command)
	requireNoError(s.t, err)
	setEntryHeader(data, entryHeader{term: 2})
	entry := &raftpb.Entry{Index: new(s.appliedIndex + 1), Term: new(uint64(2)), Data: data}
	s.receiveFrom(2, raftpb.MsgApp, &raftpb.Message{
		Index: new(s.appliedIndex), LogTerm: new(s.appliedTerm), Commit: entry.Index, Entries: []*raftpb.Entry{entry},
	})
	s.runUntilIdle()
}

func TestLogOfReplicaThatCannotFlushIsBounded(t *testing.T) {
	for name, createTable := range map[string]func(context.Context) error{
		"the flush fails": func(context.Context) error { return syscall.ENOSPC },
		"the flush hangs": func(ctx context.Context) error { <-ctx.Done(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			const retentionBytes = 64 << 10
			r, fs := newTestReplica(t, newVoters(3))
			engine := partition.NewEngine(partition.EngineConfig{Logger: r.logger,
				FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
						return createTable(t.Context())
					}
					return nil
				}))})
			t.Cleanup(engine.Close)
			r.config.Engine, r.config.LogRetentionBytes = engine, retentionBytes
			replaceMoves(t, r)
			s, truncator := newSteppedLoop(t, r), &truncator{replica: r}
			step := func() {
				var result error
				var running sync.WaitGroup
				done := make(chan struct{})
				running.Go(func() { result = truncator.step(t.Context()); close(done) })
				t.Cleanup(running.Wait)
				select {
				case <-done:
					requireNoError(t, result)
				case <-time.After(20 * time.Second):
					t.Fatal("the truncation waits for the flush")
				}
			}

			s.commitAsFollower(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
				CreatePartition: &clusterpb.CreatePartition{Id: 1, Partition: "p"},
			}})
			write := &clusterpb.Write{Partition: "p", Mutations: []*bulkmoverpb.Mutation{
				{Key: []byte("key"), Value: make([]byte, retentionBytes)},
			}}
			for range 2 * LogCapFactor {
				s.commitAsFollower(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}})
				step()
			}
			if firstIndex, _ := r.log.FirstIndex(); firstIndex != 2 {
				t.Fatalf("the log starts at index %d, although no replica has flushed index 2", firstIndex)
			}
			for range LogCapFactor {
				s.commitAsFollower(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}})
				setPeerStatus(r, 2,
					&clusterpb.ReplicaStatus{DurableIndex: s.appliedIndex, TruncatedIndex: s.appliedIndex})
				if step(); r.log.GetSizeBytes() > LogCapFactor*retentionBytes {
					t.Fatalf("the log has %d bytes; its cap is %d", r.log.GetSizeBytes(), LogCapFactor*retentionBytes)
				}
			}
			if durableIndex := r.GetStatus().DurableIndex; durableIndex >= 2 {
				t.Errorf("the replica reports durable index %d without a flush", durableIndex)
			}
		})
	}
}

func TestNewStoreIsNoLateFlush(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = 64 << 10
	replaceMoves(t, r)
	s, truncator := newSteppedLoop(t, r), &truncator{replica: r}
	createPartition := func(id uint64, name string) {
		s.commitAsFollower(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
			CreatePartition: &clusterpb.CreatePartition{Id: id, Partition: name},
		}})
	}
	stepUntilFlushEnds := func() {
		for requireNoError(t, truncator.step(t.Context())); truncator.flushDone != nil; {
			truncator.flushStores(t.Context())
		}
	}
	createPartition(1, "first")
	s.commitAsFollower(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{
		Partition: "first", Mutations: []*bulkmoverpb.Mutation{{Key: []byte("key"), Value: make([]byte, r.config.LogRetentionBytes)}},
	}}})
	// No peer has flushed, so the replica keeps its truncation point.
	stepUntilFlushEnds()
	createPartition(2, "second")
	if durableIndex := r.GetStatus().DurableIndex; len(truncator.points) != 1 || durableIndex >= truncator.latest.index {
		t.Fatalf("the durable index %d is not below one truncation point: %v", durableIndex, truncator.points)
	}
	if stepUntilFlushEnds(); r.unflushed.Load() != nil {
		t.Error("the replica counts a flush as outstanding although none is running or has failed")
	}
}
