package transport

import (
	"context"
	"net"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// localBufferBytes is the capacity of each direction of a local connection.
const localBufferBytes = 64 << 10

// GetLocalListener returns the listener of the node's connections to itself, which its server must serve. They stay
// in memory: the path to the node's own advertised address can cross a proxy, a NAT or a packet filter, and a cutover
// must not depend on it.
func (p *Pool) GetLocalListener() net.Listener { return p.local }

// AddLocalDialing returns a dial function that connects to the local listener for the node's own address, and
// otherwise calls dial.
func (p *Pool) AddLocalDialing(dial DialFunc) DialFunc {
	return func(ctx context.Context, hostPort string) (net.Conn, error) {
		if hostPort == p.config.Address.GetHostPort() {
			return p.local.DialContext(ctx)
		}
		return dial(ctx, hostPort)
	}
}

// selectDialer returns the dial function for address; nil selects gRPC's own.
func (p *Pool) selectDialer(address clusterpb.PeerAddress) func(context.Context, string) (net.Conn, error) {
	if clusterpb.NewTarget("", address) != clusterpb.NewTarget("", p.config.Address) {
		return p.config.Dial
	}
	return func(ctx context.Context, _ string) (net.Conn, error) { return p.local.DialContext(ctx) }
}
