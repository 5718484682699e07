package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/replacement"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// Defaults of Config.
const (
	DefaultLogRetentionBytes = 256 << 20
	DefaultElectionTimeout   = 300 * time.Millisecond
)

const (
	maxMemoryBytes       uint64 = 1 << 50
	minCacheBytes               = 1 << 20
	minLogRetentionBytes        = 256 << 10
	minChangeIndexBytes         = 256 << 10
	minChunkBytes               = 16 << 10
	minElectionTimeout          = 50 * time.Millisecond
	minReplaceAfter             = time.Second
)

// Config describes a node. Its errors name the flags of "bulkmover node".
type Config struct {
	ClusterID string
	ID, Group uint64
	// Zone is empty for a node that shares no failure domain with another.
	Zone string
	// IsSpare makes the node wait for a group. Group is then 0, and Peers has only this node.
	IsSpare bool
	// Peers are the members of the group, this node included, at the addresses that others dial. Once
	// the node has a log, the group's own membership replaces them.
	Peers []*bulkmoverpb.NodeAddress
	// ControlAddresses locate the control group until its leader has polled this node.
	ControlAddresses []string
	ListenAddress    string
	// HTTPListenAddress is empty for no HTTP server.
	HTTPListenAddress string
	DataDirectory     string
	// CertificateDirectory is empty for plaintext, which is limited to loopback unless Insecure is set.
	CertificateDirectory string
	Insecure             bool

	// MemoryLimitBytes and CacheBytes are 0 to derive them from the environment.
	MemoryLimitBytes, CacheBytes uint64
	LogRetentionBytes            uint64
	ElectionTimeout              time.Duration
	// ChangeIndexBytes is partition.EngineConfig.RetainedChangeIndexBytes.
	ChangeIndexBytes uint64
	// ScrubInterval is the time between two readings of a partition's files; 0 selects the default.
	ScrubInterval time.Duration
	// MaxChunkBytes lowers the size of a transfer's files; 0 leaves it.
	MaxChunkBytes uint64
	// LogChunkCount is mover.Config.LogChunkCount.
	LogChunkCount int
	// FixedBulkRate is pacing.Config.FixedBytesPerSecond.
	FixedBulkRate uint64
	// IsDirect is mover.Config.IsDirect.
	IsDirect bool
	// MaxMovesPerGroup and MaxMoves apply on the control group's leader; 0 selects the default.
	MaxMovesPerGroup, MaxMoves int
	// Replacement applies on the control group's leader.
	Replacement replacement.Limits
	// A control group starts a new cluster only if each of its nodes has a permit. PermitDirectory, unless empty, can hold
	// a one-time permit, and must be outside the volume of DataDirectory. HasReusablePermit covers any data directory.
	PermitDirectory   string
	HasReusablePermit bool

	// FS holds DataDirectory, Dial connects to other nodes, and WrapListener wraps the listener at ListenAddress.
	// Run requires all three. They let the caller emulate hardware and inject faults.
	FS           vfs.FS
	Dial         transport.DialFunc
	WrapListener func(net.Listener) net.Listener
	Logger       *slog.Logger
	// IsStealTimeHidden, unless nil, reports whether the node emulates a machine without a hypervisor.
	IsStealTimeHidden func() bool
	// OnSpareJoin, unless nil, receives a spare's group before the node opens a connection as its member.
	OnSpareJoin func(group uint64)
}

// Validate checks the values that need no access to the system.
func (c *Config) Validate() error {
	switch {
	case c.ClusterID == "":
		return errors.New("--cluster-id is required")
	case c.ID == 0 || c.ID > math.MaxUint32:
		return fmt.Errorf("--id is %d; it must be 1 to %d", c.ID, uint32(math.MaxUint32))
	case c.DataDirectory == "":
		return errors.New("--data-directory is required")
	case c.getAddress() == "":
		return fmt.Errorf("--peers must list this node, as %d=HOST:PORT", c.ID)
	case c.IsSpare && (c.Group != 0 || len(c.Peers) > 1):
		return errors.New("--spare conflicts with --group, and with other nodes in --peers")
	case c.Group == clusterpb.NoGroup:
		return fmt.Errorf("--group is %d; it must be lower", c.Group)
	case c.Replacement.ReplaceAfter < minReplaceAfter:
		return fmt.Errorf("--replace-after is %v; the minimum is %v", c.Replacement.ReplaceAfter, minReplaceAfter)
	case c.Replacement.MaxRunningCount < 1:
		return fmt.Errorf("--max-replacements is %d; the minimum is 1", c.Replacement.MaxRunningCount)
	case len(c.ControlAddresses) == 0:
		return errors.New("--control is required")
	case c.Insecure && c.CertificateDirectory != "":
		return fmt.Errorf("--insecure conflicts with --certs, which is %q", c.CertificateDirectory)
	case c.MemoryLimitBytes != 0 && c.MemoryLimitBytes < resources.MinMemoryBytes:
		return fmt.Errorf("--memory-limit is %d bytes; the minimum is %d", c.MemoryLimitBytes, resources.MinMemoryBytes)
	case max(c.MemoryLimitBytes, c.CacheBytes) > maxMemoryBytes:
		return fmt.Errorf("--memory-limit and --cache-size must not exceed %d bytes", maxMemoryBytes)
	case c.CacheBytes != 0 && c.CacheBytes < minCacheBytes:
		return fmt.Errorf("--cache-size is %d bytes; the minimum is %d", c.CacheBytes, minCacheBytes)
	case c.LogRetentionBytes < minLogRetentionBytes:
		return fmt.Errorf("--log-retention is %d bytes; the minimum is %d", c.LogRetentionBytes, minLogRetentionBytes)
	case c.ChangeIndexBytes != 0 && c.ChangeIndexBytes < minChangeIndexBytes:
		return fmt.Errorf("--change-index-size is %d bytes; the minimum is %d", c.ChangeIndexBytes, minChangeIndexBytes)
	case c.ScrubInterval < 0:
		return fmt.Errorf("--scrub-interval is %v; it must not be negative", c.ScrubInterval)
	case c.MaxChunkBytes != 0 && c.MaxChunkBytes < minChunkBytes:
		return fmt.Errorf("--chunk-size is %d bytes; the minimum is %d", c.MaxChunkBytes, minChunkBytes)
	case c.LogChunkCount < 0 || c.LogChunkCount > transfer.WindowChunks:
		return fmt.Errorf("--log-chunks is %d; it must be 0 to %d", c.LogChunkCount, transfer.WindowChunks)
	case c.ElectionTimeout < minElectionTimeout:
		return fmt.Errorf("--election-timeout is %v; the minimum is %v", c.ElectionTimeout, minElectionTimeout)
	case c.MaxMovesPerGroup < 0 || c.MaxMoves < 0:
		return errors.New("--max-moves and --max-moves-per-group must not be negative")
	}
	if err := failuredomain.ValidateZone(c.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	for index, peer := range c.Peers {
		if _, _, err := net.SplitHostPort(peer.Address); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
		for _, other := range c.Peers[:index] {
			if other.Id == peer.Id || other.Address == peer.Address {
				return fmt.Errorf("--peers lists both %d=%s and %d=%s", other.Id, other.Address, peer.Id, peer.Address)
			}
		}
	}
	return nil
}

// loadCredentials returns nil for plaintext.
func (c *Config) loadCredentials() (*security.Credentials, error) {
	if c.CertificateDirectory == "" {
		return nil, nil
	}
	credentials, err := security.Load(c.CertificateDirectory)
	if err == nil {
		host, _, _ := net.SplitHostPort(c.getAddress()) // Validate has checked it.
		err = credentials.CheckNode(c.ClusterID, host)
	}
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	return credentials, nil
}

// openListeners returns no httpListener without an HTTPListenAddress.
func (c *Config) openListeners(ctx context.Context) (listener, httpListener net.Listener, err error) {
	if listener, err = c.openListener(ctx, c.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	if c.HTTPListenAddress != "" {
		if httpListener, err = c.openListener(ctx, c.HTTPListenAddress); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("--http-listen: %w", err), listener.Close())
		}
	}
	return listener, httpListener, nil
}

// openListener binds address, unless that would expose plaintext beyond loopback without Insecure.
func (c *Config) openListener(ctx context.Context, address string) (net.Listener, error) {
	// Control receives the resolved address, before the bind.
	listenConfig := net.ListenConfig{Control: func(_, resolved string, _ syscall.RawConn) error {
		bound, err := netip.ParseAddrPort(resolved)
		if c.CertificateDirectory == "" && !c.Insecure && (err != nil || !bound.Addr().IsLoopback()) {
			return errors.New("an address beyond loopback requires TLS (--certs DIR), or --insecure to give anyone " +
				"who can connect full access")
		}
		return nil
	}}
	return listenConfig.Listen(ctx, "tcp", address)
}

// getAddress returns the address that other nodes dial, or "" if Peers lacks this node.
func (c *Config) getAddress() string {
	for _, peer := range c.Peers {
		if peer.Id == c.ID {
			return peer.Address
		}
	}
	return ""
}

// getFreezeTimeout returns 500 ms at the default election timeout, and more for distant sites.
func (c *Config) getFreezeTimeout() time.Duration {
	return max(c.ElectionTimeout, DefaultElectionTimeout) * 5 / 3
}
