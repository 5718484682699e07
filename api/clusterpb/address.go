package clusterpb

import "github.com/porchester-graph/bulkmover/api/bulkmoverpb"

// NewGroupAddress returns the address of a group with these members.
func NewGroupAddress(group uint64, members []*Member) *GroupAddress {
	address := &GroupAddress{Id: group}
	for _, member := range members {
		address.Nodes = append(address.Nodes, &bulkmoverpb.NodeAddress{Id: member.NodeId, Address: member.Address})
	}
	return address
}

// ListAddresses returns the address of each node.
func (g *GroupAddress) ListAddresses() []string {
	var addresses []string
	for _, node := range g.GetNodes() {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// NewRoute returns a route to the group that names no leader.
func (g *GroupAddress) NewRoute() *bulkmoverpb.Route {
	return &bulkmoverpb.Route{Group: g.GetId(), Addresses: g.ListAddresses()}
}
