// Command mongodb measures MongoDB's moveRange or moveCollection on the data and under the traffic of "bulkmover bench",
// and checks every answer against the same model. It is a separate module, so that the product does not
// depend on the MongoDB driver. See journal/peers.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	movingPartition = "moving"
	movingNamespace = movingPartition + "." + collectionName
	// rangeKeyCount makes a range about as large as MongoDB's default of 128 MiB.
	rangeKeyCount = 125_000
)

type partition struct {
	*workload.Model
	shard string // before the move
}

type comparison struct {
	cluster
	seed                              uint64
	sizeMegabytes, otherSizeMegabytes uint64
	warmup, baseline                  time.Duration
	// movesCollection selects one moveCollection of an unsharded collection, instead of a moveRange for each range.
	movesCollection bool
	// rates are those of the moving collection, and of each shard's two other collections together.
	rates benchmark.Rates

	router store
	// partitions begins with the one that moves.
	partitions []partition
}

func main() {
	var c comparison
	flag.StringVar(&c.binaryDirectory, "binary-directory", "",
		"the directory of mongod and mongos (default: search $PATH)")
	flag.IntVar(&c.basePort, "base-port", 9300, "the first of eight consecutive ports")
	flag.Uint64Var(&c.seed, "seed", rand.Uint64N(1e9), "the seed of the data, as for bulkmover bench")
	flag.Uint64Var(&c.sizeMegabytes, "size-mb", 5000, "the logical size of the moving collection")
	flag.Uint64Var(&c.otherSizeMegabytes, "other-size-mb", 2000, "the logical size of each shard's other collections")
	flag.DurationVar(&c.warmup, "warmup", 20*time.Second, "the traffic before the baseline")
	flag.DurationVar(&c.baseline, "baseline", 15*time.Second, "the length of the baseline")
	flag.Float64Var(&c.rates.Reads, "reads", 1000, "the reads/s of the moving collection, and of each shard's others")
	flag.Float64Var(&c.rates.Writes, "writes", 150, "the writes/s of the moving collection, and of each shard's others")
	flag.BoolVar(&c.movesCollection, "move-collection", false, "measure moveCollection instead of moveRange")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.performRun(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (c *comparison) performRun(ctx context.Context) (err error) {
	if err := c.definePartitions(); err != nil {
		return err
	}
	if c.dataDirectory, err = os.MkdirTemp("", "mongodb-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.dataDirectory)
	defer c.stopProcesses(syscall.SIGKILL)
	if err := c.startProcesses(); err != nil {
		return err
	}
	if c.router.client, err = c.connect(0); err != nil {
		return err
	}
	if err := c.initializeShards(ctx, c.router.client); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{
		c.loadPartitions, c.emptyCaches, c.measureMove, c.verifyPartitions,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	log.Print("Every answer matches the model")
	return nil
}

// definePartitions derives the seeds in the order that bulkmover bench does.
func (c *comparison) definePartitions() error {
	for index, shard := range []string{sourceShard, sourceShard, sourceShard, destinationShard, destinationShard} {
		name, shape, size := fmt.Sprintf("other%d", index), workload.ShapeSmall, c.otherSizeMegabytes*1e6/2
		if index == 0 {
			name, shape, size = movingPartition, workload.ShapeBlobs, c.sizeMegabytes*1e6
		}
		dataset, err := workload.NewDataset(name, shape, workload.DeriveSeed(c.seed, uint64(index)), size)
		if err != nil {
			return err
		}
		c.partitions = append(c.partitions, partition{workload.NewModel(dataset), shard})
	}
	return nil
}

func (c *comparison) visitPartitions(visit func(partition) error) error {
	var group errgroup.Group
	for _, p := range c.partitions {
		group.Go(func() error { return visit(p) })
	}
	return group.Wait()
}

// listRangeBounds returns the ascending bounds of the moving collection's ranges, including both ends.
func (c *comparison) listRangeBounds() []bson.M {
	bounds := []bson.M{{"_id": bson.MinKey{}}}
	for index := uint64(rangeKeyCount); index < c.partitions[0].KeyCount; index += rangeKeyCount {
		bounds = append(bounds, bson.M{"_id": c.partitions[0].GetKey(index)})
	}
	return append(bounds, bson.M{"_id": bson.MaxKey{}})
}

func (c *comparison) loadPartitions(ctx context.Context) error {
	log.Printf("Loading with seed %d", c.seed)
	var commands []bson.D
	for _, p := range c.partitions {
		commands = append(commands, newCommand("enableSharding", p.Partition, bson.M{"primaryShard": p.shard}))
	}
	if !c.movesCollection {
		commands = append(commands, newCommand("shardCollection", movingNamespace, bson.M{"key": bson.M{"_id": 1}}),
			newCommand("configureCollectionBalancing", movingNamespace, bson.M{"enableAutoMerger": false}))
		bounds := c.listRangeBounds()
		for _, bound := range bounds[1 : len(bounds)-1] {
			commands = append(commands, newCommand("split", movingNamespace, bson.M{"middle": bound}))
		}
	}
	if err := retryCommands(ctx, c.router.client, commands...); err != nil {
		return err
	}
	return c.visitPartitions(func(p partition) error {
		if err := p.Load(ctx, c.router, &atomic.Uint64{}); err != nil {
			return err
		}
		return c.waitUntilReplicated(ctx, p)
	})
}

// waitUntilReplicated returns once every replica of p's shard has synced the shard's earlier writes.
func (c *comparison) waitUntilReplicated(ctx context.Context, p partition) error {
	concern := writeconcern.Journaled()
	concern.W = replicaCount
	_, err := c.router.client.Database(p.Partition).Collection("barriers",
		options.Collection().SetWriteConcern(concern)).InsertOne(ctx, bson.M{})
	return err
}

func (c *comparison) emptyCaches(ctx context.Context) error {
	log.Print("Restarting the servers with empty caches")
	c.stopProcesses(syscall.SIGTERM)
	if err := benchmark.EvictDirectory(c.dataDirectory); err != nil {
		return err
	}
	if err := c.startProcesses(); err != nil {
		return err
	}
	return c.visitPartitions(func(p partition) error {
		return retryUntilStarted(ctx, func() error { return c.waitUntilReplicated(ctx, p) })
	})
}

func (c *comparison) verifyPartitions(ctx context.Context) error {
	log.Print("Checking every key against the model")
	return c.visitPartitions(func(p partition) error {
		if _, err := p.Verify(ctx, c.router); err != nil {
			return err
		}
		return p.TakeViolations()
	})
}
