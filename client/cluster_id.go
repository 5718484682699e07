package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// defaultClusterCheckTimeout is how long a silent endpoint delays a new client that does not know its cluster.
const defaultClusterCheckTimeout = 500 * time.Millisecond

// WithClusterID names the cluster, so that a node of any other refuses every call. A plaintext client needs it unless
// its endpoints are on loopback. Without it, the client adopts the cluster of the endpoints that answer, and keeps that
// until Close. If they disagree, or if the ID is needed and missing, calls fail with ErrInvalid.
func WithClusterID(id string) Option {
	return func(s *settings) { s.clusterID.adopt(id) }
}

// clusterID is the cluster that every call and stream names. A cached address can outlive its node, and lead to
// a node of another cluster.
//
// Until the ID is known, calls name the empty ID. No cluster has that, so the node refuses the call without any
// effect, and its refusal supplies the ID. See journal/call-targets.md.
type clusterID struct {
	// value is nil until the ID is known, and never changes afterwards.
	value atomic.Pointer[string]
}

func (c *clusterID) isKnown() bool { return c.value.Load() != nil }

// adopt does nothing if id is empty or an ID is already known.
func (c *clusterID) adopt(id string) {
	if id != "" {
		c.value.CompareAndSwap(nil, &id)
	}
}

// selectCluster adopts id, the cluster of first, whose connection leads to remoteAddress. It refuses if nothing
// identifies that cluster as the caller's, or if another endpoint belongs to another cluster.
func (c *Client) selectCluster(ctx context.Context, first *node, remoteAddress net.Addr, id string) outcome {
	c.settings.answers.recordAnswer()
	if address, isTCP := remoteAddress.(*net.TCPAddr); isTCP && !address.IP.IsLoopback() && c.settings.credentials == nil {
		err := bulkmoverpb.NewInvalid("a plaintext client needs a cluster ID for endpoint %s, which is not on loopback; "+
			"that node is in cluster %q. Set --cluster-id, BULKMOVER_CLUSTER_ID or client.WithClusterID", first.address, id)
		return outcome{err: err, refusal: bulkmoverpb.GetRefusal(err), isAnswered: true}
	}
	selection := c.clusterSelections.DoChan("", func() (any, error) {
		err := c.checkEndpointClusters(first, id)
		if err == nil {
			c.settings.clusterID.adopt(id)
		}
		return nil, err
	})
	select {
	case result := <-selection:
		return outcome{err: result.Err, refusal: bulkmoverpb.GetRefusal(result.Err), isAnswered: true}
	case <-ctx.Done():
		return newUnsentOutcome("not every endpoint has named its cluster yet")
	}
}

// checkEndpointClusters returns a final refusal if one of the first maxProbedNodes endpoints names another cluster
// than id within clusterCheckTimeout. The client cannot know which of the two addresses was reused.
func (c *Client) checkEndpointClusters(first *node, id string) error {
	if c.settings.credentials != nil || c.settings.clusterID.isKnown() {
		return nil // A TLS handshake verifies the cluster.
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.settings.clusterCheckTimeout)
	defer cancel()
	var checks errgroup.Group
	for _, endpoint := range c.getNodes(c.endpoints[:min(len(c.endpoints), maxProbedNodes)]) {
		connections, _ := endpoint.getConnections() // It returns none after Close.
		if endpoint == first || len(connections) == 0 {
			continue
		}
		checks.Go(func() error {
			method, request, response := c.settings.newProbe("")
			otherID := bulkmoverpb.GetRefusal(connections[0].Invoke(ctx, method, request, response)).GetClusterId()
			if len(otherID) == 0 || string(otherID) == id {
				return nil
			}
			return bulkmoverpb.NewInvalid("endpoint %s is in cluster %q, and %s in cluster %q; correct the endpoints, "+
				"or name the cluster (--cluster-id, or client.WithClusterID)",
				first.address, id, endpoint.address, otherID)
		})
	}
	return checks.Wait()
}

// findClusterMismatch returns a refusal if an endpoint is in another cluster, and no node of the client's own has ever
// answered. isUnanimous is set if every endpoint is.
func (c *Client) findClusterMismatch() (isUnanimous bool, mismatch error) {
	if c.settings.answers.latest.Load() != 0 {
		return false, nil
	}
	isUnanimous = true
	for _, endpoint := range c.getNodes(c.endpoints) {
		if otherID := endpoint.otherClusterID.Load(); otherID == nil {
			isUnanimous = false
		} else if mismatch == nil {
			mismatch = bulkmoverpb.NewUnavailable("endpoint %s is in cluster %q, not in cluster %q; correct the endpoints, or the "+
				"cluster ID (--cluster-id, BULKMOVER_CLUSTER_ID or client.WithClusterID)",
				endpoint.address, *otherID, *c.settings.clusterID.value.Load())
		}
	}
	return isUnanimous, mismatch
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (c *clusterID) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	id := ""
	if known := c.value.Load(); known != nil {
		id = *known
	}
	return map[string]string{bulkmoverpb.ClusterIDHeader: id}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*clusterID) RequireTransportSecurity() bool { return false }
