package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/processusage"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

const (
	adminTimeout   = 30 * time.Second
	catchUpTimeout = 10 * time.Minute

	// A cluster has settled after settleSeconds in which its files changed by under settleBytesPerSecond.
	settleSeconds        = 3
	settleBytesPerSecond = 1 << 20
)

// environment is the cluster under test and a client of it.
type environment struct {
	config    ClusterConfig
	directory string                // empty for an existing cluster
	local     *localcluster.Cluster // nil for an existing cluster
	client    *client.Client
	// createdPartitions are dropped from an existing cluster by close.
	createdPartitions []partition
	// portReleases end the reservations of a local cluster's ports, which must outlast its stops. close calls them.
	portReleases []func()
}

// openEnvironment connects to the cluster, after starting a local one under initialProfile.
func openEnvironment(ctx context.Context, config ClusterConfig, initialProfile string) (e *environment, err error) {
	e = &environment{config: config}
	if !config.isLocal() {
		e.client, err = e.newClient()
		return e, err
	}
	if config.KeepData {
		e.directory = config.getKeptDirectory()
	} else if e.directory, err = os.MkdirTemp(config.ParentDirectory, "bulkmover-"); err != nil {
		return nil, err
	}
	e.printf("Starting %d nodes in %s", replicaCount*(len(config.GroupIDs)+1), e.directory)
	if err := e.startLocalCluster(ctx, initialProfile); err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

// getKeptDirectory returns where KeepData leaves the models and a local cluster.
func (c *ClusterConfig) getKeptDirectory() string {
	return filepath.Join(cmp.Or(c.ParentDirectory, os.TempDir()),
		fmt.Sprintf("bulkmover-bench-%d%s", c.Seed, c.directorySuffix))
}

func (e *environment) printf(format string, arguments ...any) {
	if e.config.OnStep != nil {
		e.config.OnStep(fmt.Sprintf(format, arguments...))
	}
}

func (e *environment) newClient(options ...client.Option) (*client.Client, error) {
	if e.local != nil {
		return e.local.NewClient(options...)
	}
	return client.New(e.config.Endpoints, append(options,
		client.WithClusterID(e.config.ClusterID), client.WithCertificates(e.config.CertificateDirectory))...)
}

func (e *environment) startLocalCluster(ctx context.Context, profile string) (err error) {
	nodeArguments := e.config.NodeArguments
	if profile == ProfileCold {
		nodeArguments = slices.Concat([]string{"--memory-limit", "4GiB"}, nodeArguments)
	}
	e.local, err = localcluster.Start(ctx, localcluster.Config{
		Binary: e.config.Binary, Directory: e.directory, GroupCount: len(e.config.GroupIDs),
		Profile: profile, TLS: e.config.TLS, EnableFaults: e.config.needsFaultFiles, NodeArguments: nodeArguments,
		OnNodeExit: func(_ uint64, err error) { e.printf("%v", err) },
	})
	if err == nil {
		e.client, err = e.newClient()
	}
	return err
}

// disconnect closes the client and stops a local cluster.
func (e *environment) disconnect() (err error) {
	if e.client != nil {
		e.client.Close()
	}
	if e.local != nil {
		var releasePorts func()
		releasePorts, err = e.local.StopKeepingPorts()
		e.portReleases = append(e.portReleases, releasePorts)
	}
	e.client, e.local = nil, nil
	return err
}

// applyProfile starts a local cluster again under its configured profile, which also empties its caches.
func (e *environment) applyProfile(ctx context.Context) error {
	e.printf("Restarting the nodes with profile %s", e.config.Profile)
	if err := e.disconnect(); err != nil {
		return err
	}
	return e.startLocalCluster(ctx, e.config.Profile)
}

func (e *environment) close() error {
	var errs []error
	if !e.config.isLocal() && !e.config.KeepData {
		ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
		defer cancel()
		errs = append(errs, visitPartitions(ctx, e.createdPartitions, e.dropPartition))
	}
	errs = append(errs, e.disconnect())
	for _, releasePorts := range e.portReleases {
		releasePorts()
	}
	if e.directory != "" && !e.config.KeepData {
		errs = append(errs, os.RemoveAll(e.directory))
	}
	return errors.Join(errs...)
}

// getGroups returns the status of the configured groups by ID.
func (e *environment) getGroups(ctx context.Context) (map[uint64]*bulkmoverpb.GroupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	status, err := e.client.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("get cluster status: %w", err)
	}
	groups := map[uint64]*bulkmoverpb.GroupStatus{}
	for _, group := range status.Groups {
		if slices.Contains(e.config.GroupIDs, group.Id) {
			groups[group.Id] = group
		}
	}
	if len(groups) != len(e.config.GroupIDs) {
		return nil, fmt.Errorf("the cluster has only %d of groups %v", len(groups), e.config.GroupIDs)
	}
	return groups, nil
}

// waitUntilCurrent waits until every node of the configured groups is live and current.
func (e *environment) waitUntilCurrent(ctx context.Context) error {
	return retryUntilSuccess(ctx, catchUpTimeout, func(ctx context.Context) error {
		groups, err := e.getGroups(ctx)
		for _, group := range groups {
			for _, node := range group.Nodes {
				if !node.Current {
					return fmt.Errorf("node %d of group %d is not current", node.Id, group.Id)
				}
			}
		}
		return err
	})
}

// waitUntilSettled waits until compactions and deletions have stopped changing the stored files.
func (e *environment) waitUntilSettled(ctx context.Context) error {
	e.printf("Waiting for compactions and deletions to finish")
	if err := e.waitUntilCurrent(ctx); err != nil {
		return err
	}
	var previous int64
	deadline := time.Now().Add(e.config.SettleTimeout)
	for quietSeconds := 0; quietSeconds < settleSeconds; {
		if time.Now().After(deadline) {
			e.printf("The files still change after %v; continuing", e.config.SettleTimeout)
			return nil
		}
		current, err := e.measureStorageActivity(ctx)
		if err != nil {
			return err
		}
		if quietSeconds++; max(current-previous, previous-current) > settleBytesPerSecond {
			quietSeconds = 0
		}
		previous = current
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// measureStorageActivity returns a number of bytes that changes while files are written or removed.
func (e *environment) measureStorageActivity(ctx context.Context) (total int64, err error) {
	if e.local == nil {
		groups, err := e.getGroups(ctx)
		for _, group := range groups {
			for _, node := range group.Nodes {
				total += int64(node.FreeDiskBytes)
			}
		}
		return total, err
	}
	for _, node := range e.local.GetNodes() {
		if usage, err := processusage.ReadProcess(node.PID); err == nil && node.Group != 0 {
			total += 2 * int64(usage.DiskWrittenBytes) // Doubled, so that a growing file does not cancel it below.
		}
	}
	err = visitFiles(e.directory, func(_ string, info fs.FileInfo) error {
		total -= info.Size()
		return nil
	})
	return total, err
}

// EvictDirectory drops the files under directory, and only those, from the page cache.
func EvictDirectory(directory string) error {
	return visitFiles(directory, func(path string, _ fs.FileInfo) error { return evictFile(path) })
}

// visitFiles visits the regular files under directory, and skips those removed meanwhile.
func visitFiles(directory string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// retryUntilSuccess calls attempt until it returns nil. After timeout it returns the last error.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := attempt(ctx)
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := sleepUntil(ctx, time.Now().Add(100*time.Millisecond)); err != nil {
			return err
		}
	}
}

// runPeriodically calls function every interval on another goroutine, until stop returns.
func runPeriodically(ctx context.Context, interval time.Duration, function func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for sleepUntil(ctx, time.Now().Add(interval)) == nil {
			function(ctx)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
