package member_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	testPartition = "users"
	testTimeout   = time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, condition string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected within %v: %s", testTimeout, condition)
		}
	}
}

// testGroup is a log that applies each command to all of its members at once.
type testGroup struct {
	address  *clusterpb.GroupAddress
	nodes    []*testNode
	leaderID atomic.Uint64

	mutex     sync.Mutex
	lastIndex uint64
}

// testNode is the move.Group and the move.Storage of one member.
type testNode struct {
	partition.Directory
	group  *testGroup
	id     uint64
	member *member.Member
	// isFailing fails the opening of stores.
	isFailing atomic.Bool
}

func (n *testNode) GetLeadership() move.Leadership {
	leaderID := n.group.leaderID.Load()
	return move.Leadership{NodeID: leaderID, Term: leaderID, IsLeader: leaderID == n.id}
}

func (n *testNode) Propose(_ context.Context, command *clusterpb.Command) (move.Result, error) {
	var result move.Result
	done := make(chan error, 1)
	n.group.mutex.Lock()
	n.group.lastIndex++
	for _, node := range n.group.nodes {
		entry := move.Entry{Index: n.group.lastIndex, Command: command}
		if node == n {
			entry.Done = func(applied move.Result, err error) { result = applied; done <- err }
		}
		node.member.Apply(entry)
	}
	n.group.mutex.Unlock()
	err := <-done
	return result, err
}

func (n *testNode) TransferLeader(_ context.Context, nodeID uint64) error {
	n.group.leaderID.Store(nodeID)
	for _, node := range n.group.nodes {
		node.member.NotifyChange()
	}
	return nil
}

func (n *testNode) OpenStore(id uint64) (move.Store, error) {
	if n.isFailing.Load() {
		return nil, errors.New("the disk has failed")
	}
	return n.Directory.OpenStore(id)
}

func (n *testNode) GetGroupAddress() *clusterpb.GroupAddress     { return n.group.address }
func (*testNode) ConfirmLeader(context.Context) error            { return nil }
func (*testNode) ReadCommand(uint64) (*clusterpb.Command, error) { return nil, errors.ErrUnsupported }
func (*testNode) IsCatalogCurrent() bool                         { return true }
func (*testNode) CheckSpaceForStaging(clusterpb.Priority) error  { return nil }
func (*testNode) FillDiskReport(report *clusterpb.StoreReport)   { report.AvailableDiskBytes = 1 << 40 }

// startGroup starts three members, of which the first leads.
func startGroup(t *testing.T, id uint64) *testGroup {
	group, logger := &testGroup{}, slog.New(slog.DiscardHandler)
	var members []*clusterpb.Member
	var listeners []net.Listener
	for nodeID := 10 * id; len(members) < 3; nodeID++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: logger})
		t.Cleanup(engine.Close)
		node := &testNode{Directory: partition.Directory{Engine: engine, Path: t.TempDir()}, group: group, id: nodeID}
		node.member, err = member.Open(member.Config{
			ClusterID: "test", Address: clusterpb.NewPeerAddress(id, nodeID, listener.Addr().String()),
			Group: node, Storage: node, StagingDirectory: t.TempDir(), Logger: logger,
			Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
			},
		})
		requireNoError(t, err)
		t.Cleanup(node.member.Close)
		group.nodes, listeners = append(group.nodes, node), append(listeners, listener)
		members = append(members, &clusterpb.Member{NodeId: nodeID, Address: listener.Addr().String(), Voter: true})
	}
	group.address = clusterpb.NewGroupAddress(id, members)
	group.leaderID.Store(members[0].NodeId)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for position, node := range group.nodes {
		node.member.Restore(catalog.New(members), 0)
		running.Go(func() {
			if err := node.member.Run(t.Context(), listeners[position]); err != nil {
				t.Error(err)
			}
		})
	}
	return group
}

func (g *testGroup) createPartition(t *testing.T) {
	t.Helper()
	_, err := g.nodes[0].Propose(t.Context(), &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Id: 1, Partition: testPartition},
	}})
	requireNoError(t, err)
}

func (g *testGroup) readSummary(ctx context.Context) (summary *clusterpb.Summary, err error) {
	_, err = g.nodes[0].member.Read(ctx, testPartition, math.MaxUint64, func(store move.Store) error {
		summary = store.GetState().Summary
		return nil
	})
	return summary, err
}

func TestPartitionMovesBetweenGroups(t *testing.T) {
	source, destination := startGroup(t, 1), startGroup(t, 2)
	source.createPartition(t)
	write := &clusterpb.Write{Partition: testPartition}
	for number := range 1000 {
		write.Mutations = append(write.Mutations,
			&messagepb.Mutation{Key: fmt.Append(nil, "key", number), Value: make([]byte, number)})
	}
	_, err := source.nodes[0].Propose(t.Context(), &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}})
	requireNoError(t, err)
	expected, err := source.readSummary(t.Context())
	requireNoError(t, err)

	spec := &clusterpb.MoveSpec{Id: 2, Partition: testPartition, Destination: destination.address}
	_, err = source.nodes[0].Propose(t.Context(), &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: spec}})
	requireNoError(t, err)
	var actual *clusterpb.Summary
	waitUntil(t, "the destination serves", func() bool {
		actual, err = destination.readSummary(t.Context())
		return err == nil
	})
	if !actual.HasSameContent(expected) || actual.KeyCount != 1000 {
		t.Errorf("the destination has {%v}; expected {%v}", actual, expected)
	}
	if _, err := source.readSummary(t.Context()); messagepb.GetRefusal(err).GetRoute().GetGroup() != 2 {
		t.Errorf("a read at the source returned %v; expected a redirect to group 2", err)
	}
}

func TestRefusalsReachTheCaller(t *testing.T) {
	group := startGroup(t, 1)
	address := group.address.ListAddresses()[0]
	for expected, called := range map[messagepb.Refusal_Reason]clusterpb.PeerAddress{
		messagepb.Refusal_REASON_INVALID:    address,
		messagepb.Refusal_REASON_WRONG_NODE: clusterpb.NewPeerAddress(1, 99, address.GetHostPort()),
	} {
		_, err := transfer.CallOnce[*clusterpb.ProposeResponse](t.Context(), group.nodes[1].member.CallPeer,
			called, &clusterpb.Command{}, testTimeout)
		if actual := messagepb.GetRefusal(err).GetReason(); actual != expected {
			t.Errorf("the call to %v returned %v with %s; expected %s", called, err, actual, expected)
		}
	}
}

func TestLogIsTruncatableOnlyOnceAMajorityHoldsEachStore(t *testing.T) {
	group := startGroup(t, 1)
	group.nodes[1].isFailing.Store(true)
	group.nodes[2].isFailing.Store(true)
	group.createPartition(t)
	leader := group.nodes[0].member
	snapshot, err := leader.CaptureSnapshot()
	requireNoError(t, err)
	waitFor := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return leader.WaitUntilTruncatable(ctx, snapshot)
	}
	if err := waitFor(2 * time.Second); err == nil || !strings.Contains(err.Error(), "majority") {
		t.Fatalf("the wait returned %v while one of three members had the store; expected a timeout", err)
	}
	group.nodes[1].isFailing.Store(false)
	requireNoError(t, waitFor(testTimeout))
	if durableIndex := group.nodes[1].member.GetCopy(1).GetStore().GetDurableIndex(); durableIndex < snapshot.Index {
		t.Errorf("the follower's store is durable through index %d; expected %d", durableIndex, snapshot.Index)
	}
}

func TestLeaderWithALaggingPartitionHandsOverToAMemberThatHoldsIt(t *testing.T) {
	group := startGroup(t, 1)
	group.nodes[0].isFailing.Store(true)
	group.nodes[1].isFailing.Store(true)
	group.createPartition(t)
	waitUntil(t, "the third member leads", func() bool { return group.nodes[2].GetLeadership().IsLeader })
}
