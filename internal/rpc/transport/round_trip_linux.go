package transport

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readMinRoundTrip returns the kernel's lowest recent round trip of a TCP socket, or 0. Unlike the mean, that does not
// rise with the queues of bulk work.
func readMinRoundTrip(socket net.Conn) (roundTrip time.Duration) {
	provider, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) {
		// The value is math.MaxUint32 until the first sample.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt != math.MaxUint32 {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}
