// Package faulttest splits partitions and moves them between the groups of a real local cluster, under client load
// and random faults, and checks every answer.
//
// It uses only what a user has: the client, the command line, /readyz, the logs and the data
// directories. The seed fixes each worker's draws, but not how the processes interleave.
package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

const (
	dataGroupCount       = 3
	movingPartitionCount = 3

	pollInterval = 50 * time.Millisecond
	callTimeout  = 5 * time.Second
	// Progress is promised only once faults stop. A wait that lasts suspendTimeout suspends new faults,
	// and one that lasts progressTimeout is a violation.
	suspendTimeout  = 15 * time.Second
	progressTimeout = 120 * time.Second
)

// Small chunks and a short log give a partition of a few MB many chunks, and a node that is down for a
// second a repair.
var nodeArguments = []string{"--chunk-size", "64KiB", "--log-retention", "256KiB", "--cache-size", "4MiB", "--replace-after", replaceAfter}

// Config describes a run.
type Config struct {
	// Binary is the path of the bulkmover executable.
	Binary string
	// Directory must be empty or absent. Run leaves its files there.
	Directory string
	Seed      uint64
	// The run continues until MoveCount moves have completed and each kind of fault has fired.
	MoveCount int
	// RangeOperationCount, unless it is 0, selects a run of that many splits, moves and merges; see range_operations.go.
	RangeOperationCount int
	// ConcurrentFaults is the most faults at a time.
	ConcurrentFaults int
	// NodeArguments are appended to every node's command.
	NodeArguments []string
	// Events receives a line for each move and fault, as events.log does.
	Events io.Writer
}

// Report counts what a run did.
type Report struct {
	Seed    uint64  `json:"seed"`
	Seconds float64 `json:"seconds"`
	// Counts is by section (such as "faults" or "moves") and then by name.
	Counts map[string]map[string]int `json:"counts"`
}

// The sections of Report.Counts.
const (
	sectionMoves      = "moves"
	sectionAborts     = "abort reasons"
	sectionActions    = "operator actions"
	sectionFaults     = "faults"
	sectionTriggers   = "fault triggers"
	sectionRequests   = "requests"
	sectionRecoveries = "recoveries"
)

// run is the state of one call to Run.
type run struct {
	config Config
	// ctx ends at the first violation, which is its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	events *log.Logger

	cluster *localcluster.Cluster
	// operator retries refusals. loadClient returns them, so that they are recorded.
	operator, loadClient *client.Client
	admin                bulkmoverpb.AdminClient
	partitions           []*testPartition
	nodes                *nodeSet
	triggers             triggers
	// suspendCount is the number of waits that are past suspendTimeout.
	suspendCount atomic.Int32
	// operatorMoveMutex is read-locked during each move of the run, and locked during each turn of the balancer.
	operatorMoveMutex sync.RWMutex
	requests          requestLog

	mutex  sync.Mutex
	counts map[string]map[string]int
}

// followerReadPercent puts reads at followers into every check of the load.
const followerReadPercent = 50

// Run returns an error for the first violation. The report is valid also then.
func Run(ctx context.Context, config Config) (Report, error) {
	startedAt := time.Now()
	r := &run{config: config, counts: map[string]map[string]int{}, nodes: newNodeSet(), triggers: newTriggers()}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	err := r.runWithCluster()
	return Report{Seed: config.Seed, Seconds: time.Since(startedAt).Seconds(), Counts: r.counts}, err
}

func (r *run) runWithCluster() (err error) {
	if entries, _ := os.ReadDir(r.config.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", r.config.Directory)
	}
	r.cluster, err = localcluster.Start(r.ctx, localcluster.Config{
		Binary: r.config.Binary, Directory: r.config.Directory, GroupCount: dataGroupCount,
		EnableFaults: true, NodeArguments: slices.Concat(nodeArguments, r.listRangeRunArguments(), r.config.NodeArguments),
		OnNodeExit: r.handleNodeExit,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	eventFile, err := os.Create(r.getPath("events.log"))
	if err != nil {
		return err
	}
	defer eventFile.Close()
	r.events = log.New(io.MultiWriter(eventFile, r.config.Events), "", log.Ltime|log.Lmicroseconds)
	if r.operator, err = client.New(r.cluster.GetEndpoints(), client.WithConnections(1)); err != nil {
		return err
	}
	defer r.operator.Close()
	if r.loadClient, err = client.New(r.cluster.GetEndpoints(), client.WithConnections(1),
		client.WithoutRetries(), client.WithFollowerReads(followerReadPercent)); err != nil {
		return err
	}
	defer r.loadClient.Close()
	r.admin = r.operator.Admin()
	for _, node := range r.cluster.GetNodes() {
		r.nodes.add(node)
	}
	if r.config.RangeOperationCount > 0 {
		r.runRangePhases()
	} else {
		r.runPhases()
	}
	return context.Cause(r.ctx)
}

// runPhases stops the moves and the faults first, and the load once the cluster has healed.
func (r *run) runPhases() {
	r.fail(r.createPartitions())
	loadContext, stopLoad := context.WithCancel(r.ctx)
	var load, movesAndFaults sync.WaitGroup
	for _, partition := range r.partitions {
		load.Go(func() { r.runLoad(loadContext, partition) })
	}
	load.Go(func() { r.trackLeaders(loadContext) })

	faultContext, stopFaults := context.WithCancel(r.ctx)
	for _, partition := range r.partitions[:min(len(r.partitions), movingPartitionCount)] {
		movesAndFaults.Go(func() { r.runMoves(faultContext, partition) })
	}
	if len(r.partitions) > 0 && r.partitions[len(r.partitions)-1].isSplitting {
		movesAndFaults.Go(func() { r.runSplits(faultContext, r.partitions[len(r.partitions)-1]) })
		movesAndFaults.Go(func() { r.runBackups(faultContext) })
		movesAndFaults.Go(func() { r.runRecreations(faultContext) })
	}
	trackingContext, stopTracking := context.WithCancel(r.ctx)
	var tracking sync.WaitGroup
	defer tracking.Wait()
	defer stopTracking()
	if index := slices.IndexFunc(r.partitions, func(partition *testPartition) bool { return partition.name == balancedName }); index >= 0 {
		movesAndFaults.Go(func() { r.runBalancerTurns(faultContext, r.partitions[index]) })
		tracking.Go(func() { r.trackRanges(trackingContext, r.partitions[index]) })
	}
	for worker := range r.config.ConcurrentFaults {
		movesAndFaults.Go(func() { r.runFaults(faultContext, r.newRandom(fmt.Sprint("faults ", worker))) })
	}
	r.fail(r.waitForCoverage())
	stopFaults()
	movesAndFaults.Wait()
	r.fail(r.waitUntil("every replica is current", r.checkReplicasCurrent))
	stopLoad()
	load.Wait()

	r.fail(r.checkHistories())
	r.fail(r.waitUntil("the balancer's moves are listed", r.checkBalancerMoves))
	for _, partition := range r.partitions {
		r.fail(r.checkFinalContent(partition))
	}
	r.fail(r.waitUntil("no staged file or orphaned store remains", r.checkDirectoriesClean))
	r.fail(r.checkLogs())
}

// fail ends the run unless err is nil. The first call saves the nodes' state while they still run.
func (r *run) fail(err error) {
	if err == nil || r.ctx.Err() != nil {
		return
	}
	r.events.Printf("VIOLATION: %v", err)
	r.cancel(err)
	r.saveDiagnostics()
}

func (r *run) getPath(name string) string { return filepath.Join(r.config.Directory, name) }

func (r *run) newRandom(stream string) *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, hashStrings(stream)))
}

func (r *run) addCount(section, name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts[section] == nil {
		r.counts[section] = map[string]int{}
	}
	r.counts[section][name] += count
}

func (r *run) getCount(section, name string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[section][name]
}

// waitUntil repeats check until it returns nil, and returns its last error after progressTimeout.
func (r *run) waitUntil(condition string, check func(context.Context) error) error {
	isSuspending := false
	for startedAt := time.Now(); r.ctx.Err() == nil; r.sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
		err := check(ctx)
		cancel()
		switch elapsed := time.Since(startedAt); {
		case err == nil && isSuspending:
			r.events.Printf("after %v: %s", elapsed.Round(time.Second), condition)
			return nil
		case err == nil:
			return nil
		case elapsed > progressTimeout:
			return fmt.Errorf("expected within %v: %s; last result: %w", progressTimeout, condition, err)
		case elapsed > suspendTimeout && !isSuspending:
			r.events.Printf("faults are suspended until %s; last result: %v", condition, err)
			isSuspending = true
			r.suspendCount.Add(1)
			defer r.suspendCount.Add(-1)
		}
	}
	return r.ctx.Err()
}

// sleep returns early after a violation.
func (r *run) sleep(duration time.Duration) { _ = notify.Sleep(r.ctx, duration) }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
