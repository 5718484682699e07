package benchmark

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// An overloaded partition's sender has thousands of waiting requests, whose garbage collections and retries delay every
// other request of its process by 100 ms or more. Beside one, the other partitions' traffic therefore runs in a child process.

// neighborGreeting is the first input of that process. It answers once its traffic runs, and again after stepStop.
type neighborGreeting struct {
	Config Config
	Seed   uint64
	// Models has the result of EncodeState for each of the other partitions, in order.
	Models [][]byte
}

type neighborResult struct {
	Streams map[string]*workload.StreamResult
	Models  [][]byte
}

// usesNeighborProcess is false for the options that change or classify the other partitions' requests during a run.
func (r *run) usesNeighborProcess() bool {
	return len(r.NeighborCommand) > 0 && len(r.others) > 0 && (r.SourceLoad > 0 || r.SourceCPU > 0) && !r.isSearchingLoad &&
		!r.hasJump() && r.Kill == "" && !r.hasSuspensions
}

func encodeModels(partitions []partition) (models [][]byte, _ error) {
	for _, p := range partitions {
		encoded, err := p.EncodeState()
		if err != nil {
			return nil, err
		}
		models = append(models, encoded)
	}
	return models, nil
}

func replaceModels(partitions []partition, models [][]byte) (err error) {
	if len(models) != len(partitions) {
		return fmt.Errorf("there are %d models for %d partitions", len(models), len(partitions))
	}
	for index, p := range partitions {
		err = errors.Join(err, p.ReplaceState(models[index]))
	}
	return err
}

// startNeighborProcess gives the models of the other partitions to a child process, until traffic stops.
func (r *run) startNeighborProcess(traffic *generator) (err error) {
	greeting := neighborGreeting{Config: r.Config, Seed: traffic.drawSeed()}
	greeting.Config.ClusterConfig = r.describeConnection(r.ClusterConfig)
	if greeting.Models, err = encodeModels(r.others); err != nil {
		return err
	}
	child, err := startOverloadProcess(context.WithoutCancel(traffic.ctx), r.NeighborCommand, greeting)
	if err != nil {
		return err
	}
	if err := child.call(stepStart, nil); err != nil {
		return errors.Join(err, child.close())
	}
	traffic.group.Go(func() error {
		<-traffic.ctx.Done()
		var result neighborResult
		if err := errors.Join(child.call(stepStop, &result), child.close()); err != nil {
			return err
		}
		for name, stream := range result.Streams {
			traffic.addResult(name, stream)
		}
		return replaceModels(r.others, result.Models)
	})
	return nil
}

// ServeNeighbors sends the other partitions' traffic for a benchmark in another process. A wrong answer fails its last step.
func ServeNeighbors(ctx context.Context, input io.Reader, output io.Writer) (err error) {
	requests := json.NewDecoder(input)
	var greeting neighborGreeting
	if err := requests.Decode(&greeting); err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	r := &run{benchmark: &benchmark{Config: greeting.Config}, result: &RunResult{}}
	if r.isLocal() {
		return errors.New("the configuration has no endpoints")
	}
	if err = r.definePartitions(); err == nil {
		err = replaceModels(r.others, greeting.Models)
	}
	if err == nil {
		r.environment, err = openEnvironment(ctx, r.ClusterConfig, r.Profile)
	}
	if err != nil {
		return err
	}
	traffic := newGenerator(ctx, r.environment, greeting.Seed, minBallastBytes)
	defer func() { err = errors.Join(err, traffic.stop(), r.disconnect()) }()
	return serveSteps(requests, output, []overloadStep{stepStart, stepStop}, func(step overloadStep) (any, error) {
		if step == stepStart {
			return nil, r.startOtherTraffic(traffic, r.Warmup)
		}
		stopError := traffic.stop()
		models, err := encodeModels(r.others)
		return neighborResult{traffic.results, models}, errors.Join(stopError, err, takeViolations(r.others))
	})
}
