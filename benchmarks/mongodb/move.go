package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const probeName = "probe"

// listStreams returns the traffic of bulkmover bench, by the name that its latency is reported under.
func (c *comparison) listStreams() map[string][]workload.Stream {
	streams := map[string][]workload.Stream{probeName: {workload.NewProbe(nil, c.partitions[0].Model, c.seed)}}
	for index, p := range c.partitions {
		for operation, rate := range map[string]float64{"reads": c.rates.Reads, "writes": c.rates.Writes} {
			if index > 0 {
				rate /= 2
			}
			name, seed := p.shard+" "+operation, workload.DeriveSeed(^c.seed, uint64(index<<8+int(operation[0])))
			streams[name] = append(streams[name],
				workload.Stream{Model: p.Model, Seed: seed, IsWrite: operation == "writes", Rate: rate})
		}
	}
	return streams
}

// runTraffic runs each stream on connections of its own until ctx ends.
func (c *comparison) runTraffic(ctx context.Context) (map[string]*workload.StreamResult, error) {
	var group errgroup.Group
	var mutex sync.Mutex
	results := map[string]*workload.StreamResult{}
	for name, streams := range c.listStreams() {
		for _, stream := range streams {
			group.Go(func() error {
				client, err := c.connect(0)
				if err != nil {
					return err
				}
				stream.Store = store{client}
				result, err := stream.Run(ctx)
				if err := errors.Join(err, client.Disconnect(context.Background())); err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				if earlier := results[name]; earlier != nil {
					result.Merge(earlier)
				}
				results[name] = result
				return nil
			})
		}
	}
	return results, group.Wait()
}

// listMoveCommands returns commands to run one at a time, because a shard takes part in only one migration at once.
func (c *comparison) listMoveCommands() (commands []bson.D) {
	if c.movesCollection {
		return []bson.D{newCommand("moveCollection", movingNamespace, bson.M{"toShard": destinationShard})}
	}
	bounds := c.listRangeBounds()
	for index, end := range bounds[1:] {
		commands = append(commands,
			newCommand("moveRange", movingNamespace, bson.M{"min": bounds[index], "max": end, "toShard": destinationShard}))
	}
	return commands
}

func (c *comparison) movePartition(ctx context.Context) error {
	for _, command := range c.listMoveCommands() {
		if err := runCommand(ctx, c.router.client, command); err != nil {
			return err
		}
	}
	return c.waitUntilReplicated(ctx, c.partitions[len(c.partitions)-1])
}

func (c *comparison) measureMove(ctx context.Context) error {
	log.Printf("Sending traffic for %v before the move", c.warmup+c.baseline)
	start := time.Now().Truncate(time.Second).Add(time.Second + c.warmup + c.baseline)
	var end time.Time
	trafficContext, stopTraffic := context.WithCancel(ctx)
	var move errgroup.Group
	move.Go(func() error {
		defer stopTraffic()
		if err := notify.Sleep(ctx, time.Until(start)); err != nil {
			return err
		}
		err := c.movePartition(ctx)
		end = time.Now()
		return err
	})
	results, err := c.runTraffic(trafficContext)
	if err := errors.Join(err, move.Wait()); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(results)) {
		latencies := results[name].Latencies
		baselineP99 := latencies.SumRange(start.Add(-c.baseline).Unix(), start.Unix()).GetQuantile(0.99)
		during := latencies.SumRange(start.Unix(), end.Unix()+1)
		fmt.Printf("%s: p99 %.2f ms, then %.2f ms, ratio %.2f, %d failed\n",
			name, baselineP99, during.GetQuantile(0.99), during.GetQuantile(0.99)/baselineP99, during.FailureCount)
	}
	_, logicalBytes := c.partitions[0].GetLiveTotals()
	megabytes, seconds := float64(logicalBytes)/1e6, end.Sub(start).Seconds()
	fmt.Printf("%.0f MB in %.2f s: %.1f MB/s, write gap %d ms\n",
		megabytes, seconds, megabytes/seconds, results[probeName].GetLongestGap(start, end).Milliseconds())
	return nil
}
