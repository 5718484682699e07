// Package backup copies partitions between a cluster and a location. Both directions are the transfer of a move, with
// the calling process at one end: a backup is a transfer.Session whose only receiver stores the files, and a restore is
// a mover.Restorer whose files are uploaded instead of exported. See journal/backup.md.
package backup

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// stallTimeout ends a backup or a restore that does not advance. Repeating it resumes it.
	stallTimeout = 2 * time.Minute
	// An eighth of bulkMemoryBytes can be in flight to this process. It holds no exports.
	bulkMemoryBytes = 256 << 20
	// downloadBlockBytes occupies a node's link of 1 Gbit/s for 0.5 ms.
	downloadBlockBytes = 64 << 10
	// unlimitedBytesPerSecond leaves the pacing to the nodes.
	unlimitedBytesPerSecond = 1 << 40
)

// Progress describes a backup or a restore that is running. The sizes are those of keys and values.
type Progress struct {
	CopiedBytes, TotalBytes uint64
	// LimitedBy says what the transfer is waiting for; it can be empty.
	LimitedBy string
}

// Cluster has the connections to the nodes of one cluster. It is safe for concurrent use.
type Cluster struct {
	admin bulkmoverpb.AdminClient
	pool  *transport.Pool
	// bulk is this process's end of the files' streams.
	bulk *bulk.Service
	// callPeer performs the calls of a transfer that go to a node.
	callPeer transfer.Executor
	status   atomic.Pointer[bulkmoverpb.ClusterStatus]
	// copyingRangeCount counts the ranges that backups are copying. They share the memory of one.
	copyingRangeCount atomic.Int64
}

// NewCluster fails unless the cluster supports backups. certificateDirectory is that of cluster, which stays the caller's.
func NewCluster(ctx context.Context, cluster *client.Client, certificateDirectory string) (*Cluster, error) {
	c := &Cluster{admin: cluster.Admin()}
	if err := c.refreshStatus(ctx); err != nil {
		return nil, err
	}
	status := c.status.Load()
	activeVersion := max(status.ClusterVersion, clusterpb.MinClusterVersion)
	if err := clusterpb.CheckClusterVersion(activeVersion, clusterpb.ClusterVersion5, "copying a partition to or from files"); err != nil {
		return nil, err
	}
	config := transport.Config{ClusterID: status.ClusterId, Dial: tcpdial.Dial}
	if certificateDirectory != "" {
		var err error
		if config.Credentials, err = security.Load(certificateDirectory); err != nil {
			return nil, err
		}
	}
	c.pool = transport.NewPool(config)
	c.bulk = bulk.NewService(bulk.Config{
		Budget: pacing.NewBudget(pacing.Config{FixedBytesPerSecond: unlimitedBytesPerSecond}), MemoryBytes: bulkMemoryBytes,
		MaxBlockBytes: downloadBlockBytes,
	})
	c.callPeer = grpcpeer.NewExecutor(func(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
		connection, err := c.pool.Get(address, transport.ClassControl)
		return backupConnection{connection}, err
	})
	return c, nil
}

// Close closes the connections.
func (c *Cluster) Close() { c.pool.Close() }

// GetID returns the cluster's ID.
func (c *Cluster) GetID() string { return c.status.Load().ClusterId }

func (c *Cluster) refreshStatus(ctx context.Context) error {
	status, err := c.admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err == nil {
		c.status.Store(status)
	}
	return err
}

// getGroupAddress returns the members of group id at the latest refreshStatus.
func (c *Cluster) getGroupAddress(id uint64) *clusterpb.GroupAddress {
	address := &clusterpb.GroupAddress{Id: id}
	for _, group := range c.status.Load().Groups {
		for _, node := range group.Nodes {
			if group.Id == id {
				address.Nodes = append(address.Nodes, &bulkmoverpb.NodeAddress{Id: node.Id, Address: node.Address})
			}
		}
	}
	return address
}

// getFileClient returns a client whose connection carries only files, so that the other calls do not queue behind them.
func (c *Cluster) getFileClient(address clusterpb.PeerAddress) (clustergrpc.BackupClient, error) {
	connection, err := c.pool.Get(address, transport.ClassFiles)
	return clustergrpc.NewBackupClient(connection), err
}

// backupConnection sends the calls of the Peer service to the Backup service, which the admin role may call.
type backupConnection struct{ connection grpc.ClientConnInterface }

func convertMethod(method string) string {
	return strings.Replace(method, clustergrpc.Peer_ServiceDesc.ServiceName, clustergrpc.Backup_ServiceDesc.ServiceName, 1)
}

func (c backupConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.connection.Invoke(ctx, convertMethod(method), request, response, options...)
}

func (c backupConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return c.connection.NewStream(ctx, description, convertMethod(method), options...)
}

// stallDetector follows a count that rises while a transfer advances.
type stallDetector struct {
	highestCount uint64
	advancedAt   time.Time
}

// checkProgress returns an error if count has not risen for stallTimeout. cause says what the transfer is waiting for.
func (d *stallDetector) checkProgress(now time.Time, count uint64, cause string) error {
	if count > d.highestCount || d.advancedAt.IsZero() {
		d.highestCount, d.advancedAt = count, now
	}
	if now.Sub(d.advancedAt) < stallTimeout {
		return nil
	}
	return fmt.Errorf("the transfer has not advanced for %s (%s)", stallTimeout, cause)
}
