package control

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

const (
	stateQueued    = bulkmoverpb.MoveState_MOVE_STATE_QUEUED
	stateCopying   = bulkmoverpb.MoveState_MOVE_STATE_COPYING
	statePaused    = bulkmoverpb.MoveState_MOVE_STATE_PAUSED
	stateCompleted = bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
	stateAborted   = bulkmoverpb.MoveState_MOVE_STATE_ABORTED

	reasonInvalid  = bulkmoverpb.Refusal_REASON_INVALID
	reasonNotFound = bulkmoverpb.Refusal_REASON_NOT_FOUND

	waitTimeout = time.Minute
)

// testCluster is two control nodes over one memoryLog, with fake groups.
type testCluster struct {
	t        testing.TB
	log      *memoryLog
	services [2]*Service
	// groups is indexed by group ID.
	groups []*fakeGroup
}

// startCluster starts and registers groupCount data groups.
func startCluster(t testing.TB, groupCount uint64, config Config) *testCluster {
	c := &testCluster{t: t, log: &memoryLog{term: 1, records: map[string][]byte{}}}
	for id := range groupCount + 1 {
		c.groups = append(c.groups, startFakeGroup(t, id, c.log))
	}
	c.startServices(config)
	for _, group := range c.groups[1:] {
		mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: group.id, Nodes: group.nodes})
	}
	return c
}

// startServices starts the control nodes, which are those of groups[0].
func (c *testCluster) startServices(config Config) {
	t := c.t
	c.log.members = &clusterpb.GroupAddress{Nodes: c.groups[0].nodes}
	config.ClusterID, config.Pool = t.Name(), transport.NewPool(transport.Config{ClusterID: t.Name()})
	t.Cleanup(config.Pool.Close)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	var runs sync.WaitGroup
	t.Cleanup(runs.Wait)
	for index := range c.services {
		config.Store = memoryStore{c.log, uint64(index)}
		c.services[index] = New(config)
		runs.Go(func() { c.services[index].Run(t.Context()) })
	}
}

func (c *testCluster) getLeader() (leader *Service) {
	c.log.runLocked(func() { leader = c.services[c.log.term%2] })
	return leader
}

type serviceMethod[Request, Response any] func(*Service, context.Context, Request) (Response, error)

// callLeader calls method on the leader, and repeats it after a retryable refusal as a client does.
func callLeader[Request, Response any](
	c *testCluster, method serviceMethod[Request, Response], request Request,
) (response Response, err error) {
	c.t.Helper()
	waitUntil(c.t, "a call is not refused as retryable", func() bool {
		response, err = method(c.getLeader(), c.t.Context(), request)
		return !bulkmoverpb.GetRefusal(err).IsRetryable()
	})
	return response, err
}

// mustCall is callLeader for an idempotent request, which it also repeats after an unknown outcome.
func mustCall[Request, Response any](
	c *testCluster, method serviceMethod[Request, Response], request Request,
) (response Response) {
	c.t.Helper()
	var err error
	waitUntil(c.t, "a call has a known outcome", func() bool {
		response, err = callLeader(c, method, request)
		return err == nil || isRejected(err)
	})
	requireNoError(c.t, err)
	return response
}

// requireRefusal requires a refusal with expectedReason whose message contains expectedText.
func requireRefusal[Request, Response any](
	c *testCluster, method serviceMethod[Request, Response], request Request,
	expectedReason bulkmoverpb.Refusal_Reason, expectedText string,
) {
	c.t.Helper()
	_, err := callLeader(c, method, request)
	if getReason(err) != expectedReason || !strings.Contains(getMessage(err), expectedText) {
		c.t.Fatalf("request %v returned %v (%v); expected %v with %q",
			request, err, getReason(err), expectedReason, expectedText)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v; expected %v", name, actual, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func newShortContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// waitForSession returns the leader once it has loaded its records.
func (c *testCluster) waitForSession() *Service {
	mustCall(c, (*Service).ListMoves, &bulkmoverpb.ListMovesRequest{MaxEndedCount: 1})
	return c.getLeader()
}

func (c *testCluster) createPartition(name string, groupID uint64) {
	c.t.Helper()
	mustCall(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: name, Group: groupID})
}

func (c *testCluster) startMove(name string, groupID uint64, options *bulkmoverpb.MoveOptions) *bulkmoverpb.Move {
	c.t.Helper()
	return mustCall(c, (*Service).StartMove,
		&bulkmoverpb.StartMoveRequest{Partition: name, DestinationGroup: groupID, Options: options})
}

func (c *testCluster) getMove(id uint64) *bulkmoverpb.Move {
	c.t.Helper()
	return mustCall(c, (*Service).GetMove, &bulkmoverpb.MoveRequest{Id: id})
}

func (c *testCluster) waitForState(id uint64, state bulkmoverpb.MoveState) *bulkmoverpb.Move {
	c.t.Helper()
	waitUntil(c.t, "the move is in "+state.String(), func() bool { return c.getMove(id).Progress.State == state })
	return c.getMove(id)
}

func (c *testCluster) requireRoute(name string, expectedGroupID, expectedEpoch uint64) {
	c.t.Helper()
	route := mustCall(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: name})
	requireEqual(c.t, "the route's group and epoch", [2]uint64{route.Group, route.Epoch},
		[2]uint64{expectedGroupID, expectedEpoch})
}

func (c *testCluster) applyCommand(groupID uint64, command *clusterpb.Command) *clusterpb.ProposeResponse {
	c.t.Helper()
	response, err := c.groups[groupID].applyCommand(command)
	requireNoError(c.t, err)
	return response
}

func (c *testCluster) waitForSource(move *bulkmoverpb.Move) *clusterpb.OutgoingMove {
	c.t.Helper()
	source := c.groups[move.SourceGroup]
	waitUntil(c.t, "the source has the move", func() bool { return source.getMove(move.Id) != nil })
	return source.getMove(move.Id)
}

// beginMove applies the mover's first command at the destination.
func (c *testCluster) beginMove(move *bulkmoverpb.Move) {
	c.t.Helper()
	outgoing, id, name := c.waitForSource(move), move.Id, move.Partition
	// Without its bounds, a moved range would overlap the others, and the next poll would quarantine one.
	var descriptor *clusterpb.RangeDescriptor
	source := c.groups[move.SourceGroup]
	source.runLocked(func() {
		descriptor = proto.CloneOf(source.catalog.GetStore(source.catalog.GetPartition(name).GetStoreId()).GetRange())
	})
	c.applyCommand(move.DestinationGroup,
		&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{
			MoveId: id, Partition: name, Epoch: outgoing.Epoch, ReversesMoveId: outgoing.Spec.ReversesMoveId, Range: descriptor,
		}}})
}

// prepareMove applies the mover's commands through the last change batch, and returns the cutover attempt.
func (c *testCluster) prepareMove(move *bulkmoverpb.Move) uint64 {
	c.t.Helper()
	id, name := move.Id, move.Partition
	c.beginMove(move)
	attempt := c.applyCommand(move.SourceGroup,
		&clusterpb.Command{Kind: &clusterpb.Command_Freeze{Freeze: &clusterpb.Freeze{MoveId: id}}}).Index
	c.applyCommand(move.DestinationGroup, &clusterpb.Command{Kind: &clusterpb.Command_Ingest{
		Ingest: &clusterpb.Ingest{MoveId: id, Partition: name, PrepareAttempt: attempt},
	}})
	return attempt
}

// commitMove applies the mover's commands through the activation, but not MarkDelivered.
func (c *testCluster) commitMove(move *bulkmoverpb.Move) {
	c.t.Helper()
	id, name, attempt := move.Id, move.Partition, c.prepareMove(move)
	c.applyCommand(move.SourceGroup, &clusterpb.Command{Kind: &clusterpb.Command_CommitMove{
		CommitMove: &clusterpb.CommitMove{MoveId: id, Attempt: attempt, Summary: newFakeSummary()},
	}})
	c.applyCommand(move.DestinationGroup, &clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: id, Partition: name, Summary: newFakeSummary()},
	}})
}

func (c *testCluster) markDelivered(move *bulkmoverpb.Move) {
	c.t.Helper()
	c.applyCommand(move.SourceGroup, &clusterpb.Command{
		Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: &clusterpb.MarkDelivered{MoveId: move.Id}},
	})
}

func (c *testCluster) completeMove(move *bulkmoverpb.Move) *bulkmoverpb.Move {
	c.t.Helper()
	c.commitMove(move)
	c.markDelivered(move)
	return c.waitForState(move.Id, stateCompleted)
}

func (c *testCluster) releaseSource(move *bulkmoverpb.Move) {
	c.t.Helper()
	c.applyCommand(move.SourceGroup, &clusterpb.Command{
		Kind: &clusterpb.Command_ReleaseSource{ReleaseSource: &clusterpb.ReleaseSource{MoveId: move.Id}},
	})
}
