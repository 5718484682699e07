// Package nodelist validates, compares and converts the lists of a group's nodes.
package nodelist

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// ValidateNodes returns a refusal unless nodes can be the members of a group.
func ValidateNodes(nodes []*bulkmoverpb.NodeAddress) error {
	if len(nodes) == 0 {
		return bulkmoverpb.NewInvalid("a group needs at least 1 node")
	}
	seenIDs, seenAddresses := map[uint64]bool{}, map[string]bool{}
	for _, node := range nodes {
		if node.GetId() == 0 {
			return bulkmoverpb.NewInvalid("the node at address %q has ID 0; node IDs start at 1", node.GetAddress())
		}
		host, port, splitError := net.SplitHostPort(node.Address)
		portNumber, parseError := strconv.ParseUint(port, 10, 16)
		switch {
		case splitError != nil || parseError != nil || host == "" || portNumber == 0:
			return bulkmoverpb.NewInvalid("node %d has address %q; it must be HOST:PORT", node.Id, node.Address)
		case seenIDs[node.Id]:
			return bulkmoverpb.NewInvalid("node ID %d is listed twice", node.Id)
		case seenAddresses[node.Address]:
			return bulkmoverpb.NewInvalid("address %s is listed twice", node.Address)
		}
		seenIDs[node.Id], seenAddresses[node.Address] = true, true
	}
	return nil
}

// SortNodes returns a copy of nodes in order of ID.
func SortNodes(nodes []*bulkmoverpb.NodeAddress) []*bulkmoverpb.NodeAddress {
	return slices.SortedFunc(slices.Values(nodes),
		func(a, b *bulkmoverpb.NodeAddress) int { return cmp.Compare(a.Id, b.Id) })
}

// ListMembers returns the nodes of status in order of ID.
func ListMembers(status *bulkmoverpb.GroupStatus) []*bulkmoverpb.NodeAddress {
	var nodes []*bulkmoverpb.NodeAddress
	for _, node := range status.Nodes {
		nodes = append(nodes, &bulkmoverpb.NodeAddress{Id: node.Id, Address: node.Address})
	}
	return SortNodes(nodes)
}

// ListLearnerIDs returns, in order, the IDs of the nodes of status that do not vote.
func ListLearnerIDs(status *bulkmoverpb.GroupStatus) (ids []uint64) {
	for _, node := range status.Nodes {
		if !node.Voter {
			ids = append(ids, node.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ListVoters returns the nodes of record that are not learners.
func ListVoters(record *clusterpb.GroupRecord) []*bulkmoverpb.NodeAddress {
	return slices.DeleteFunc(slices.Clone(record.Nodes),
		func(node *bulkmoverpb.NodeAddress) bool { return slices.Contains(record.LearnerIds, node.Id) })
}

// ListCallAddresses returns the addresses of a group's nodes, those of its voters first.
func ListCallAddresses(record *clusterpb.GroupRecord) []clusterpb.PeerAddress {
	nodes := ListVoters(record)
	for _, node := range record.Nodes {
		if !ContainsNode(nodes, node.Id) {
			nodes = append(nodes, node)
		}
	}
	return ListPeerAddresses(record.Id, nodes)
}

// ListPeerAddresses returns the address for a call to each of nodes in groupID.
func ListPeerAddresses(groupID uint64, nodes []*bulkmoverpb.NodeAddress) []clusterpb.PeerAddress {
	return (&clusterpb.GroupAddress{Id: groupID, Nodes: nodes}).ListAddresses()
}

// ListAddresses returns the host and port of each of nodes.
func ListAddresses(nodes []*bulkmoverpb.NodeAddress) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// FormatNodes returns nodes as text for a message.
func FormatNodes(nodes []*bulkmoverpb.NodeAddress) string {
	parts := make([]string, len(nodes))
	for index, node := range nodes {
		parts[index] = fmt.Sprintf("%d=%s", node.Id, node.Address)
	}
	return strings.Join(parts, ",")
}

// ContainsNode reports whether one of nodes has id.
func ContainsNode(nodes []*bulkmoverpb.NodeAddress, id uint64) bool {
	return slices.ContainsFunc(nodes, func(node *bulkmoverpb.NodeAddress) bool { return node.Id == id })
}

// IsSameNode reports whether a and b have the same ID and address.
func IsSameNode(a, b *bulkmoverpb.NodeAddress) bool {
	return a.Id == b.Id && a.Address == b.Address
}

// HasSameNodes reports whether a and b have the same nodes in the same order.
func HasSameNodes(a, b []*bulkmoverpb.NodeAddress) bool {
	return slices.EqualFunc(a, b, IsSameNode)
}
