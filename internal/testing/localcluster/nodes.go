package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	servernode "github.com/porchester-graph/bulkmover/internal/server/node"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// faultTimeout is how long SetFaults waits for a running node to apply its fault file.
const faultTimeout = 10 * time.Second

var errStopped = errors.New("the local cluster is stopped")

// StartNode starts a node that is down. It does not wait for the node to become ready.
func (c *Cluster) StartNode(id uint64) error { return c.StartNodeWithVariables(id) }

// StartNodeWithVariables is StartNode with more environment variables, each of the form NAME=VALUE.
func (c *Cluster) StartNodeWithVariables(id uint64, variables ...string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, err := c.getNodeLocked(id)
	if err != nil {
		return err
	}
	return c.startNodeLocked(node, variables...)
}

// SetBinary selects the executable for the later starts of a node, which need not exist yet. path must be absolute.
func (c *Cluster) SetBinary(id uint64, path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.binaries[id] = path
}

func (c *Cluster) startNodeLocked(node Node, variables ...string) error {
	if c.isStopped {
		return errStopped
	}
	if node.PID != 0 {
		return fmt.Errorf("node %d is already running with PID %d", node.ID, node.PID)
	}
	// An earlier release would refuse the flag.
	variables = append(variables, servernode.PermitDirectoryVariable+"="+c.getPermitDirectory(node.ID))
	process, err := startProcess(node, variables, func(err error) {
		c.mutex.Lock()
		isReady := c.isReady
		c.mutex.Unlock()
		if isReady && c.config.OnNodeExit != nil {
			c.config.OnNodeExit(node.ID, err)
		}
	})
	if err != nil {
		return err
	}
	c.processes[node.ID] = process
	return c.writeDescriptionLocked()
}

// AddNode starts an extra node with an empty disk for an existing group, on free ports. It becomes a
// member only through Admin.ReplaceNode. Extra nodes are numbered from 10001.
func (c *Cluster) AddNode(group uint64) (Node, error) { return c.AddNodeInZone(group, "") }

// AddNodeInZone is AddNode for a node with a zone.
func (c *Cluster) AddNodeInZone(group uint64, zone string) (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return Node{}, errStopped
	}
	if !slices.ContainsFunc(c.layout.Nodes, func(node layoutNode) bool { return node.Group == group }) {
		return Node{}, fmt.Errorf("the local cluster has no group %d", group)
	}
	entry := layoutNode{ID: c.layout.getNextExtraID(), Group: group, Zone: zone}
	if err := c.ports.reserveNodePorts(&entry); err != nil {
		return Node{}, err
	}
	c.layout.Nodes = append(c.layout.Nodes, entry)
	return c.startAddedNodeLocked(entry)
}

// AddSpare starts one more spare. It does not wait until the control group lists it.
func (c *Cluster) AddSpare() (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return Node{}, errStopped
	}
	entry, err := c.addSpare()
	if err != nil {
		return Node{}, err
	}
	return c.startAddedNodeLocked(entry)
}

func (c *Cluster) startAddedNodeLocked(entry layoutNode) (Node, error) {
	if err := c.saveLayout(); err != nil {
		return Node{}, err
	}
	if err := c.startNodeLocked(c.describeNodeLocked(entry)); err != nil {
		return Node{}, err
	}
	return c.describeNodeLocked(entry), nil
}

// StartGroup starts the nodes of one more data group. It joins the cluster only through Admin.AddGroup.
func (c *Cluster) StartGroup() (group uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return 0, errStopped
	}
	group = uint64(c.layout.countInitialMembers() / nodesPerGroup)
	if err = c.addGroupsThrough(int(group)); err == nil {
		err = c.saveLayout()
	}
	for _, node := range c.listNodesLocked() {
		if node.Group == group && err == nil {
			err = c.startNodeLocked(node)
		}
	}
	return group, err
}

// withRunningProcess calls action without holding c.mutex. It fails if the node is down.
func (c *Cluster) withRunningProcess(id uint64, action func(*process) error) error {
	c.mutex.Lock()
	process := c.processes[id]
	c.mutex.Unlock()
	if process == nil {
		return fmt.Errorf("the local cluster has no node %d", id)
	}
	if !process.isRunning() {
		return fmt.Errorf("node %d is not running: %w", id, process.newExitError())
	}
	return action(process)
}

// KillNode sends SIGKILL and waits for the node to exit.
func (c *Cluster) KillNode(id uint64) error {
	return c.withRunningProcess(id, func(p *process) error {
		p.kill()
		return nil
	})
}

// TerminateNode sends SIGTERM and waits for the node to exit. It reports an exit that was not clean.
func (c *Cluster) TerminateNode(id uint64) error {
	return c.withRunningProcess(id, (*process).terminate)
}

// PauseNode sends SIGSTOP.
func (c *Cluster) PauseNode(id uint64) error {
	return c.withRunningProcess(id, func(p *process) error { return p.setPaused(true) })
}

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(id uint64) error {
	return c.withRunningProcess(id, func(p *process) error { return p.setPaused(false) })
}

// SetFaults replaces a node's faults, which persist across its restarts; it sets
// faults.DataDirectory. It returns once the node has applied them, or at once if the node is down
// or paused, which applies them when it runs again.
func (c *Cluster) SetFaults(id uint64, faults faultinject.Faults) error {
	node, err := c.getFaultableNode(id)
	if err != nil {
		return err
	}
	faults.DataDirectory = node.DataDirectory
	if err := faultinject.WriteFaults(node.FaultFile, faults); err != nil {
		return err
	}
	for deadline := time.Now().Add(faultTimeout); err == nil || time.Now().Before(deadline); {
		c.mutex.Lock()
		process := c.processes[id]
		c.mutex.Unlock()
		if !process.isRunning() || process.isPaused.Load() {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), pollInterval)
		err = faultinject.WaitForFaults(ctx, node.FaultFile)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return err
}

// GetFaultStatus returns the node's counts of the faults that took effect.
func (c *Cluster) GetFaultStatus(id uint64) (faultinject.Status, error) {
	node, err := c.getFaultableNode(id)
	if err != nil {
		return faultinject.Status{}, err
	}
	return faultinject.ReadStatus(node.FaultFile)
}

func (c *Cluster) getFaultableNode(id uint64) (Node, error) {
	if !c.config.EnableFaults {
		return Node{}, fmt.Errorf("node %d has no fault file: Config.EnableFaults is false", id)
	}
	return c.GetNode(id)
}
