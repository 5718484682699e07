package transport

import (
	"net"
	"time"
)

// A connection is busy if it has moved at least 1/busyConnectionDivisor of the bytes of the busiest.
const busyConnectionDivisor = 10

// MeasureClientRoundTrip returns the lowest round trip of the client connections that have been busy since the previous
// call. That is 0 if the kernel does not report one of them. isMeasured is false if none has moved a byte.
func (l *ConnectionLimiter) MeasureClientRoundTrip() (lowest time.Duration, isMeasured bool) {
	for index, socket := range l.listBusyClients() {
		if roundTrip := readMinRoundTrip(socket); index == 0 || roundTrip < lowest {
			lowest, isMeasured = roundTrip, true
		}
	}
	return lowest, isMeasured
}

func (l *ConnectionLimiter) listBusyClients() (sockets []net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var highestBytes int64
	for element := l.clients.Front(); element != nil; element = element.Next() {
		connection := element.Value.(*limitedConnection)
		highestBytes = max(highestBytes, connection.movedBytes.Load()-connection.measuredBytes)
	}
	for element := l.clients.Front(); element != nil; element = element.Next() {
		connection := element.Value.(*limitedConnection)
		recentBytes := connection.movedBytes.Load() - connection.measuredBytes
		if connection.measuredBytes += recentBytes; recentBytes > highestBytes/busyConnectionDivisor {
			sockets = append(sockets, connection.Conn)
		}
	}
	return sockets
}
