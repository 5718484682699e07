package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

const (
	sourceShard      = "source"
	destinationShard = "destination"
	replicaCount     = 3
	processCount     = 2 + 2*replicaCount
	startTimeout     = 2 * time.Minute
)

// replicaSet listens on consecutive ports from the cluster's base port plus portOffset.
type replicaSet struct {
	name, roleFlag          string
	portOffset, memberCount int
}

var replicaSets = []replicaSet{
	{"configuration", "--configsvr", 1, 1},
	{sourceShard, "--shardsvr", 2, replicaCount},
	{destinationShard, "--shardsvr", 2 + replicaCount, replicaCount},
}

// cluster is a router, a configuration server and two shards, as child processes on loopback.
type cluster struct {
	binaryDirectory, dataDirectory string
	basePort                       int // the router's
	processes                      []*exec.Cmd
}

func (c *cluster) formatAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.basePort+portOffset)
}

// connect returns a client whose writes are acknowledged once a majority has synced them, as bulkmover's are.
func (c *cluster) connect(portOffset int) (*mongo.Client, error) {
	return mongo.Connect(options.Client().ApplyURI(
		"mongodb://" + c.formatAddress(portOffset) +
			"/?directConnection=true&w=majority&journal=true&retryWrites=false"))
}

func (c *cluster) startProcess(program string, portOffset int, arguments ...string) error {
	release, err := localcluster.ReservePort(c.basePort + portOffset)
	if err != nil {
		return err
	}
	defer release()
	port := strconv.Itoa(c.basePort + portOffset)
	command := exec.Command(filepath.Join(c.binaryDirectory, program), append(arguments,
		"--bind_ip=127.0.0.1", "--nounixsocket", "--port", port,
		"--logappend", "--logpath", filepath.Join(c.dataDirectory, port+".log"), "--slowms=10000")...)
	if err := command.Start(); err != nil {
		return err
	}
	c.processes = append(c.processes, command)
	return nil
}

func (c *cluster) startProcesses() error {
	for _, set := range replicaSets {
		for member := range set.memberCount {
			directory := filepath.Join(c.dataDirectory, fmt.Sprintf("%s-%d", set.name, member))
			if err := os.MkdirAll(directory, 0o777); err != nil {
				return err
			}
			err := c.startProcess("mongod", set.portOffset+member, set.roleFlag, "--replSet", set.name,
				"--dbpath", directory,
				"--wiredTigerCacheSizeGB=4", "--setParameter=shutdownTimeoutMillisForSignaledShutdown=100",
				// By default a moveCollection of any size lasts five minutes.
				"--setParameter=reshardingMinimumOperationDurationMillis=0")
			if err != nil {
				return err
			}
		}
	}
	return c.startProcess("mongos", 0, "--configdb", replicaSets[0].name+"/"+c.formatAddress(replicaSets[0].portOffset),
		"--setParameter=mongosShutdownTimeoutMillisForSignaledShutdown=100")
}

func (c *cluster) stopProcesses(signal syscall.Signal) {
	for _, command := range c.processes {
		_ = command.Process.Signal(signal) // Fails only if the process has exited.
	}
	for _, command := range c.processes {
		_ = command.Wait()
	}
	c.processes = nil
}

// initializeShards forms the replica sets of new processes, and registers the shards through router.
func (c *cluster) initializeShards(ctx context.Context, router *mongo.Client) error {
	var commands []bson.D
	for index, set := range replicaSets {
		var members []bson.M
		for member := range set.memberCount {
			members = append(members, bson.M{
				"_id": member, "host": c.formatAddress(set.portOffset + member), "priority": 1 - min(member, 1),
			})
		}
		primary, err := c.connect(set.portOffset)
		if err != nil {
			return err
		}
		err = retryCommands(ctx, primary,
			newCommand("replSetInitiate", bson.M{"_id": set.name, "members": members}, nil))
		if _ = primary.Disconnect(ctx); err != nil {
			return err
		}
		if index > 0 {
			commands = append(commands, newCommand("addShard", set.name+"/"+c.formatAddress(set.portOffset), nil))
		}
	}
	return retryCommands(ctx, router, append(commands, newCommand("balancerStop", 1, nil))...)
}

func newCommand(name string, value any, fields bson.M) bson.D {
	command := bson.D{{Key: name, Value: value}}
	for key, field := range fields {
		command = append(command, bson.E{Key: key, Value: field})
	}
	return command
}

func runCommand(ctx context.Context, client *mongo.Client, command bson.D) error {
	if err := client.Database("admin").RunCommand(ctx, command).Err(); err != nil {
		return fmt.Errorf("%s: %w", command[0].Key, err)
	}
	return nil
}

// retryCommands runs commands in order, on servers that may still be starting.
func retryCommands(ctx context.Context, client *mongo.Client, commands ...bson.D) error {
	for _, command := range commands {
		if err := retryUntilStarted(ctx, func() error { return runCommand(ctx, client, command) }); err != nil {
			return err
		}
	}
	return nil
}

func retryUntilStarted(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(startTimeout); ; {
		if err := attempt(); err == nil || time.Now().After(deadline) ||
			notify.Sleep(ctx, 200*time.Millisecond) != nil {
			return err
		}
	}
}
