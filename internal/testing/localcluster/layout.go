package localcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/base/strictjson"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	formatVersion = 1
	layoutFile    = "layout.json"

	nodesPerGroup = 3
	maxGroupCount = 3000
	// firstExtraNodeID is above the ID of any initial member, so that groups can be added after AddNode.
	firstExtraNodeID = 10001

	portsPerGroup  = 10
	httpPortOffset = 5
	// sparesPerPortRange spares take the ports that follow those of a group's nodes.
	sparesPerPortRange = 2
	maxSpareCount      = 1000
)

// zoneNames has an element for each node of a group.
var zoneNames = [nodesPerGroup]string{"a", "b", "c"}

// layout is what must not change between runs: nodes store their cluster ID and their peers' addresses.
type layout struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	BasePort      int    `json:"base_port"`
	// Nodes is in order of ID.
	Nodes []layoutNode `json:"nodes"`
}

type layoutNode struct {
	ID       uint64 `json:"id"`
	Group    uint64 `json:"group"`
	Port     int    `json:"port"`
	HTTPPort int    `json:"http_port"`
	Zone     string `json:"zone,omitempty"`
	// IsSpare makes Group meaningless.
	IsSpare bool `json:"spare,omitempty"`
}

// isInitialMember reports whether the node was a member of its group from the start.
func isInitialMember(id uint64) bool { return id < firstExtraNodeID }

func (l *layout) listAddresses(isSelected func(layoutNode) bool) (addresses []string) {
	for _, node := range l.Nodes {
		if isSelected(node) {
			addresses = append(addresses, formatAddress(node.Port))
		}
	}
	return addresses
}

func (l *layout) listControlAddresses() []string {
	return l.listAddresses(func(node layoutNode) bool { return node.Group == 0 && !node.IsSpare })
}

func (l *layout) listSpareAddresses() []string {
	return l.listAddresses(func(node layoutNode) bool { return node.IsSpare })
}

// listEndpoints includes the spares, which lead to the control group also once they have replaced all of its nodes.
func (l *layout) listEndpoints() []string {
	return append(l.listControlAddresses(), l.listSpareAddresses()...)
}

func (l *layout) getNextExtraID() uint64 { return max(firstExtraNodeID, l.Nodes[len(l.Nodes)-1].ID+1) }

// formatPeers returns the --peers value of self: the initial members, and the extra nodes up to self. A spare
// lists only itself.
func (l *layout) formatPeers(self layoutNode) string {
	var peers []string
	for _, node := range l.Nodes {
		if node == self || !node.IsSpare && !self.IsSpare && node.Group == self.Group && (isInitialMember(node.ID) || node.ID < self.ID) {
			peers = append(peers, fmt.Sprintf("%d=%s", node.ID, formatAddress(node.Port)))
		}
	}
	return strings.Join(peers, ",")
}

// prepareLayout loads or creates the layout, adds the missing groups and reserves every port. It
// saves the layout only if all ports are free.
func (c *Cluster) prepareLayout() error {
	if err := c.loadLayout(); err != nil {
		return err
	}
	for _, node := range c.layout.Nodes {
		if err := c.ports.reserveNodePorts(&node); err != nil {
			return fmt.Errorf("%w; the ports of the cluster in %s cannot change", err, c.config.Directory)
		}
	}
	if err := c.addGroupsThrough(c.config.GroupCount); err != nil {
		return err
	}
	for len(c.layout.listSpareAddresses()) < c.config.SpareCount {
		if _, err := c.addSpare(); err != nil {
			return err
		}
	}
	return c.saveLayout()
}

// addSpare reserves the ports of one more spare.
func (c *Cluster) addSpare() (layoutNode, error) {
	index := len(c.layout.listSpareAddresses())
	node := layoutNode{ID: c.layout.getNextExtraID(), IsSpare: true}
	return c.appendNode(node, index, portsPerGroup*(index/sparesPerPortRange)+nodesPerGroup+index%sparesPerPortRange+1)
}

// appendNode gives node the zone of index and the port at portOffset, and reserves its ports.
func (c *Cluster) appendNode(node layoutNode, index, portOffset int) (layoutNode, error) {
	if c.config.HasZones {
		node.Zone = zoneNames[index%len(zoneNames)]
	}
	if c.layout.BasePort != 0 {
		node.Port = c.layout.BasePort + portOffset
		node.HTTPPort = node.Port + httpPortOffset
	}
	if err := c.ports.reserveNodePorts(&node); err != nil {
		return node, fmt.Errorf("%w; free the port or select another base port than %d", err, c.layout.BasePort)
	}
	c.layout.Nodes = append(c.layout.Nodes, node)
	slices.SortFunc(c.layout.Nodes, func(a, b layoutNode) int { return cmp.Compare(a.ID, b.ID) })
	return node, nil
}

// countInitialMembers returns nodesPerGroup times the number of groups, the control group included.
func (l *layout) countInitialMembers() (count int) {
	for _, node := range l.Nodes {
		if isInitialMember(node.ID) {
			count++
		}
	}
	return count
}

// addGroupsThrough adds the missing groups up to lastGroup, and reserves their ports.
func (c *Cluster) addGroupsThrough(lastGroup int) error {
	for index := c.layout.countInitialMembers(); index < nodesPerGroup*(lastGroup+1); index++ {
		group := index / nodesPerGroup
		node := layoutNode{ID: uint64(index + 1), Group: uint64(group)}
		if _, err := c.appendNode(node, index, portsPerGroup*group+index%nodesPerGroup+1); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) loadLayout() error {
	path := filepath.Join(c.config.Directory, layoutFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		c.layout = layout{FormatVersion: formatVersion, ClusterID: "local-" +
			strings.ToLower(rand.Text()[:10]), BasePort: c.config.BasePort}
		return nil
	}
	if err != nil {
		return err
	}
	if err := strictjson.Unmarshal(content, &c.layout); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	if c.layout.FormatVersion != formatVersion {
		return fmt.Errorf("%s has format version %d; expected %d", path, c.layout.FormatVersion, formatVersion)
	}
	return nil
}

func (c *Cluster) saveLayout() error {
	return durablefs.WriteJSON(vfs.Default, filepath.Join(c.config.Directory, layoutFile), c.layout)
}
