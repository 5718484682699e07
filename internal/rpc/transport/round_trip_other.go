//go:build !linux

package transport

import (
	"net"
	"time"
)

func readMinRoundTrip(net.Conn) time.Duration { return 0 }
