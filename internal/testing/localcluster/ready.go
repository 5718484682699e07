package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	servernode "github.com/porchester-graph/bulkmover/internal/server/node"
)

const (
	pollInterval = 25 * time.Millisecond
	// readyTimeout allows for the log replay of a large directory.
	readyTimeout   = 3 * time.Minute
	attemptTimeout = 5 * time.Second
	// maxConcurrentRegistrations bounds the AddGroup calls in progress.
	maxConcurrentRegistrations = 16
)

// waitUntilReady registers the data groups and writes cluster.json. It fails as soon as a node exits, unless that
// node has found that it was removed from its group.
func (c *Cluster) waitUntilReady(ctx context.Context) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, readyTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, process := range c.processes {
		go func() {
			select {
			case <-process.exited:
				if !process.command.ProcessState.Success() {
					cancel(process.newExitError())
				}
			case <-ctx.Done():
			}
		}()
	}
	cluster, err := c.NewClient(client.WithConnections(1))
	if err != nil {
		return err
	}
	defer cluster.Close()
	nodes, err := registerGroups(ctx, cluster.Admin(), c.GetNodes())
	if err == nil {
		err = retryUntilSuccess(ctx, func(ctx context.Context) error {
			return checkGroups(ctx, cluster.Admin(), nodes)
		})
	}
	//nolint:errorlint // This compares identity: only a node's exit sets another cause.
	if cause := context.Cause(ctx); cause != ctx.Err() {
		return cause
	}
	if err != nil {
		return fmt.Errorf("the cluster did not become ready (node logs are in %s): %w", c.config.Directory, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReady = true
	return c.writeDescriptionLocked()
}

// registerGroups requires nodes in order of ID. It returns those whose group has not been removed.
func registerGroups(ctx context.Context, admin bulkmoverpb.AdminClient, nodes []Node) ([]Node, error) {
	var mutex sync.Mutex // guards nodes
	initialMembers := slices.DeleteFunc(slices.Clone(nodes),
		func(node Node) bool { return node.Group == 0 || !isInitialMember(node.ID) })
	registrations, ctx := errgroup.WithContext(ctx)
	registrations.SetLimit(maxConcurrentRegistrations)
	for members := range slices.Chunk(initialMembers, nodesPerGroup) {
		request := &bulkmoverpb.AddGroupRequest{Id: members[0].Group}
		for _, node := range members {
			request.Nodes = append(request.Nodes, &bulkmoverpb.NodeAddress{Id: node.ID, Address: node.Address})
		}
		registrations.Go(func() error {
			return retryUntilSuccess(ctx, func(ctx context.Context) error {
				if _, err := admin.AddGroup(ctx, request); errors.Is(err, client.ErrNotFound) {
					mutex.Lock()
					defer mutex.Unlock()
					nodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.Group == request.Id })
				} else if err != nil {
					return fmt.Errorf("register group %d: %w", request.Id, err)
				}
				return nil
			})
		})
	}
	err := registrations.Wait()
	return nodes, err
}

// checkGroups returns an error unless the group of each node has a leader, which has heard from the
// node if it is a member. The control leader must have heard from each waiting spare.
func checkGroups(ctx context.Context, admin bulkmoverpb.AdminClient, nodes []Node) error {
	status, err := admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("get the cluster's status: %w", err)
	}
	groups := map[uint64]*bulkmoverpb.GroupStatus{}
	for _, group := range status.Groups {
		groups[group.Id] = group
	}
	for _, node := range nodes {
		if node.Group == clusterpb.NoGroup {
			if servernode.ReadSpareGroup(node.DataDirectory) == clusterpb.NoGroup && !slices.ContainsFunc(status.Spares,
				func(spare *bulkmoverpb.SpareStatus) bool { return spare.Id == node.ID && spare.UnavailableReason == "" }) {
				return fmt.Errorf("spare %d is not available", node.ID)
			}
			continue
		}
		group := groups[node.Group]
		if group.GetLeaderNodeId() == 0 {
			return fmt.Errorf("group %d has no leader", node.Group)
		}
		if slices.ContainsFunc(group.Nodes,
			func(member *bulkmoverpb.NodeStatus) bool { return member.Id == node.ID && !member.Live }) {
			return fmt.Errorf("the leader of group %d has not heard from node %d", node.Group, node.ID)
		}
	}
	return nil
}

// retryUntilSuccess repeats attempt until it succeeds or is refused as invalid, or ctx ends.
func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
