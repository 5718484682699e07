package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	maxPort = 65535
	// Free ports are drawn from below the default ephemeral ranges of Linux and macOS, so that no
	// outgoing connection takes the port of a node that is down.
	minFreePort, maxFreePort = 10000, 32767
	maxFreePortAttempts      = 1000
)

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// portReservations keeps other local clusters, in any process, from drawing a TCP port while its
// node is down. A reservation is a UDP socket with the same port number, which is never used.
type portReservations []net.PacketConn

// ReservePort fails unless port is free, and keeps every local cluster from drawing it until release.
func ReservePort(port int) (release func(), err error) {
	var reservations portReservations
	if !reservations.reservePort(port) {
		return nil, fmt.Errorf("port %d is reserved", port)
	}
	if err := checkPort(port); err != nil {
		reservations.releaseAll()
		return nil, err
	}
	return reservations.releaseAll, nil
}

// reserveNodePorts checks that the node's ports are free, and replaces a 0 with a free port.
func (r *portReservations) reserveNodePorts(node *layoutNode) (err error) {
	for _, port := range []*int{&node.Port, &node.HTTPPort} {
		if *port == 0 {
			*port, err = r.reserveFreePort()
		} else {
			r.reservePort(*port) // A UDP socket of another program does not stop the node.
			err = checkPort(*port)
		}
		if err != nil {
			return fmt.Errorf("node %d cannot listen: %w", node.ID, err)
		}
	}
	return nil
}

func (r *portReservations) reserveFreePort() (int, error) {
	for range maxFreePortAttempts {
		if port := minFreePort + rand.IntN(maxFreePort-minFreePort+1); r.reservePort(port) && checkPort(port) == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d in %d attempts",
		minFreePort, maxFreePort, maxFreePortAttempts)
}

func (r *portReservations) reservePort(port int) (isReserved bool) {
	socket, err := net.ListenPacket("udp", formatAddress(port))
	if err == nil {
		*r = append(*r, socket)
	}
	return err == nil
}

func (r *portReservations) releaseAll() {
	for _, socket := range *r {
		_ = socket.Close()
	}
	*r = nil
}

func checkPort(port int) error {
	// A process that is started meanwhile would keep the listener open until its exec, and so occupy the port.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
