package clusterpb

import "github.com/porchester-graph/bulkmover/api/messagepb"

// NewGroupAddress returns the address of a group with these members.
func NewGroupAddress(group uint64, members []*Member) *GroupAddress {
	address := &GroupAddress{Id: group}
	for _, member := range members {
		address.Nodes = append(address.Nodes, &messagepb.NodeAddress{Id: member.NodeId, Address: member.Address})
	}
	return address
}

// ListAddresses returns the address of each node.
func (g *GroupAddress) ListAddresses() []PeerAddress {
	var addresses []PeerAddress
	for _, node := range g.GetNodes() {
		addresses = append(addresses, NewPeerAddress(g.Id, node.Id, node.Address))
	}
	return addresses
}

// NewRoute returns a route to the group that names no leader.
func (g *GroupAddress) NewRoute() *messagepb.Route {
	route := &messagepb.Route{Group: g.GetId()}
	for _, node := range g.GetNodes() {
		route.Addresses, route.NodeIds = append(route.Addresses, node.Address), append(route.NodeIds, node.Id)
	}
	return route
}

// ListRouteAddresses returns the address of each node that route names by ID.
func ListRouteAddresses(route *messagepb.Route) []PeerAddress {
	var addresses []PeerAddress
	for index := range min(len(route.GetNodeIds()), len(route.GetAddresses())) {
		addresses = append(addresses, NewPeerAddress(route.Group, route.NodeIds[index], route.Addresses[index]))
	}
	return addresses
}

// FindLeaderAddress returns the address of the leader that route names, or the zero address.
func FindLeaderAddress(route *messagepb.Route) PeerAddress {
	for _, address := range ListRouteAddresses(route) {
		if address.GetHostPort() == route.LeaderAddress {
			return address
		}
	}
	return PeerAddress{}
}
