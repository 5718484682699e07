package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// unreachableDuration is how long calls go through a follower before they try the direct link to its leader again.
const unreachableDuration = 5 * time.Second

// reachability records the nodes of one group that this node cannot reach. It is safe for concurrent use.
type reachability struct {
	mutex sync.Mutex
	// failedAt holds, by node ID, the time of a failure that no answer has followed.
	failedAt map[uint64]time.Time
}

// invoke makes one call to node nodeID, which lists the unreachable nodes and records whether nodeID is one.
//
// The call's duration says nothing about the link, since its handler may wait for a disk. So a call that is
// unanswered after hedgeDelay starts a health check on the same connection, whose handler waits for nothing.
func (r *reachability) invoke(
	ctx context.Context, nodeID uint64, connection *grpc.ClientConn, call func(context.Context) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(hedgeDelay, func() {
		probeContext, cancelProbe := context.WithTimeout(ctx, hedgeDelay)
		defer cancelProbe()
		_, err := grpc_health_v1.NewHealthClient(connection).Check(probeContext, &grpc_health_v1.HealthCheckRequest{})
		r.recordResult(ctx, nodeID, err)
	}).Stop()
	err := call(r.addUnreachableNodes(ctx))
	r.recordResult(ctx, nodeID, err)
	return err
}

func (r *reachability) recordResult(ctx context.Context, nodeID uint64, err error) {
	if ctx.Err() != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isUnreached(err) {
		r.failedAt[nodeID] = time.Now()
	} else {
		delete(r.failedAt, nodeID)
	}
}

// addUnreachableNodes returns ctx with the nodes that failed within unreachableDuration, and forgets the others.
func (r *reachability) addUnreachableNodes(ctx context.Context) context.Context {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for nodeID, failedAt := range r.failedAt {
		if time.Since(failedAt) < unreachableDuration {
			ctx = WithUnreachableNode(ctx, nodeID)
		} else {
			delete(r.failedAt, nodeID)
		}
	}
	return ctx
}
