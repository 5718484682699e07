// Package localcluster runs a cluster on loopback, one child process per node.
//
// A Cluster owns its directory, its ports and its processes until Stop. It never restarts a node by
// itself. On Linux the nodes are killed if the parent dies. The directory holds:
//
//	layout.json          the cluster ID and the nodes' ports; durable before any node starts
//	cluster.json         the running nodes, for scripts; written once the cluster is ready
//	certs/               the CA and a certificate directory for each role, if TLS is enabled
//	permits/ID/          a control node's one-time permit for a new cluster
//	node-ID/             a node's data directory
//	node-ID.log          its standard output and standard error
//	node-ID.faults.json  its fault file, if faults are enabled
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	servernode "github.com/porchester-graph/bulkmover/internal/server/node"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// DescriptionFile is the name of the file that describes a ready cluster to scripts.
const DescriptionFile = "cluster.json"

// Config describes a cluster.
type Config struct {
	// Binary is the path of the bulkmover executable.
	Binary    string
	Directory string
	// GroupCount is the number of data groups. If Directory already has more, all of them start.
	GroupCount int
	// SpareCount includes the spares that have joined a group. If Directory already has more, all of them start.
	SpareCount int
	// HasZones puts the nodes of each new group, and the new spares in rotation, in the zones a, b and c.
	HasZones bool
	// Group g listens on BasePort+10g+1 to BasePort+10g+3, and serves HTTP 5 ports higher; 0 selects
	// free ports. An existing Directory keeps the base port that it was created with.
	BasePort int
	// Profile is a faultinject profile for every node.
	Profile string
	// EnableFaults gives every node a fault file, for SetFaults.
	EnableFaults bool
	// TLS enables mutual TLS, which NewClient then uses. It is off because loopback needs no certificates
	// to be private to the machine; turn it on to measure or test a deployment (journal/tls.md).
	TLS bool
	// NodeArguments are appended to every node's command.
	NodeArguments []string
	// OnNodeExit, if set, is called from any goroutine when a node of a ready cluster exits other
	// than by KillNode, TerminateNode or Stop. err has the exit status and the end of the node's log.
	OnNodeExit func(id uint64, err error)
}

// Node describes one node.
type Node struct {
	ID uint64 `json:"id"`
	// Group is clusterpb.NoGroup while a spare waits, which is null in JSON.
	Group uint64 `json:"group"`
	Zone  string `json:"zone,omitempty"`
	// IsSpare stays set once the node has joined a group.
	IsSpare bool `json:"spare,omitempty"`
	// PID is 0 while the node is down.
	PID           int    `json:"pid"`
	Address       string `json:"address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory"`
	// Command starts the node with an intact, old or empty disk.
	Command []string `json:"command"`
	LogFile string   `json:"log_file"`
	// FaultFile is empty unless faults are enabled.
	FaultFile string `json:"fault_file,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (n Node) MarshalJSON() ([]byte, error) {
	type plainNode Node
	if n.Group != clusterpb.NoGroup {
		return json.Marshal(plainNode(n))
	}
	return json.Marshal(struct {
		plainNode
		Group *uint64 `json:"group"`
	}{plainNode: plainNode(n)})
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	// config has absolute paths.
	config      Config
	lock        io.Closer
	environment resources.Environment

	mutex  sync.Mutex
	layout layout
	ports  portReservations
	// processes holds the latest process of each node, running or not.
	processes          map[uint64]*process
	isReady, isStopped bool
	// binaries holds the arguments of SetBinary, by node ID.
	binaries map[uint64]string
}

// Start starts the control group and the data groups, and returns when each is registered, has a
// leader and has heard from all of its members. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	environment, err := resources.ReadEnvironment()
	if err != nil {
		return nil, err
	}
	binary, err := exec.LookPath(config.Binary)
	if err != nil {
		return nil, err
	}
	if config.Binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if err := durablefs.CreateDirectory(vfs.Default, config.Directory); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.Directory, "cluster.lock"))
	if errors.Is(err, fs.ErrPermission) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another local cluster: %w", config.Directory, err)
	}
	c := &Cluster{config: config, lock: lock, environment: environment, processes: map[uint64]*process{}, binaries: map[uint64]string{}}
	if err = c.startNodes(); err == nil {
		err = c.waitUntilReady(ctx)
	}
	if err != nil {
		_ = c.Stop() // err is the cause of any failure to stop.
		return nil, err
	}
	return c, nil
}

// Validate checks the values that need no access to the system.
func (c Config) Validate() error {
	maxBasePort := maxPort - portsPerGroup*max(c.GroupCount+1, (c.SpareCount+1)/sparesPerPortRange)
	switch {
	case c.Directory == "":
		return errors.New("the cluster directory is empty; a path is required")
	case c.GroupCount < 1 || c.GroupCount > maxGroupCount:
		return fmt.Errorf("the group count is %d; it must be 1 to %d", c.GroupCount, maxGroupCount)
	case c.SpareCount < 0 || c.SpareCount > maxSpareCount:
		return fmt.Errorf("the spare count is %d; it must be 0 to %d", c.SpareCount, maxSpareCount)
	case c.BasePort < 0 || c.BasePort > maxBasePort:
		return fmt.Errorf("the base port is %d; with %d groups it must be 0 to %d", c.BasePort, c.GroupCount, maxBasePort)
	}
	return faultinject.ValidateProfile(c.Profile)
}

func (c *Cluster) startNodes() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := removeIfPresent(filepath.Join(c.config.Directory, DescriptionFile)); err != nil {
		return err
	}
	_, layoutError := os.Stat(filepath.Join(c.config.Directory, layoutFile))
	if err := c.prepareLayout(); err != nil {
		return err
	}
	if err := c.preparePermits(errors.Is(layoutError, fs.ErrNotExist)); err != nil {
		return err
	}
	if err := c.issueCertificates(); err != nil {
		return err
	}
	for _, node := range c.listNodesLocked() {
		if c.config.EnableFaults {
			if err := removeIfPresent(node.FaultFile); err != nil {
				return err
			}
		}
		if err := c.startNodeLocked(node); err != nil {
			return err
		}
	}
	return nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetClusterID returns the ID that every node was started with.
func (c *Cluster) GetClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout.ClusterID
}

// GetBasePort returns the base port in use, which an existing directory determines.
func (c *Cluster) GetBasePort() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout.BasePort
}

// GetEndpoints returns the addresses of the control group and the spares.
func (c *Cluster) GetEndpoints() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout.listEndpoints()
}

// GetNodes returns every node in order of ID. Group g begins with nodes 3g+1 to 3g+3.
func (c *Cluster) GetNodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listNodesLocked()
}

// GetNode returns the node with the given ID.
func (c *Cluster) GetNode(id uint64) (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getNodeLocked(id)
}

func (c *Cluster) getNodeLocked(id uint64) (Node, error) {
	index := slices.IndexFunc(c.layout.Nodes, func(node layoutNode) bool { return node.ID == id })
	if index < 0 {
		return Node{}, fmt.Errorf("the local cluster has no node %d", id)
	}
	return c.describeNodeLocked(c.layout.Nodes[index]), nil
}

func (c *Cluster) listNodesLocked() []Node {
	nodes := make([]Node, len(c.layout.Nodes))
	for index, entry := range c.layout.Nodes {
		nodes[index] = c.describeNodeLocked(entry)
	}
	return nodes
}

func (c *Cluster) describeNodeLocked(entry layoutNode) Node {
	directory := filepath.Join(c.config.Directory, fmt.Sprintf("node-%d", entry.ID))
	node := Node{
		ID: entry.ID, Group: entry.Group, Address: formatAddress(entry.Port),
		HTTPAddress:   formatAddress(entry.HTTPPort),
		DataDirectory: directory, LogFile: directory + ".log", Zone: entry.Zone, IsSpare: entry.IsSpare,
	}
	placement, control := []string{"--group", strconv.FormatUint(node.Group, 10)}, c.layout.listEndpoints()
	if entry.IsSpare {
		node.Group, placement = servernode.ReadSpareGroup(directory), []string{"--spare"}
	} else if entry.Group == 0 {
		control = c.layout.listControlAddresses() // A new control group waits for every address in its --control.
	}
	if entry.Zone != "" {
		placement = append(placement, "--zone", entry.Zone)
	}
	if process := c.processes[node.ID]; process.isRunning() {
		node.PID = process.command.Process.Pid
	}
	node.Command = slices.Concat([]string{
		cmp.Or(c.binaries[node.ID], c.config.Binary), "node", "--cluster-id", c.layout.ClusterID,
		"--id", strconv.FormatUint(node.ID, 10),
	}, placement, []string{
		"--listen", node.Address, "--http-listen", node.HTTPAddress, "--data-directory", directory,
		"--peers", c.layout.formatPeers(entry), "--control", strings.Join(control, ","),
		// An empty value overrides the environment's certificate directory.
		"--certs=" + c.GetCertificateDirectory(security.RoleNode),
	})
	// The nodes share one machine or cgroup, so each gets a part of what a single node would.
	memoryBytes := max(c.environment.SelectMemoryLimit(len(c.layout.Nodes)), resources.MinMemoryBytes)
	node.Command = append(node.Command, "--memory-limit", fmt.Sprintf("%dMiB", memoryBytes>>20))
	if c.config.Profile != "" {
		node.Command = append(node.Command, "--profile", c.config.Profile)
	}
	if c.config.EnableFaults {
		node.FaultFile = directory + ".faults.json"
		node.Command = append(node.Command, "--fault-file", node.FaultFile)
	}
	node.Command = append(node.Command, c.config.NodeArguments...)
	return node
}

// writeDescriptionLocked replaces cluster.json, once the cluster is ready.
func (c *Cluster) writeDescriptionLocked() error {
	if !c.isReady {
		return nil
	}
	return durablefs.WriteJSON(vfs.Default, filepath.Join(c.config.Directory, DescriptionFile), struct {
		FormatVersion int      `json:"format_version"`
		ClusterID     string   `json:"cluster_id"`
		Endpoints     []string `json:"endpoints"`
		Nodes         []Node   `json:"nodes"`
	}{formatVersion, c.layout.ClusterID, c.layout.listEndpoints(), c.listNodesLocked()})
}

// Stop terminates every node, and releases the ports and the directory. It keeps the files. It
// reports the nodes that failed to exit cleanly; a second call does nothing.
func (c *Cluster) Stop() error {
	releasePorts, err := c.StopKeepingPorts()
	releasePorts()
	return err
}

// StopKeepingPorts is Stop for a directory that will be started again. No other local cluster draws its ports until
// releasePorts is called.
func (c *Cluster) StopKeepingPorts() (releasePorts func(), err error) {
	c.mutex.Lock()
	wasStopped := c.isStopped
	c.isStopped = true // From here on, processes and ports do not change.
	c.mutex.Unlock()
	if wasStopped {
		return func() {}, nil
	}
	results := make(chan error)
	for _, process := range c.processes {
		go func() { results <- errors.Join(process.terminate(), syncmarker.Remove(process.node.DataDirectory)) }()
	}
	var errs []error
	for range c.processes {
		errs = append(errs, <-results)
	}
	return c.ports.releaseAll, errors.Join(append(errs, c.lock.Close())...)
}

// BuildBinary builds the bulkmover executable into outputDirectory and returns its path. The working
// directory must be inside the module, as it is in a test.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, "bulkmover"))
	if err != nil {
		return "", err
	}
	const mainPackage = "github.com/porchester-graph/bulkmover/cmd/bulkmover"
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, mainPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build %s: %w\n%s", mainPackage, err, output)
	}
	return path, nil
}
