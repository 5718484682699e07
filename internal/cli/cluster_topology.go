package cli

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

const (
	replicasPerGroup = 3
	// httpPortOffset separates a node's HTTP port from its gRPC port.
	httpPortOffset = 1000
	maxNodePort    = 65535 - httpPortOffset
)

type plannedNode struct {
	id, group uint64
	host      string
	port      int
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
	// usedPorts has the gRPC and HTTP ports of each host.
	usedPorts map[string][]int
}

func newTopology(basePort int, existing ...existingNode) *topology {
	t := &topology{basePort: basePort, existing: existing, usedPorts: map[string][]int{}}
	for _, node := range existing {
		for _, peer := range node.peers {
			t.usedPorts[peer.host] = append(t.usedPorts[peer.host], peer.port, peer.port+httpPortOffset)
		}
	}
	return t
}

// addGroup appends a group with one node for each HOST or HOST:PORT.
func (t *topology) addGroup(id uint64, addresses []string) error {
	switch {
	case len(t.groups) == 0 && id != 0:
		return fmt.Errorf("the first group is %d; it must be the control group, 0", id)
	case slices.ContainsFunc(t.groups, func(group []plannedNode) bool { return group[0].group == id }):
		return fmt.Errorf("group %d is listed twice", id)
	case len(addresses) == 0:
		return fmt.Errorf("group %d has no hosts", id)
	}
	members := t.existing.listMembers(id)
	isNew := members == nil
	for _, address := range addresses {
		t.nodeCount++
		if err := t.checkExistingNode(t.nodeCount, id, address); err != nil {
			return err
		}
		if isNew {
			host, port, err := t.assignPort(address)
			if err != nil {
				return err
			}
			members = append(members, plannedNode{id: t.nodeCount, group: id, host: host, port: port})
		}
	}
	t.groups = append(t.groups, members)
	if host := statustext.FindCriticalHost(mapSlice(members, plannedNode.getAddress)); isNew && host != "" {
		return fmt.Errorf("group %d would lose its majority if host %s failed; put its nodes on more hosts", id, host)
	}
	return nil
}

// checkExistingNode refuses another group or address for an existing node, since neither ever changes.
func (t *topology) checkExistingNode(id, group uint64, address string) error {
	node, path, isFound := t.existing.findNode(id)
	isSameAddress := strings.EqualFold(address, node.host) || strings.EqualFold(address, node.getAddress())
	if !isFound || node.group == group && isSameAddress {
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

// spreadGroups adds the control group and dataGroupCount more, taking hosts in rotation.
func (t *topology) spreadGroups(hosts []string, dataGroupCount int) error {
	if distinct := slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) < replicasPerGroup ||
		len(distinct) < len(hosts) {
		return fmt.Errorf("--hosts is %q; expected at least %d hosts, all distinct", hosts, replicasPerGroup)
	}
	for group := range dataGroupCount + 1 {
		var addresses []string
		for replica := range replicasPerGroup {
			addresses = append(addresses, strings.TrimSpace(hosts[(group*replicasPerGroup+replica)%len(hosts)]))
		}
		if err := t.addGroup(uint64(group), addresses); err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
	}
	return nil
}

// readFile adds a group for each line "GROUP HOST[:PORT]...".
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
