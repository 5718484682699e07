package faultinject

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
)

// preambleMagic includes the format version. Its first byte begins no HTTP/2 or TLS connection.
var preambleMagic = [4]byte{0xbf, 'f', 'i', 1}

// preamble is sent by a dialing node, and then by the node that accepts it.
type preamble struct {
	Magic         [4]byte
	NodeID, Group uint64
}

func (i *Injector) writePreamble(writer io.Writer) error {
	return binary.Write(writer, binary.BigEndian, preamble{preambleMagic, i.config.NodeID, i.group.Load()})
}

func readPreamble(reader io.Reader) (*preamble, error) {
	peer := &preamble{}
	if err := binary.Read(reader, binary.BigEndian, peer); err != nil {
		return nil, err
	}
	if peer.Magic != preambleMagic {
		return nil, fmt.Errorf("the preamble begins with %x; expected %x", peer.Magic, preambleMagic)
	}
	return peer, nil
}

// Dial connects to a node whose listener is wrapped by WrapListener.
func (i *Injector) Dial(ctx context.Context, address string) (net.Conn, error) {
	if i.faults.Load().FailDials {
		return nil, fmt.Errorf("dial %s: fail_dials is set", address)
	}
	socket, err := tcpdial.Dial(ctx, address)
	if err != nil || i.isPassThrough() {
		return socket, err
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	var peer *preamble
	if err = i.writePreamble(socket); err == nil {
		peer, err = readPreamble(socket)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("exchange preambles with %s, which must also have a profile or a fault file: %w",
			address, err)
	}
	return i.newConnection(socket, func() (*preamble, io.Reader, error) { return peer, socket, nil }), nil
}

// WrapListener returns base with the node's network limits and faults. It is for gRPC: the dialing
// side must send first, and an expired deadline ends a connection.
func (i *Injector) WrapListener(base net.Listener) net.Listener {
	if i.isPassThrough() {
		return base
	}
	return &limitedListener{Listener: base, injector: i}
}

type limitedListener struct {
	net.Listener
	injector *Injector
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.injector.newConnection(socket, func() (*preamble, io.Reader, error) {
		firstByte := make([]byte, 1)
		if _, err := io.ReadFull(socket, firstByte); err != nil {
			return nil, nil, err
		}
		input := io.MultiReader(bytes.NewReader(firstByte), socket)
		if firstByte[0] != preambleMagic[0] {
			return nil, input, nil
		}
		peer, err := readPreamble(input)
		if err != nil {
			return nil, nil, err
		}
		return peer, socket, l.injector.writePreamble(socket)
	}), nil
}

// link is the path between this node and the other end of a connection.
type link struct {
	// peer is nil for a client.
	peer            *preamble
	ingress, egress *rateQueue
	// delay is added to inbound bytes.
	delay time.Duration
}

func (i *Injector) newLink(peer *preamble) link {
	result := link{peer: peer, ingress: &i.ingress, egress: &i.egress}
	switch {
	case peer == nil:
	case peer.NodeID == i.config.NodeID:
		result.ingress, result.egress = new(rateQueue), new(rateQueue)
	case peer.Group == i.group.Load():
		result.delay = i.profile.intraGroupRoundTrip / 2
	default:
		result.delay = i.profile.interGroupRoundTrip / 2
	}
	return result
}

type direction int

const (
	inbound direction = iota
	outbound
)

func (l *link) isBlocked(faults *Faults, direction direction) bool {
	switch {
	case l.peer == nil:
		return faults.BlockClients
	case direction == inbound:
		return slices.Contains(faults.BlockInbound, l.peer.NodeID)
	default:
		return slices.Contains(faults.BlockOutbound, l.peer.NodeID)
	}
}

// SetGroup replaces Config.Group for later connections.
func (i *Injector) SetGroup(group uint64) { i.group.Store(group) }
