//go:build !linux

package client

import "net"

// getAcknowledgedBytes is implemented only for Linux.
func getAcknowledgedBytes(net.Conn) (byteCount int64, isKnown bool) { return 0, false }
