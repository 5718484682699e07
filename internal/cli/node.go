package cli

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/logbuffer"
	"github.com/porchester-graph/bulkmover/internal/server/node"
	"github.com/porchester-graph/bulkmover/internal/server/replacement"
	"github.com/porchester-graph/bulkmover/internal/server/scrub"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// logCloseTimeout is how long an exiting node waits for standard error to take its last log lines.
const logCloseTimeout = time.Second

func newNodeCommand() *cobra.Command {
	config := node.Config{LogRetentionBytes: node.DefaultLogRetentionBytes}
	var faults faultinject.Config
	var peers []string
	var configFile string
	var logLevel slog.Level
	cmd := &cobra.Command{
		Use: "node (--config FILE | --cluster-id NAME --id N --group G --peers ID=HOST:PORT,... --control " +
			"HOST:PORT,... --data-directory DIR)",
		Short: "Run one node, or change a group's nodes",
		Long: `Run one replica of one group until SIGINT or SIGTERM, which hand over its leadership first.

A new group forms and registers itself once all of its --peers are up. A node with an empty or old
disk needs the same command line and no other step: it catches up before it votes or answers.

A new cluster needs a permit on each control node, because empty data directories can also be
unmounted volumes. "cluster init" and "dev" supply it. With bare flags, set BULKMOVER_NEW_CLUSTER=1
for the first start only.

A --spare has no group, and lists only itself in --peers, which defaults to a --listen that names a host.
It waits until it replaces a dead node, and keeps its command line afterwards.`,
		Example: `  bulkmover node --config /etc/bulkmover/node-4/node.conf
  bulkmover node --cluster-id graph --id 4 --group 1 --data-directory /var/lib/bulkmover \
    --peers 4=127.0.0.1:7011,5=127.0.0.1:7012,6=127.0.0.1:7013 --control 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if configFile != "" {
				if err := applyConfigFile(cmd.Flags(), configFile,
					"certs", "data-directory", "fault-file", "permit-directory"); err != nil {
					return newUsageError("--config: %w", err)
				}
			}
			if value := os.Getenv(node.NewClusterVariable); value != "" {
				if config.HasReusablePermit, err = strconv.ParseBool(value); err != nil {
					return newUsageError("%s is %q; it must be 1 or 0", node.NewClusterVariable, value)
				}
			}
			for index, address := range config.ControlAddresses {
				config.ControlAddresses[index] = strings.TrimSpace(address)
			}
			if config.Peers, err = parsePeers(peers); err != nil {
				return err
			}
			if config.IsSpare && len(config.Peers) == 0 && config.ListenAddress != "" {
				if host, _, _ := net.SplitHostPort(config.ListenAddress); host != "" && !net.ParseIP(host).IsUnspecified() {
					config.Peers = []*bulkmoverpb.NodeAddress{{Id: config.ID, Address: config.ListenAddress}}
				}
			}
			for _, peer := range config.Peers {
				if peer.Id == config.ID && config.ListenAddress == "" {
					config.ListenAddress = peer.Address
				}
			}
			if err := cmp.Or(config.Validate(), faultinject.ValidateProfile(faults.Profile)); err != nil {
				return newUsageError("%w", err)
			}
			// By default, a log line that is written after the reader of standard error has exited ends the process.
			signal.Ignore(syscall.SIGPIPE)
			logWriter := logbuffer.New(cmd.ErrOrStderr())
			defer logWriter.Close(logCloseTimeout)
			config.Logger = slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: logLevel})).With(
				"node", config.ID)
			slog.SetDefault(config.Logger)
			return runNode(cmd.Context(), config, faults)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&configFile, "config", "",
		"read flags from `FILE`, one KEY = VALUE per line; the command line overrides it")
	flags.StringVar(&config.ClusterID, "cluster-id", "", "the name that every node of the cluster shares")
	flags.Uint64Var(&config.ID, "id", 0, "the node's ID, unique in the cluster")
	flags.Uint64Var(&config.Group, "group", 0, "the node's group; 0 is the control group")
	flags.StringVar(&config.Zone, "zone", "", "the node's failure domain, such as its rack")
	flags.BoolVar(&config.IsSpare, "spare", false, "wait without a group until a dead node needs a replacement")
	flags.StringSliceVar(&peers, "peers", nil, "the group's nodes, this one included, as `ID=HOST:PORT,...`")
	flags.StringSliceVar(&config.ControlAddresses, "control", nil, "the control group's nodes, as `HOST:PORT,...`")
	flags.StringVar(&config.DataDirectory, "data-directory", "",
		"the directory for the log, the stores and staged files")
	flags.StringVar(&config.PermitDirectory, "permit-directory", os.Getenv(node.PermitDirectoryVariable),
		"control nodes: the `DIR` with the one-time permit for a new cluster (or set $"+node.PermitDirectoryVariable+")")
	flags.StringVar(&config.ListenAddress, "listen", "", "the gRPC address (default: this node's address in --peers)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "",
		"the address for health probes, metrics, the status page and profiling (default: none)")
	addCertificatesFlag(cmd, &config.CertificateDirectory)
	flags.BoolVar(&config.Insecure, "insecure", false,
		"permit plaintext beyond loopback, which gives anyone who can connect full access")
	flags.Var(newSizeValue(&config.MemoryLimitBytes), "memory-limit",
		"the memory that sizes every cache and buffer (default: the cgroup's limit, or else half of the machine)")
	flags.Var(newSizeValue(&config.CacheBytes), "cache-size",
		"the block cache that the node's partitions share (default: up to two fifths of --memory-limit)")
	flags.Var(newSizeValue(&config.LogRetentionBytes), "log-retention",
		"the Raft log kept for a lagging follower; past it the follower is repaired")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", scrub.DefaultInterval,
		"the time between two checks of a partition's files")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", node.DefaultElectionTimeout,
		"raise it for distant sites; the write gap rises with it")
	flags.IntVar(&config.MaxMovesPerGroup, "max-moves-per-group", 2,
		"control nodes: the moves that run at once out of, and into, one group")
	flags.IntVar(&config.MaxMoves, "max-moves", 128, "control nodes: the moves that run at once in the cluster")
	flags.DurationVar(&config.Replacement.ReplaceAfter, "replace-after", replacement.DefaultReplaceAfter,
		"control nodes: the outage after which a spare replaces a node")
	flags.IntVar(&config.Replacement.MaxRunningCount, "max-replacements", replacement.DefaultMaxRunningCount,
		"control nodes: no spare starts while this many replacements run")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "the lowest `LEVEL` to log: debug, info, warn or error")
	flags.Var(newSizeValue(&config.ChangeIndexBytes), "change-index-size",
		"the limit on the list of written keys that a partition keeps for a move or its reversal "+
			"(default 4GiB, or an eighth of the partition if that is more)")
	flags.Var(newSizeValue(&config.MaxChunkBytes), "chunk-size",
		"for tests: a lower limit on the size of a transfer's files")
	flags.Var(newSizeValue(&config.FixedBulkRate), "fixed-bulk-rate",
		"for benchmarks: a constant rate in place of pacing")
	flags.BoolVar(&config.IsDirect, "direct-moves", false,
		"for benchmarks: every source replica exports, and no destination replica forwards")
	flags.IntVar(&config.LogChunkCount, "log-chunks", 0,
		"for benchmarks: move data through the Raft log, with this many 1 MiB chunks in flight (1 to 16)")
	flags.StringVar(&faults.Profile, "profile", "",
		"for benchmarks: emulate the disk, network and cores of "+faultinject.ProfileNames)
	flags.StringVar(&faults.FaultFile, "fault-file", "", "for tests: apply the faults that this file lists")
	cmd.AddCommand(append(newNodeSubcommands(), newNodeExportCommand())...)
	return cmd
}

// runNode runs a node on the system's disk and network. The injector wraps them only if faults has a profile or
// a fault file.
func runNode(ctx context.Context, config node.Config, faults faultinject.Config) error {
	node.AddSpareProcessors() // A profile's core count replaces this setting.
	faults.NodeID, faults.Group = config.ID, config.Group
	injector, err := faultinject.New(faults)
	if err != nil {
		return err
	}
	defer injector.Close()
	config.FS = injector.WrapFS(durablefs.NewSystemFS())
	config.Dial, config.WrapListener = injector.Dial, injector.WrapListener
	config.IsStealTimeHidden, config.OnSpareJoin = injector.IsStealTimeHidden, injector.SetGroup
	return node.Run(ctx, config)
}
