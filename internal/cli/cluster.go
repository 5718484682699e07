package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

const (
	nodeConfigFile      = "node.conf"
	permitDirectoryName = "permit"
	scriptFile          = "env.sh"
	maxPlannedGroups    = 3000
)

func newClusterCommand() *cobra.Command {
	var d deployment
	var hosts, spares []string
	var topologyFile string
	var groupCount, basePort int
	initialize := &cobra.Command{
		Use:   "init DIR --cluster-id NAME (--hosts HOST,... [--groups N] | --topology FILE) [--spares HOST,...]",
		Short: "Write the configuration files and certificates of a cluster",
		Long: `Write these to DIR, without contacting any host:

  hosts/HOST/node-ID/   a node's node.conf, certificates and any permit for the first start, to copy to HOST
  admin/, client/, monitor/   a certificate directory for each role
  ca/                   the CA; keep it private
  env.sh                sets the endpoints, the cluster ID and the admin certificate for client commands

Each group registers itself once its nodes run. To add groups, repeat the command with a higher
--groups or more lines at the end of the topology file: existing files are kept, and so are the
nodes that have joined a group since.

A topology file has a line "GROUP HOST[:PORT] ..." for each group, starting with the control group, 0.

Write each host as HOST@ZONE to name its failure domain, such as its rack. No group then has its
majority in one zone. To add spares, repeat the command with a longer --spares.`,
		Example: `  bulkmover cluster init graph --cluster-id graph --hosts db1,db2,db3 --groups 2
  bulkmover cluster init graph --cluster-id graph --hosts db1@a,db2@b,db3@c --spares db4@a,db5@b,db6@c
  bulkmover cluster init graph --cluster-id graph --topology topology.txt`,
		Args: requireArguments("DIR"),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			if d.outputDirectory, err = filepath.Abs(arguments[0]); err != nil {
				return err
			}
			existing, err := readExistingNodes(d.outputDirectory)
			if err != nil {
				return err
			}
			d.topology = newTopology(basePort, existing...)
			switch {
			case d.clusterID == "" || strings.ContainsAny(d.clusterID+d.dataDirectory, "\"\r\n"):
				err = errors.New("--cluster-id must not be empty, and neither it nor --data-directory may hold a " +
					"double quote or a line break")
			case groupCount < 1 || groupCount > maxPlannedGroups:
				err = fmt.Errorf("--groups is %d; it must be 1 to %d", groupCount, maxPlannedGroups)
			case topologyFile != "":
				err = d.topology.readFile(topologyFile)
			default:
				err = d.topology.spreadGroups(hosts, groupCount)
			}
			if err == nil {
				if err = d.topology.addSpares(spares); err != nil {
					err = fmt.Errorf("--spares: %w", err)
				}
			}
			if errors.Is(err, errPlacementChanged) {
				return err
			} else if err != nil {
				return newUsageError("%w", err)
			}
			if d.dataDirectory, err = filepath.Abs(d.dataDirectory); err != nil {
				return err
			}
			if err := d.writeFiles(); err != nil {
				return err
			}
			return d.printSummary(newInvocation(cmd, arguments))
		},
	}
	flags := initialize.Flags()
	flags.StringVar(&d.clusterID, "cluster-id", "", "the name that every node of the cluster shares")
	flags.StringSliceVar(&hosts, "hosts", nil, "place groups of three nodes on these hosts in rotation, as `HOST[@ZONE],...`")
	flags.StringSliceVar(&spares, "spares", nil, "place a spare on each of these hosts, as `HOST[:PORT][@ZONE],...`")
	flags.IntVar(&groupCount, "groups", 2, "with --hosts: the number of data groups")
	flags.StringVar(&topologyFile, "topology", "", "read each group's hosts from `FILE`")
	flags.IntVar(&basePort, "base-port", 7001,
		"the first gRPC port of each host; a node's HTTP port is 1000 higher than its gRPC port")
	flags.StringVar(&d.dataDirectory, "data-directory", "/var/lib/bulkmover",
		"each node keeps its data in `DIR`/node-ID on its host")
	flags.BoolVar(&d.insecure, "insecure", false, "use no TLS, which gives anyone who can connect full access")
	addJSONFlag(initialize)
	requireFlags(initialize, "cluster-id")
	initialize.MarkFlagsOneRequired("hosts", "topology")
	initialize.MarkFlagsMutuallyExclusive("hosts", "topology")
	initialize.MarkFlagsMutuallyExclusive("groups", "topology")
	cmd := &cobra.Command{Use: "cluster", Short: "Prepare a cluster on several machines, or finalize its upgrade"}
	cmd.AddCommand(initialize, newFinalizeUpgradeCommand())
	return cmd
}

type plannedNodeView struct {
	ID uint64 `json:"id"`
	// Group is nil for a spare.
	Group      *uint64 `json:"group"`
	Zone       string  `json:"zone"`
	Host       string  `json:"host"`
	Address    string  `json:"address"`
	ConfigFile string  `json:"config_file"`
}

func (d *deployment) printSummary(in *invocation) error {
	views := mapSlice(append(slices.Concat(d.topology.groups...), d.topology.spares...), func(node plannedNode) plannedNodeView {
		view := plannedNodeView{
			node.id, &node.group, node.zone, node.host, node.getAddress(), filepath.Join(d.getNodeDirectory(node), nodeConfigFile),
		}
		if node.isSpare {
			view.Group = nil
		}
		return view
	})
	err := in.printResult(map[string]any{"nodes": views}, func(table *textTable) {
		table.addRow("NODE", "GROUP", "ZONE", "ADDRESS", "CONFIGURATION")
		for _, view := range views {
			var group any = "spare"
			if view.Group != nil {
				group = *view.Group
			}
			table.addRow(view.ID, group, cmp.Or(view.Zone, "-"), view.Address, view.ConfigFile)
		}
	})
	fmt.Fprintf(in.stderr, `
Copy hosts/HOST/ to each host, and run "bulkmover node --config node-ID/node.conf" there for each node. Then:
  . %s
  bulkmover status
`, quoteForShell(filepath.Join(d.outputDirectory, "env.sh")))
	return err
}
