package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

const (
	replicasPerGroup = 3
	// httpPortOffset separates a node's HTTP port from its gRPC port.
	httpPortOffset = 1000
	maxNodePort    = 65535 - httpPortOffset
	// firstSpareID leaves the IDs from 10001 to the nodes that an operator adds.
	firstSpareID = 20001
)

type plannedNode struct {
	id, group uint64
	host      string
	port      int
	zone      string
	// isSpare makes group meaningless.
	isSpare bool
}

func (n plannedNode) getAddress() string { return net.JoinHostPort(n.host, strconv.Itoa(n.port)) }

// errPlacementChanged is the error of arguments that are valid, but contradict the existing files.
var errPlacementChanged = errors.New("keep the original placement of existing groups, and add groups after them")

// topology assigns node IDs and ports in the order of addGroup, so that more groups change no earlier node.
type topology struct {
	basePort int
	existing existingNodes
	// groups[0] is the control group. An existing group has its present members, which may have replaced the planned.
	groups    [][]plannedNode
	nodeCount uint64
	// spares has the listed ones, whether or not a group has taken them since.
	spares []plannedNode
	// zones has the zone of each host that the arguments have named, or "".
	zones map[string]string
	// usedPorts has the gRPC and HTTP ports of each host.
	usedPorts map[string][]int
}

func newTopology(basePort int, existing ...existingNode) *topology {
	t := &topology{basePort: basePort, existing: existing, usedPorts: map[string][]int{}, zones: map[string]string{}}
	for _, node := range existing {
		for _, peer := range node.peers {
			t.usedPorts[peer.host] = append(t.usedPorts[peer.host], peer.port, peer.port+httpPortOffset)
		}
	}
	return t
}

// parseLocation splits HOST[:PORT][@ZONE]. A host has one zone, and either every host has one or none.
func (t *topology) parseLocation(location string) (address, zone string, err error) {
	address, zone, hasZone := strings.Cut(strings.TrimSpace(location), "@")
	if hasZone && zone == "" {
		return "", "", fmt.Errorf("%q has no zone after the @", location)
	}
	if err := failuredomain.ValidateZone(zone); err != nil {
		return "", "", err
	}
	host := getHost(address)
	// "dev --spares" takes a count.
	if host != "" && strings.Trim(host, "0123456789") == "" {
		return "", "", fmt.Errorf("%q is a number; expected a list of host names or IP addresses", host)
	}
	for otherHost, otherZone := range t.zones {
		if otherHost == host && otherZone != zone {
			return "", "", fmt.Errorf("host %s is in zone %q and in zone %q", host, otherZone, zone)
		} else if (otherZone == "") != (zone == "") {
			return "", "", fmt.Errorf("%q and an earlier host differ in having a zone; give every host one, as HOST@ZONE", location)
		}
	}
	t.zones[host] = zone
	return address, zone, nil
}

// getHost returns the host of HOST[:PORT], in lower case.
func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.ToLower(address)
}

func (n plannedNode) hasAddress(address string) bool {
	return strings.EqualFold(address, n.host) || strings.EqualFold(address, n.getAddress())
}

// addGroup appends a group with one node for each HOST[:PORT][@ZONE].
func (t *topology) addGroup(id uint64, locations []string) error {
	switch {
	case len(t.groups) == 0 && id != 0:
		return fmt.Errorf("the first group is %d; it must be the control group, 0", id)
	case slices.ContainsFunc(t.groups, func(group []plannedNode) bool { return group[0].group == id }):
		return fmt.Errorf("group %d is listed twice", id)
	case len(locations) == 0:
		return fmt.Errorf("group %d has no hosts", id)
	}
	members := t.existing.listMembers(id)
	isNew := members == nil
	for _, location := range locations {
		address, zone, err := t.parseLocation(location)
		if err != nil {
			return err
		}
		t.nodeCount++
		if err := t.checkExistingNode(t.nodeCount, id, address); err != nil {
			return err
		}
		if isNew {
			host, port, err := t.assignPort(address)
			if err != nil {
				return err
			}
			members = append(members, plannedNode{id: t.nodeCount, group: id, host: host, port: port, zone: zone})
		}
	}
	t.groups = append(t.groups, members)
	voters := mapSlice(members, func(node plannedNode) *bulkmoverpb.NodeStatus {
		return &bulkmoverpb.NodeStatus{Address: node.getAddress(), Zone: node.zone, Voter: true}
	})
	if host := failuredomain.Host.FindCritical(voters); isNew && host != "" {
		return fmt.Errorf("group %d would lose its majority if host %s failed; put its nodes on more hosts", id, host)
	}
	if zone := failuredomain.Zone.FindCritical(voters); isNew && zone != "" {
		return fmt.Errorf("group %d would lose its majority if zone %s failed; put its nodes in more zones", id, zone)
	}
	return nil
}

// addSpares must follow the groups. A location that an existing spare has stands for that spare, once.
func (t *topology) addSpares(locations []string) error {
	nextID := uint64(firstSpareID)
	for _, node := range t.existing {
		nextID = max(nextID, node.id+1)
	}
	for _, location := range locations {
		address, zone, err := t.parseLocation(location)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(t.existing, func(node existingNode) bool {
			return node.isSpare && node.hasAddress(address) && !slices.Contains(t.spares, node.plannedNode)
		}); index >= 0 {
			t.spares = append(t.spares, t.existing[index].plannedNode)
			continue
		}
		host, port, err := t.assignPort(address)
		if err != nil {
			return err
		}
		t.spares = append(t.spares, plannedNode{id: nextID, host: host, port: port, zone: zone, isSpare: true})
		nextID++
	}
	return nil
}

// checkExistingNode refuses another group or address for an existing node, since neither ever changes.
func (t *topology) checkExistingNode(id, group uint64, address string) error {
	node, path, isFound := t.existing.findNode(id)
	if !isFound || node.group == group && node.hasAddress(address) {
		return nil
	}
	return fmt.Errorf("%s has node %d at %s in group %d, but these arguments give %s in group %d; %w",
		path, id, node.getAddress(), node.group, address, group, errPlacementChanged)
}

func (t *topology) assignPort(address string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(address)
	hasPort := err == nil
	if !hasPort {
		host, portText = address, strconv.Itoa(t.basePort)
	}
	host = strings.ToLower(host)
	if err := security.ValidateHost(host); err != nil {
		return "", 0, err
	}
	isUsed := func(port int) bool {
		return slices.Contains(t.usedPorts[host], port) || slices.Contains(t.usedPorts[host], port+httpPortOffset)
	}
	port, err = strconv.Atoi(portText)
	for !hasPort && isUsed(port) {
		port++
	}
	if err != nil || port < 1 || port > maxNodePort {
		return "", 0, fmt.Errorf("%q needs a port of 1 to %d, since HTTP uses the port %d higher",
			address, maxNodePort, httpPortOffset)
	}
	if isUsed(port) {
		return "", 0, fmt.Errorf("port %d or HTTP port %d of host %s belongs to an earlier node",
			port, port+httpPortOffset, host)
	}
	t.usedPorts[host] = append(t.usedPorts[host], port, port+httpPortOffset)
	return host, port, nil
}

// spreadGroups adds the control group and dataGroupCount more on hosts, which are HOST[@ZONE].
func (t *topology) spreadGroups(hosts []string, dataGroupCount int) error {
	if distinct := slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) < replicasPerGroup ||
		len(distinct) < len(hosts) {
		return fmt.Errorf("--hosts is %q; expected at least %d hosts, all distinct", hosts, replicasPerGroup)
	}
	// queues has the hosts of each zone, in the order of their first mention. A host without a zone has its own.
	var queues []*hostQueue
	for _, location := range hosts {
		_, zone, err := t.parseLocation(location)
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		index := slices.IndexFunc(queues, func(queue *hostQueue) bool { return zone != "" && queue.zone == zone })
		if index < 0 {
			index, queues = len(queues), append(queues, &hostQueue{zone: zone})
		}
		queues[index].locations = append(queues[index].locations, location)
	}
	if len(queues) < replicasPerGroup {
		return fmt.Errorf("--hosts has %d zones; a group that survives the loss of one needs %d", len(queues), replicasPerGroup)
	}
	for group := range dataGroupCount + 1 {
		var locations []string
		for _, queue := range slices.SortedStableFunc(slices.Values(queues), compareQueues)[:replicasPerGroup] {
			locations = append(locations, queue.locations[queue.takenCount%len(queue.locations)])
			queue.takenCount++
		}
		if err := t.addGroup(uint64(group), locations); err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
	}
	return nil
}

// hostQueue gives out the hosts of one zone in rotation.
type hostQueue struct {
	zone       string
	locations  []string
	takenCount int
}

// compareQueues puts the zone first whose next host has the fewest nodes, and then the one with the most such hosts.
func compareQueues(a, b *hostQueue) int {
	countEmptiestHosts := func(queue *hostQueue) int { return len(queue.locations) - queue.takenCount%len(queue.locations) }
	return cmp.Or(cmp.Compare(a.takenCount/len(a.locations), b.takenCount/len(b.locations)),
		cmp.Compare(countEmptiestHosts(b), countEmptiestHosts(a)))
}

// readFile adds a group for each line "GROUP HOST[:PORT][@ZONE]...".
func (t *topology) readFile(path string) error {
	err := visitLines(path, func(line string) error {
		fields := strings.FieldsFunc(trimComment(line),
			func(character rune) bool { return unicode.IsSpace(character) || character == ',' })
		if len(fields) > 0 {
			if id, err := strconv.ParseUint(fields[0], 10, 64); err == nil {
				return t.addGroup(id, fields[1:])
			}
		}
		return errors.New(`expected a group ID and its hosts, as in "1 db1 db2 db3"`)
	})
	if err == nil && len(t.groups) < 2 {
		return fmt.Errorf("%s lists %d groups; expected the control group, 0, and at least one data group",
			path, len(t.groups))
	}
	return err
}
