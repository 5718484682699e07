// Package failuredomain finds the zones and hosts without which a group has no majority. Such a domain is critical.
package failuredomain

import (
	"fmt"
	"net"
	"regexp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

var zonePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,62}$`)

// ValidateZone accepts a zone's name, and "" for no zone.
func ValidateZone(zone string) error {
	if zone != "" && !zonePattern.MatchString(zone) {
		return fmt.Errorf("zone %.80q must have 1 to 63 ASCII letters, digits and ._/-, and start with a letter or a digit", zone)
	}
	return nil
}

// Kind is a way to divide nodes into failure domains.
type Kind struct {
	Name string
	// GetDomain returns "" for a node that shares its domain with no other.
	GetDomain func(*messagepb.NodeStatus) string
}

var (
	// Zone divides nodes by their --zone.
	Zone = Kind{"zone", (*messagepb.NodeStatus).GetZone}
	// Host divides nodes by the host of their address. It ignores loopback, where a group can only be a test.
	Host = Kind{"host", getRemoteHost}
	// Kinds has every kind.
	Kinds = []Kind{Zone, Host}
)

func getRemoteHost(node *messagepb.NodeStatus) string {
	host, _, _ := net.SplitHostPort(node.GetAddress())
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}

// CountVoters returns the number of voters among nodes that are in domain; 0 for "".
func (k Kind) CountVoters(nodes []*messagepb.NodeStatus, domain string) (voterCount int) {
	for _, node := range nodes {
		if node.Voter && domain != "" && k.GetDomain(node) == domain {
			voterCount++
		}
	}
	return voterCount
}

// isCritical requires several voters in domain, because a group of one or two depends on each of its nodes anyway.
func (k Kind) isCritical(nodes []*messagepb.NodeStatus, domain string) bool {
	voterCount := 0
	for _, node := range nodes {
		if node.Voter {
			voterCount++
		}
	}
	count := k.CountVoters(nodes, domain)
	return count > 1 && 2*count >= voterCount
}

// FindCritical returns a critical domain of the group with nodes, or "".
func (k Kind) FindCritical(nodes []*messagepb.NodeStatus) string {
	for _, node := range nodes {
		if k.isCritical(nodes, k.GetDomain(node)) {
			return k.GetDomain(node)
		}
	}
	return ""
}

// CheckReplacement returns an error if the domain of newNode becomes critical once it has replaced node oldID among nodes.
// That must not happen whether the group's other changes in progress are completed or abandoned.
func (k Kind) CheckReplacement(nodes []*messagepb.NodeStatus, oldID uint64, newNode *messagepb.NodeStatus) error {
	completed := slices.DeleteFunc(slices.Clone(nodes),
		func(node *messagepb.NodeStatus) bool { return node.Id == newNode.Id || node.ReplacesNodeId == oldID })
	abandoned := slices.DeleteFunc(slices.Clone(completed), func(node *messagepb.NodeStatus) bool { return !node.Voter && node.Id != oldID })
	replacement := &messagepb.NodeStatus{Id: newNode.Id, Address: newNode.Address, Zone: newNode.Zone, ReplacesNodeId: oldID}
	domain := k.GetDomain(newNode)
	for _, others := range [][]*messagepb.NodeStatus{completed, abandoned} {
		if !k.isCritical(listFinalVoters(others), domain) && k.isCritical(listFinalVoters(append(others, replacement)), domain) {
			return fmt.Errorf("with node %d in place of node %d, the group would lose its majority if %s %s failed",
				newNode.Id, oldID, k.Name, domain)
		}
	}
	return nil
}

// listFinalVoters returns the voters that the group has once each of nodes has joined, and has replaced its predecessor.
func listFinalVoters(nodes []*messagepb.NodeStatus) (voters []*messagepb.NodeStatus) {
	for _, node := range nodes {
		if !slices.ContainsFunc(nodes, func(other *messagepb.NodeStatus) bool { return other.ReplacesNodeId == node.Id }) {
			voters = append(voters, &messagepb.NodeStatus{Address: node.Address, Zone: node.Zone, Voter: true})
		}
	}
	return voters
}
