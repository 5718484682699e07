// Package tcpdial opens TCP connections with a name lookup that outlives the dial.
//
// Dials have short timeouts, so that a node reconnects soon after a network fault. A resolver needs 5 s to pass over
// a name server that is down. If each dial started a lookup of its own, none would succeed during such an outage.
package tcpdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

const (
	// lookupTimeout covers the resolver's defaults: two attempts of 5 s at each of three name servers.
	lookupTimeout = 35 * time.Second
	// answerLifetime keeps an answer until the next dial, if the dial that asked for it has timed out.
	answerLifetime = 2 * time.Second
)

// dialer shares the lookups of its dials.
type dialer struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	// lookups maps a host name to its *lookup, from the start until answerLifetime after an answer.
	lookups sync.Map
	// names maps a host name and port to its *dialedName.
	names sync.Map
}

// dialedName is the state of the dials to one host name and port.
type dialedName struct {
	mutex     sync.Mutex
	dialCount int
	// sockets keeps no socket alive. A wrapper that reported Close would hide the *net.TCPConn from gRPC.
	sockets []weak.Pointer[net.TCPConn]
	// isChecking is set from the start of closeOutdatedSockets until answerLifetime after its end.
	isChecking atomic.Bool
}

type lookup struct {
	// done is closed once addresses and err are set.
	done      chan struct{}
	addresses []string
	err       error
}

var sharedDialer = &dialer{lookUpHost: net.DefaultResolver.LookupHost}

// Dial connects to hostPort, at the first of the host's addresses that accepts. Each dial begins at the next address,
// because the kernel of a hung server accepts too.
func Dial(ctx context.Context, hostPort string) (net.Conn, error) {
	return sharedDialer.dial(ctx, hostPort)
}

func (d *dialer) dial(ctx context.Context, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	var name *dialedName
	if isName(host) {
		stored, _ := d.names.LoadOrStore(hostPort, &dialedName{})
		name = stored.(*dialedName)
		addresses = name.rotateAddresses(addresses)
	}
	var failures []error
	for index, address := range addresses {
		var attempt net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			// An address that drops packets must leave time for the others.
			attempt.Timeout = time.Until(deadline) / time.Duration(len(addresses)-index)
		}
		socket, err := attempt.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err == nil {
			if name != nil {
				name.addSocket(socket.(*net.TCPConn))
			}
			return socket, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

func (n *dialedName) rotateAddresses(addresses []string) []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	offset := n.dialCount % max(1, len(addresses))
	n.dialCount++
	return slices.Concat(addresses[offset:], addresses[:offset])
}

func (n *dialedName) addSocket(socket *net.TCPConn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets = slices.DeleteFunc(n.sockets, func(pointer weak.Pointer[net.TCPConn]) bool { return pointer.Value() == nil })
	n.sockets = append(n.sockets, weak.Make(socket))
}

// CloseOutdatedSockets looks up the name in hostPort again, and closes the process's sockets to it whose IP addresses it
// no longer has. Call it when a server seems to be the wrong one. It returns at once, and limits the rate of its lookups.
func CloseOutdatedSockets(hostPort string) { sharedDialer.closeOutdatedSockets(hostPort) }

func (d *dialer) closeOutdatedSockets(hostPort string) {
	stored, _ := d.names.Load(hostPort)
	name, isDialed := stored.(*dialedName)
	if !isDialed || name.isChecking.Swap(true) {
		return
	}
	go func() {
		defer time.AfterFunc(answerLifetime, func() { name.isChecking.Store(false) })
		name.mutex.Lock()
		sockets := slices.Clone(name.sockets)
		name.mutex.Unlock()
		host, _, _ := net.SplitHostPort(hostPort) // The dial has parsed it.
		addresses, err := d.resolveHost(context.Background(), host)
		if err != nil {
			return
		}
		for _, pointer := range sockets {
			if socket := pointer.Value(); socket != nil && !slices.ContainsFunc(addresses, newAddressMatcher(socket)) {
				_ = socket.Close()
			}
		}
	}()
}

func newAddressMatcher(socket *net.TCPConn) func(address string) bool {
	remote := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	return func(address string) bool {
		parsed, _ := netip.ParseAddr(address)
		return parsed.Unmap() == remote
	}
}

func (d *dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	if !isName(host) {
		return []string{host}, nil
	}
	stored, isShared := d.lookups.LoadOrStore(host, &lookup{done: make(chan struct{})})
	pending := stored.(*lookup)
	if !isShared {
		go d.runLookup(host, pending)
	}
	select {
	case <-pending.done:
		return pending.addresses, pending.err
	case <-ctx.Done():
		return nil, fmt.Errorf("no name server has answered the lookup of %s: %w", host, ctx.Err())
	}
}

func (d *dialer) runLookup(host string, pending *lookup) {
	defer close(pending.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	if pending.addresses, pending.err = d.lookUpHost(ctx, host); pending.err != nil {
		d.lookups.Delete(host)
		return
	}
	time.AfterFunc(answerLifetime, func() { d.lookups.Delete(host) })
}
