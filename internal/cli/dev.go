package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// defaultBasePort puts the control group at defaultEndpoints.
const defaultBasePort = 7000

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	cmd := &cobra.Command{
		Use:   "dev --dir DIR [flags] [-- NODE_FLAGS...]",
		Short: "Run a local cluster until interrupted",
		Long: `Run the control group and the data groups as child processes on loopback, until SIGINT or SIGTERM.

Once the cluster is ready, DIR/cluster.json lists its endpoints and each node's PID, addresses and
command. Node logs are DIR/node-ID.log. A node that exits is left down.

An existing DIR keeps its data, groups and ports; a higher --groups or --spares adds to it.
Arguments after -- are passed to every node.`,
		Example: `  bulkmover dev --groups 2 --dir /tmp/cluster
  bulkmover dev --groups 2 --dir /tmp/cluster --spares 1 -- --replace-after 10s
  bulkmover dev --groups 3 --dir /tmp/slow --base-port 9000 --profile slow -- --cache-size 64MiB`,
		Args: acceptNodeArguments,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if config.Directory == "" {
				return newUsageError("--dir is required")
			}
			if err := config.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			config.NodeArguments = arguments
			return runDevCluster(cmd, config)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.GroupCount, "groups", 2, "the number of data groups, of three nodes each")
	flags.IntVar(&config.SpareCount, "spares", 0, "the number of spares, each of which can replace one dead node")
	flags.BoolVar(&config.HasZones, "zones", false, "put each new group's nodes, and the new spares in rotation, in the zones a, b and c")
	flags.StringVar(&config.Directory, "dir", "", "the directory for data, logs and cluster.json (required)")
	flags.IntVar(&config.BasePort, "base-port", defaultBasePort,
		"group G listens on `P`+10G+1 to P+10G+3 and serves HTTP 5 ports higher; 0 selects free ports")
	flags.StringVar(&config.Profile, "profile", "",
		"disk, network and core limits for every node: native, reference, cold, slow or fast")
	flags.BoolVar(&config.TLS, "tls", false, "use mutual TLS, with certificates in DIR/certs")
	flags.BoolVar(&config.EnableFaults, "enable-faults", false,
		"make every node watch the fault file DIR/node-ID.faults.json")
	return cmd
}

func runDevCluster(cmd *cobra.Command, config localcluster.Config) (err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	var stderrMutex sync.Mutex
	printProgress := func(format string, arguments ...any) {
		stderrMutex.Lock()
		defer stderrMutex.Unlock()
		fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", arguments...)
	}
	descriptionPath := filepath.Join(config.Directory, localcluster.DescriptionFile)
	config.OnNodeExit = func(id uint64, err error) {
		printProgress("%v\nNode %d stays down; its command is in %s.", err, id, descriptionPath)
	}
	ctx := cmd.Context()
	printProgress("Starting the cluster in %s", config.Directory)
	cluster, err := localcluster.Start(ctx, config)
	if ctx.Err() != nil && err != nil {
		printProgress("Interrupted before the cluster was ready.")
		return nil
	} else if err != nil {
		return err
	}
	if cmd.Flags().Changed("base-port") && cluster.GetBasePort() != config.BasePort {
		printProgress("--base-port %d is ignored: the cluster in %s keeps its ports.",
			config.BasePort, config.Directory)
	}
	printDevCluster(cmd.OutOrStdout(), cluster)
	printProgress("The cluster is ready and described in %s. Press Ctrl-C to stop it.", descriptionPath)
	<-ctx.Done()
	printProgress("Stopping the nodes")
	return cluster.Stop()
}

func printDevCluster(output io.Writer, cluster *localcluster.Cluster) {
	scheme, certificates := "http", cluster.GetCertificateDirectory(security.RoleAdmin)
	if certificates != "" {
		scheme = "https"
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tGROUP\tPID\tADDRESS\tHTTP")
	for _, node := range cluster.GetNodes() {
		group := fmt.Sprint(node.Group)
		if node.Group == clusterpb.NoGroup {
			group = "spare"
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s://%s\n",
			node.ID, group, node.PID, node.Address, scheme, node.HTTPAddress)
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\nexport %s=%s\n", endpointsVariable, strings.Join(cluster.GetEndpoints(), ","))
	if certificates != "" {
		fmt.Fprintf(output, "export %s=%s\n", certificatesVariable, quoteForShell(certificates))
	}
}
