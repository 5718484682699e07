package cli

import (
	"cmp"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// existingNode is a node.conf that is in the output directory before "cluster init" runs. The operator may have
// edited it, or written it for a node that replaces another.
type existingNode struct {
	plannedNode
	path     string
	settings map[string]string
	// peers includes the node itself.
	peers []plannedNode
}

// existingNodes is in order of ID.
type existingNodes []existingNode

func readExistingNodes(outputDirectory string) (nodes existingNodes, _ error) {
	paths, err := fs.Glob(os.DirFS(outputDirectory), "hosts/*/node-*/"+nodeConfigFile)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		node := existingNode{path: filepath.Join(outputDirectory, path), settings: map[string]string{}}
		err := visitLines(node.path, func(line string) error {
			key, value, err := parseSetting(line)
			node.settings[key] = value
			return err
		})
		if err != nil {
			return nil, err
		}
		if err := node.parseMembership(); err != nil {
			return nil, fmt.Errorf("%s: %w", node.path, err)
		}
		nodes = append(nodes, node)
	}
	slices.SortFunc(nodes, func(a, b existingNode) int { return cmp.Compare(a.id, b.id) })
	return nodes, nil
}

func (n *existingNode) parseMembership() error {
	id, err := strconv.ParseUint(n.settings["id"], 10, 64)
	if err != nil {
		return fmt.Errorf("id: %w", err)
	}
	group, err := strconv.ParseUint(cmp.Or(n.settings["group"], "0"), 10, 64)
	if err != nil {
		return fmt.Errorf("group: %w", err)
	}
	peers, err := parsePeers(strings.Split(n.settings["peers"], ","))
	if err != nil {
		return err
	}
	for _, peer := range peers {
		host, portText, _ := net.SplitHostPort(peer.Address)
		port, err := strconv.Atoi(portText)
		if err != nil {
			return fmt.Errorf("peers has the address %q; expected HOST:PORT", peer.Address)
		}
		n.peers = append(n.peers, plannedNode{id: peer.Id, group: group, host: strings.ToLower(host), port: port})
		if peer.Id == id {
			n.plannedNode = n.peers[len(n.peers)-1]
			n.zone = n.settings["zone"]
			n.isSpare, _ = strconv.ParseBool(n.settings["spare"]) // The node refuses any other value.
		}
	}
	if n.id == 0 {
		return fmt.Errorf("peers is %q, which lacks the node's own id, %d", n.settings["peers"], id)
	}
	return nil
}

// findNode returns the node with id, which a file describes or lists as a peer.
func (nodes existingNodes) findNode(id uint64) (_ plannedNode, path string, isFound bool) {
	for _, node := range nodes {
		if index := slices.IndexFunc(node.peers, func(peer plannedNode) bool { return peer.id == id }); index >= 0 {
			return node.peers[index], node.path, true
		}
	}
	return plannedNode{}, "", false
}

// listMembers returns the peers of the group's newest node, or nil if the group has no file. A node that joins has a
// higher ID than the others, and its file has the latest membership.
func (nodes existingNodes) listMembers(group uint64) []plannedNode {
	for _, node := range slices.Backward(nodes) {
		if node.group == group && !node.isSpare {
			return mapSlice(node.peers, func(peer plannedNode) plannedNode {
				if index := slices.IndexFunc(nodes, func(other existingNode) bool { return other.id == peer.id }); index >= 0 {
					peer.zone = nodes[index].zone
				}
				return peer
			})
		}
	}
	return nil
}

func (nodes existingNodes) hasFile(id uint64) bool {
	return slices.ContainsFunc(nodes, func(node existingNode) bool { return node.id == id })
}

// checkCompatible returns an error unless a new node with these settings could connect to every existing one.
func (nodes existingNodes) checkCompatible(clusterID string, isInsecure bool) error {
	for _, node := range nodes {
		if actual := node.settings["cluster-id"]; actual != clusterID {
			return fmt.Errorf("%s: cluster-id is %q, but these arguments give %q", node.path, actual, clusterID)
		}
		if actual := node.settings["certs"]; (actual == "") != isInsecure {
			return fmt.Errorf("%s: certs is %q, but these arguments give --insecure=%t", node.path, actual, isInsecure)
		}
	}
	return nil
}
