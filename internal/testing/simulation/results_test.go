package simulation

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// counter is a key that one client increments by compare-and-swap.
type counter struct {
	key int
	// swapCount counts the swaps that were reported, and unknownCount the writes whose outcome never was.
	swapCount, unknownCount uint64
	isBusy                  bool
}

// runCounter increments c until *isStopped. It does not read: each reported swap tells it the next expected value.
func (s *simulation) runCounter(model *partitionModel, c *counter, isStopped *bool) {
	if c.isBusy = !*isStopped; *isStopped {
		return
	}
	value := model.getInitialValue(c.key) + c.swapCount
	write := s.newWrite(model, []record{{c.key, value + 1}})
	write.Condition = &clusterpb.Write_Condition{Key: encodeKey(c.key), ExpectedValue: encodeValue(value)}
	s.sendAttempts(
		drawElement(s.random, model.owner.nodes...),
		model,
		write,
		1,
		func(outcome storemachine.Outcome, err error) {
			if err != nil {
				c.unknownCount++
			} else if outcome.Applied {
				c.swapCount++
			}
			s.schedule(s.drawDuration(0, 20*time.Millisecond), func() { s.runCounter(model, c, isStopped) })
		},
	)
}

// moveOutAndBackWithLeaderKills moves the first partition and reverses that move. Leaders crash throughout.
func (s *simulation) moveOutAndBackWithLeaderKills() {
	isDone := false
	var killLeader func()
	killLeader = func() {
		if leaders := s.models[0].owner.listLeaders(); len(leaders) > 0 && !isDone {
			leaders[0].crashProcess(true)
			s.schedule(time.Second, leaders[0].startProcess)
		}
		if !isDone {
			s.schedule(s.drawDuration(2*time.Second, 4*time.Second), killLeader)
		}
	}
	s.runFor(time.Second)
	killLeader()
	for range 2 {
		s.runFor(3 * time.Second)
		s.waitForCommit(s.startReverseMove(s.completeKeptMove(), &bulkmoverpb.MoveOptions{}), time.Minute)
	}
	isDone = true
}

func checkCountersThroughMoves(s *simulation) {
	model, isStopped := s.models[0], false
	s.network.lossProbability = 0.01
	counters := []*counter{{key: 1}, {key: 5}, {key: 9}, {key: 13}}
	for _, c := range counters {
		s.runCounter(model, c, &isStopped)
	}
	s.moveOutAndBackWithLeaderKills()
	isStopped = true
	s.runFor(30 * time.Second)
	for _, c := range counters {
		owned := model.owner.references[model.owner.reference.GetPartition(model.name).StoreId]
		count := owned.values[c.key] - model.getInitialValue(c.key)
		if count != c.swapCount || c.swapCount == 0 || c.unknownCount > 0 || c.isBusy {
			s.failf("the counter is %d, and its client is %+v", count, *c)
		}
	}
	s.requireEvents("reverse move committed")
}

func checkDuplicatedCountersThroughMoves(s *simulation) {
	s.network.duplicationProbability = 0.05
	// Only a lost response shows a counter's client the second application, and random losses can miss every one.
	isSeen := map[*clusterpb.Write]bool{}
	s.interceptCall = func(to *node, request proto.Message, _ func()) bool {
		write := asCommand(request).GetWrite()
		if write == nil || isSeen[write] {
			return false
		}
		if isSeen[write] = true; len(isSeen)%10 != 0 {
			return false
		}
		s.startCall(nil, to, request, 0, func(proto.Message, error) {})
		return true
	}
	checkCountersThroughMoves(s)
	s.requireEvents("write repeated")
}

// Each write arrives again at the present owner, up to 10 s late. The oracle compares every store with a model that
// applies each once.
func checkDelayedPutsThroughMoves(s *simulation) {
	load := &workload{interval: requestInterval}
	isRepeated := map[*clusterpb.Write]bool{}
	s.interceptCall = func(_ *node, request proto.Message, _ func()) bool {
		if write := asCommand(request).GetWrite(); write != nil && !isRepeated[write] {
			isRepeated[write] = true
			s.schedule(s.drawDuration(0, 10*time.Second), func() {
				if !load.isStopped {
					s.sendAttempts(
						s.models[0].owner.nodes[0],
						s.models[0],
						write,
						1,
						func(storemachine.Outcome, error) {},
					)
				}
			})
		}
		return false
	}
	s.startWorkload(s.models[0], load)
	s.moveOutAndBackWithLeaderKills()
	load.isStopped = true
	s.waitForConvergence()
	s.requireEvents("write repeated", "write repeated after its eviction", "reverse move committed")
}

func TestRepeatedWritesApplyOnce(t *testing.T) {
	for name, scenario := range map[string]func(*simulation){
		"counters": checkDuplicatedCountersThroughMoves, "puts": checkDelayedPutsThroughMoves,
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				config := newConfig(seed, 10)
				config.generationSize = map[string]uint32{"counters": 2000, "puts": 200}[name]
				if _, err := runSimulation(config, scenario); err != nil {
					t.Fatal(err)
				}
				config.forgetsResults = true
				if _, err := runSimulation(
					config,
					scenario,
				); err == nil ||
					!strings.Contains(err.Error(), "the write {") {
					t.Fatalf(
						"without deduplication, seed %d gave %v; expected a violation that names a write",
						seed,
						err,
					)
				}
			}
		})
	}
}

// The network duplicates nothing, so each repeat is a client's resend after an unknown outcome. Not every seed has one.
func TestResentWritesApplyOnce(t *testing.T) {
	const seedCount, minResendingSeedCount = 20, 5
	resendingSeedCount := 0
	for seed := range uint64(seedCount) {
		config := newConfig(seed, 10)
		config.generationSize = 2000
		s, err := runSimulation(config, checkCountersThroughMoves)
		if err != nil {
			t.Fatal(err)
		}
		if s.counts["write repeated"] == 0 {
			continue
		}
		resendingSeedCount++
		config.forgetsResults = true
		_, err = runSimulation(config, checkCountersThroughMoves)
		if err == nil || !strings.Contains(err.Error(), "the write {") {
			t.Fatalf("without deduplication, seed %d gave %v; expected a violation that names a write", seed, err)
		}
	}
	t.Logf("%d of %d seeds resent an applied write", resendingSeedCount, seedCount)
	if resendingSeedCount < minResendingSeedCount {
		t.Errorf("expected a resend in at least %d seeds", minResendingSeedCount)
	}
}

func TestMoveAbortsIfAWriteResultChangesOnTheWay(t *testing.T) {
	config := newConfig(1, 10)
	config.generationSize = 100_000
	runScenario(t, config, requestInterval, func(s *simulation) {
		s.runFor(time.Second)
		s.onAppend = func(_ *group, command *clusterpb.Command) {
			if results := s.fileResults[getFileID(command.GetIngest().GetTransfer().GetChanges().GetFile())]; len(
				results,
			) > 0 {
				results[0].Version++
				s.onAppend = nil
			}
		}
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		move.isDigestCorrupted = true
		s.waitForAbort(move, "the source has the write results")
	})
}
