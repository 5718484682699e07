package client

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getAcknowledgedBytes returns how many bytes the peer has acknowledged, if socket is an open TCP socket.
func getAcknowledgedBytes(socket net.Conn) (byteCount int64, isKnown bool) {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, false
	}
	raw, err := systemSocket.SyscallConn()
	if err != nil {
		return 0, false
	}
	err = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			byteCount, isKnown = int64(info.Bytes_acked), true
		}
	})
	return byteCount, isKnown && err == nil
}
