package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// startBusyLeader returns a function that makes 200 reads, and counts those that node 0, the leader, has served.
func startBusyLeader(t *testing.T, serveAtFollower mockHandler) (cluster *mockCluster, countLeaderReads func() int) {
	cluster = startMockCluster(t)
	cluster.source.setLeader(0, respondWith(&bulkmoverpb.GetResponse{Found: true, FollowerReadPercent: 75}))
	for _, follower := range cluster.source.nodes[1:] {
		redirect := *follower.handler.Load()
		follower.handler.Store(new(mockHandler(func(ctx context.Context, request any) (proto.Message, error) {
			if get, isGet := request.(*bulkmoverpb.GetRequest); isGet && get.AllowsFollower {
				return serveAtFollower(ctx, request)
			}
			return redirect(ctx, request)
		})))
	}
	client := newTestClient(t, cluster.control.getAddresses(), WithoutRetries())
	return cluster, func() (count int) {
		for index := range 200 {
			_, isFromLeader, err := client.Get(t.Context(), testPartition, fmt.Append(nil, index))
			if requireSuccess(t, err); isFromLeader {
				count++
			}
			time.Sleep(5 * time.Millisecond)
		}
		return count
	}
}

func TestReadsGoToFollowersOnlyWhileTheLeaderAsksForIt(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster, countLeaderReads := startBusyLeader(t, respondWith(nil))
		countLeaderReads()
		if count := countLeaderReads(); count < 15 || count > 90 {
			t.Errorf("the leader served %d of 200 reads; expected about 50", count)
		}
		cluster.source.setLeader(0, respondWith(&bulkmoverpb.GetResponse{Found: true}))
		if count := countLeaderReads(); count != 200 {
			t.Errorf("the leader served %d of 200 reads; expected all", count)
		}
	})
}

func TestReadThatAFollowerDoesNotServeGoesToTheLeader(t *testing.T) {
	for name, serve := range map[string]mockHandler{
		"redirect": refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, nil),
		"silence":  func(ctx context.Context, _ any) (proto.Message, error) { <-ctx.Done(); return nil, ctx.Err() },
	} {
		runSimulated(t, func(t *testing.T) {
			_, countLeaderReads := startBusyLeader(t, serve)
			startedAt := time.Now()
			if count, elapsed := countLeaderReads(), time.Since(startedAt); count != 200 || elapsed > 3*time.Second {
				t.Errorf("%s: the leader served %d of 200 reads in %v; expected all in 3 s", name, count, elapsed)
			}
		})
	}
}

func TestReadsLeaveAReplicaWithABacklog(t *testing.T) {
	members := []*node{{address: "leader"}, {address: "first"}, {address: "second"}}
	key := []byte("key")
	preferred := selectReplica(members, members[0], key, true)
	if preferred == members[0] || selectReplica(members, members[0], key, false) != members[0] {
		t.Fatal("without a backlog, prefersFollower must select between the leader and a follower")
	}
	preferred.reads.count.Store(maxImbalanceCount + 1)
	if selectReplica(members, members[0], key, true) == preferred {
		t.Error("the follower with the backlog is selected")
	}
}

func TestCopyForAFollowerHasEveryField(t *testing.T) {
	for _, request := range []proto.Message{
		&bulkmoverpb.GetRequest{}, &bulkmoverpb.MultiGetRequest{Keys: [][]byte{{1}}}, &bulkmoverpb.ScanRequest{Limit: 1},
	} {
		message := request.ProtoReflect()
		for index := range message.Descriptor().Fields().Len() {
			if field := message.Descriptor().Fields().Get(index); !message.Has(field) {
				message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
					protoreflect.StringKind: "a", protoreflect.BytesKind: []byte(field.Name()), protoreflect.BoolKind: true,
				}[field.Kind()]))
			}
		}
		if copied, _ := copyForFollower(request); !proto.Equal(copied, request) {
			t.Errorf("the copy is {%v}, expected {%v}", copied, request)
		}
	}
}

func TestHintOfOneLeaderDoesNotHoldForAnother(t *testing.T) {
	source, destination := &node{}, &node{}
	read := &call{client: &Client{}, entry: &partitionEntry{}, response: &bulkmoverpb.GetResponse{FollowerReadPercent: 75}}
	read.recordFollowerHint(source)
	if percent := read.getFollowerReadPercent(destination); percent != 0 {
		t.Errorf("%d%% of the reads go to the destination's followers; expected none", percent)
	}
}
