package client

import (
	"context"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// WithClusterID names the cluster, so that a node of any other refuses every call. By default the client adopts
// the cluster of the first endpoint that answers, and keeps it until Close.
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
