package scenario

import (
	"context"
	"crypto/rand"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// counter is a key that one goroutine increments by compare-and-swap.
type counter struct {
	key       []byte
	service   bulkmoverpb.KVClient
	options   []grpc.CallOption
	swapCount atomic.Int64
}

// increment reads the counter and tries once to add 1.
func (k *counter) increment(ctx context.Context, partition string) error {
	current, err := k.service.Get(ctx, &bulkmoverpb.GetRequest{Partition: partition, Key: k.key})
	if err != nil {
		return err
	}
	value, _ := strconv.Atoi(string(current.Value)) // An absent counter is 0.
	response, err := k.service.CompareAndSwap(ctx, &bulkmoverpb.CompareAndSwapRequest{
		Partition: partition, Key: k.key, ExpectedValue: current.Value, ExpectedAbsent: !current.Found,
		Value: []byte(strconv.Itoa(value + 1)),
	}, k.options...)
	if response.GetSwapped() {
		k.swapCount.Add(1)
	}
	return err
}

// newLossyCounter returns a counter that loses the response to every fifth swap. If changesNonce, no two attempts have
// the same ID, so the partition cannot deduplicate them.
func (c *testCluster) newLossyCounter(key string, changesNonce bool) *counter {
	var swapCount atomic.Int64
	intercept := func(
		ctx context.Context, method string, request, response any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		swap, isSwap := request.(*bulkmoverpb.CompareAndSwapRequest)
		if isSwap && changesNonce {
			_, _ = rand.Read(swap.WriteId.Nonce) // It never fails.
		}
		err := invoke(ctx, method, request, response, connection, options...)
		if isSwap && err == nil && swapCount.Add(1)%5 == 0 {
			return status.Error(codes.Unavailable, "the test dropped the response")
		}
		return err
	}
	lossy := c.newClient(client.WithDialOptions(grpc.WithUnaryInterceptor(intercept)))
	// A call option keeps the call off the stream, which has no interceptor.
	return &counter{
		key:     []byte(key),
		service: bulkmoverpb.NewKVClient(lossy),
		options: []grpc.CallOption{grpc.EmptyCallOption{}},
	}
}

func (c *testCluster) restartLeader(group uint64) {
	leader := c.getLeader(group)
	c.applyToNodes(c.KillNode, leader)
	c.applyToNodes(c.StartNode, leader)
	c.waitUntilCurrent(group)
}

// moveOutAndBack moves a partition and reverses that move. It calls step before, between and after them.
func (c *testCluster) moveOutAndBack(partition string, step func(owner uint64)) {
	step(sourceGroup)
	id := c.startMove(partition, destinationGroup, &bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
	c.waitForCompletion(id)
	step(destinationGroup)
	reverse, err := c.admin.StartMove(c.newContext(), &bulkmoverpb.StartMoveRequest{ReversesMoveId: id})
	c.requireNoError(err)
	c.waitForCompletion(reverse.Id)
	step(sourceGroup)
}

func TestCountersEqualReportedSwapsThroughLeaderKillsAndMoves(t *testing.T) {
	const partition = "counters"
	c := startCluster(t)
	c.createPartition(partition, sourceGroup)
	undeduplicated := c.newLossyCounter("undeduplicated", true)
	counters := []*counter{undeduplicated, c.newLossyCounter("lossy", false)}
	for index := range 16 {
		counters = append(
			counters,
			&counter{key: []byte(strconv.Itoa(index)), service: bulkmoverpb.NewKVClient(c.client)},
		)
	}
	var isStopped atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isStopped.Store(true)
	for _, incremented := range counters {
		running.Go(func() {
			for !isStopped.Load() {
				ctx, cancel := context.WithTimeout(t.Context(), *stepTimeout)
				err := incremented.increment(ctx, partition)
				if cancel(); err != nil {
					t.Errorf("increment counter %s: %v", incremented.key, err)
					return
				}
			}
		})
	}
	c.moveOutAndBack(partition, func(owner uint64) {
		for range 2 {
			initialCount := undeduplicated.swapCount.Load()
			c.waitUntil(func() error {
				return checkCondition(undeduplicated.swapCount.Load() > initialCount+10, "too few swaps")
			})
			c.restartLeader(owner)
		}
	})
	isStopped.Store(true)
	running.Wait()
	for _, checked := range counters {
		value, _, err := c.client.Get(c.newContext(), partition, checked.key)
		c.requireNoError(err)
		swapCount := checked.swapCount.Load()
		if (string(value) == strconv.FormatInt(swapCount, 10)) == (checked == undeduplicated) {
			t.Errorf("counter %s is %s after %d reported swaps", checked.key, value, swapCount)
		}
	}
	c.checkReplicas(partition, sourceGroup)
}

// The repeated Put comes from a plain gRPC client with its own ID, and a node of the control group forwards it.
func TestRepeatedPutNeverOverwritesALaterValue(t *testing.T) {
	c := startCluster(t, "--log-retention", "256MiB")
	records := c.newRecordSet("repeated", sourceGroup)
	service := bulkmoverpb.NewKVClient(c.getConnection(listInitialMembers(controlGroup)[0]))
	request := &bulkmoverpb.PutRequest{
		Partition: records.partition, Key: []byte("key"), Value: []byte("old"),
		WriteId: &bulkmoverpb.WriteID{Nonce: []byte("short"), IsFirstAttempt: true},
	}
	if _, err := service.Put(c.newContext(), request); status.Code(err) != codes.InvalidArgument {
		t.Fatalf("a Put with a short nonce returned %v", err)
	}
	request.WriteId.Nonce = []byte("0123456789abcdef")
	_, err := service.Put(c.newContext(), request)
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_STALE_WRITE_ID {
		t.Fatalf("a first attempt without a position returned %v", err)
	}
	request.WriteId.Position = bulkmoverpb.GetRefusal(err).WritePosition
	first, err := service.Put(c.newContext(), request)
	c.requireNoError(err)
	request.WriteId.IsFirstAttempt = false
	records.putRecord("key", "new")

	c.moveOutAndBack(records.partition, func(owner uint64) {
		// The replica that answers has received its results by a repair.
		repaired := c.getFollower(owner)
		c.applyToNodes(c.destroyNode, repaired)
		c.applyToNodes(c.StartNode, repaired)
		c.waitUntilCurrent(owner)
		c.runCommand("leader transfer %d --to %d", owner, repaired)
		if repeated, err := service.Put(c.newContext(), request); err != nil || repeated.Version != first.Version {
			t.Fatalf("the repeated Put returned {%v} with error %v, expected version %d", repeated, err, first.Version)
		}
		records.checkScan()
	})

	var writers errgroup.Group
	const writerCount = 1024
	for range writerCount {
		writers.Go(func() (err error) {
			for count := 0; count < 2*storemachine.GenerationSize/writerCount && err == nil; count++ {
				err = c.client.Delete(t.Context(), records.partition, []byte("absent"))
			}
			return err
		})
	}
	c.requireNoError(writers.Wait())
	requireEvicted := func() {
		if _, err := service.Put(
			c.newContext(),
			request,
		); status.Code(err) != codes.OutOfRange ||
			bulkmoverpb.GetRefusal(err) != nil {
			t.Fatalf("the Put after its eviction returned %v, expected OUT_OF_RANGE without a refusal", err)
		}
		records.checkScan()
	}
	requireEvicted()
	c.runMove(records.partition, destinationGroup)
	requireEvicted()
	c.checkReplicas(records.partition, destinationGroup)
}

func TestReplicaWithDamagedWriteResultsFetchesThem(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	service := bulkmoverpb.NewKVClient(c.client)
	read := &bulkmoverpb.GetWritePositionRequest{Partition: records.partition}
	position, err := service.GetWritePosition(c.newContext(), read)
	c.requireNoError(err)
	id := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
	request := &bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), WriteId: id}
	first, err := service.Put(c.newContext(), request)
	c.requireNoError(err)
	records.putRecord("key", "new")
	records.moveAndReleaseSource()

	damaged := c.getFollower(destinationGroup)
	bytesBeforeDamage := c.getRepairBytes()
	c.damagePattern(damaged, id.Nonce)
	c.waitForRestore(damaged)
	c.waitUntilCurrent(destinationGroup)
	c.requirePartialRepairs(bytesBeforeDamage)
	c.runCommand("leader transfer %d --to %d", destinationGroup, damaged)
	if repeated, err := service.Put(c.newContext(), request); err != nil || repeated.Version != first.Version {
		t.Fatalf("the repeated Put returned {%v} with error %v, expected version %d", repeated, err, first.Version)
	}
	c.checkReplicas(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
}
