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
	"sync"
	"time"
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
}

type lookup struct {
	// done is closed once addresses and err are set.
	done      chan struct{}
	addresses []string
	err       error
}

var sharedDialer = &dialer{lookUpHost: net.DefaultResolver.LookupHost}

// Dial connects to hostPort, at the first of the host's addresses that accepts.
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
	var failures []error
	for index, address := range addresses {
		var attempt net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			// An address that drops packets must leave time for the others.
			attempt.Timeout = time.Until(deadline) / time.Duration(len(addresses)-index)
		}
		socket, err := attempt.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err == nil {
			return socket, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func (d *dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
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
