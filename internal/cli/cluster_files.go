package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	servernode "github.com/porchester-graph/bulkmover/internal/server/node"
)

// deployment is the input of "cluster init".
type deployment struct {
	clusterID, outputDirectory, dataDirectory string
	insecure                                  bool
	topology                                  *topology
}

func (d *deployment) getNodeDirectory(node plannedNode) string {
	return filepath.Join(d.outputDirectory, "hosts", node.host, node.getName())
}

func (n plannedNode) getName() string { return fmt.Sprintf("node-%d", n.id) }

// getEndpoints includes the spares, which lead to the control group also once they have replaced all of its nodes.
func (d *deployment) getEndpoints() string {
	return formatAddresses(slices.Concat(d.topology.groups[0], d.topology.spares))
}

func formatAddresses(nodes []plannedNode) string {
	return strings.Join(mapSlice(nodes, plannedNode.getAddress), ",")
}

// getListenHost selects every interface, since a host's name may resolve to another address on the host itself.
func (n plannedNode) getListenHost() string {
	if n.host == "localhost" || net.ParseIP(n.host).IsLoopback() {
		return n.host
	}
	return ""
}

// needsPermit is false for a node that is added to the files of a cluster, which can have started. The script is written
// last, so without it the existing files are those of an interrupted command.
func (d *deployment) needsPermit(node plannedNode) bool {
	_, err := os.Stat(filepath.Join(d.outputDirectory, scriptFile))
	return node.group == 0 && !node.isSpare && (len(d.topology.existing) == 0 || errors.Is(err, fs.ErrNotExist))
}

func (d *deployment) formatConfig(node plannedNode, group []plannedNode) string {
	peers := mapSlice(group, func(peer plannedNode) string { return fmt.Sprintf("%d=%s", peer.id, peer.getAddress()) })
	transportSecurity := "certs = ."
	if d.insecure {
		transportSecurity = "certs =\ninsecure = true"
	}
	placement, control := fmt.Sprintf("group = %d", node.group), d.getEndpoints()
	if node.isSpare {
		placement = "spare = true"
	} else if node.group == 0 {
		control = formatAddresses(group) // A new control group waits for every address in its control.
	}
	if node.zone != "" {
		placement += "\nzone = " + node.zone
	}
	if d.needsPermit(node) {
		placement += "\npermit-directory = " + permitDirectoryName
	}
	return fmt.Sprintf(`# The keys are the flags of "bulkmover node". A relative path starts at this file's directory.
cluster-id = "%s"
id = %d
%s
peers = %s
control = %s
listen = %s
http-listen = %s
data-directory = "%s"
%s
`, d.clusterID, node.id, placement, strings.Join(peers, ","), control,
		net.JoinHostPort(node.getListenHost(), strconv.Itoa(node.port)),
		net.JoinHostPort(node.getListenHost(), strconv.Itoa(node.port+httpPortOffset)),
		filepath.Join(d.dataDirectory, node.getName()), transportSecurity)
}

// listNewConfigs returns the content of each missing node.conf.
func (d *deployment) listNewConfigs() map[plannedNode]string {
	configs := map[plannedNode]string{}
	for _, group := range slices.AppendSeq(slices.Clone(d.topology.groups), slices.Chunk(d.topology.spares, 1)) {
		for _, node := range group {
			if !d.topology.existing.hasFile(node.id) {
				configs[node] = d.formatConfig(node, group)
			}
		}
	}
	return configs
}

func (d *deployment) writeFiles() error {
	if err := d.topology.existing.checkCompatible(d.clusterID, d.insecure); err != nil {
		return err
	}
	configs := d.listNewConfigs()
	adminDirectory := ""
	if !d.insecure {
		adminDirectory = filepath.Join(d.outputDirectory, string(security.RoleAdmin))
		if err := d.issueCertificates(configs); err != nil {
			return err
		}
	}
	for node, content := range configs {
		if err := os.MkdirAll(d.getNodeDirectory(node), 0o755); err != nil {
			return err
		}
		if d.needsPermit(node) {
			if err := servernode.WriteClusterPermit(filepath.Join(d.getNodeDirectory(node), permitDirectoryName), d.clusterID, node.id); err != nil {
				return err
			}
		}
		if err := os.WriteFile(filepath.Join(d.getNodeDirectory(node), nodeConfigFile), []byte(content),
			0o644); err != nil {
			return err
		}
	}
	script := fmt.Sprintf("export %s=%s\nexport %s=%s\nexport %s=%s\n", endpointsVariable, quoteForShell(d.getEndpoints()),
		clusterIDVariable, quoteForShell(d.clusterID), certificatesVariable, quoteForShell(adminDirectory))
	return os.WriteFile(filepath.Join(d.outputDirectory, scriptFile), []byte(script), 0o644)
}

func (d *deployment) issueCertificates(configs map[plannedNode]string) error {
	authorityDirectory := filepath.Join(d.outputDirectory, "ca")
	if _, err := os.Stat(authorityDirectory); err != nil && len(d.topology.existing) > 0 {
		return fmt.Errorf("the existing nodes trust only their own CA; restore it first: %w", err)
	}
	authority, err := security.OpenAuthority(authorityDirectory, d.clusterID)
	if err != nil {
		return err
	}
	requests := map[string]security.Request{}
	for _, role := range []security.Role{security.RoleAdmin, security.RoleClient, security.RoleMonitor} {
		directory := filepath.Join(d.outputDirectory, string(role))
		if _, err := security.Inspect(directory); errors.Is(err, fs.ErrNotExist) {
			requests[directory] = security.Request{Role: role, Name: string(role)}
		}
	}
	for node := range configs {
		// A probe on the node's own host dials localhost.
		hosts := slices.Compact([]string{node.host, "localhost"})
		requests[d.getNodeDirectory(node)] = security.Request{
			Role: security.RoleNode, Name: node.getName(), Hosts: hosts,
		}
	}
	for directory, request := range requests {
		request.Lifetime = security.DefaultCertificateLifetime
		if err := authority.Issue(directory, request); err != nil {
			return err
		}
	}
	return nil
}
