package security

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

// connection is in its owner's set from the end of its handshake until Close.
type connection struct {
	*tls.Conn
	owner *Credentials
	// serverHost is empty for an accepted connection.
	serverHost string
	chain      []*x509.Certificate

	// These are the result of verifyPeer. Only Watch uses them after register.
	verifiedBy *bundle
	identity   Identity
	expiry     time.Time
}

func (c *connection) verifyPeer(current *bundle) (err error) {
	c.verifiedBy = current
	c.identity, c.expiry, err = current.verifyChain(c.chain, c.serverHost)
	return err
}

func (c *connection) register() (net.Conn, credentials.AuthInfo, error) {
	info := authInfo{identity: c.identity}
	info.State, info.SecurityLevel = c.ConnectionState(), credentials.PrivacyAndIntegrity
	c.owner.connections.Store(c, nil)
	return c, info, nil
}

func (c *connection) closeIfInvalid(current *bundle, logger *slog.Logger) {
	if c.verifiedBy == current && !time.Now().After(c.expiry) {
		return
	}
	if err := c.verifyPeer(current); err != nil {
		logger.Warn("closing a connection whose certificate is no longer valid",
			"peer", c.RemoteAddr().String(), "error", err)
		_ = c.Close()
	}
}

// Write is called by one goroutine, with at most gRPC's write buffer.
func (c *connection) Write(data []byte) (byteCount int, err error) {
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	err = c.NetConn().(*batchingSocket).writeBatch(func() (err error) {
		byteCount, err = c.Conn.Write(data)
		return err
	})
	return byteCount, err
}

// Close omits the TLS close alert, whose write can block for seconds; HTTP/2 frames have their own lengths.
func (c *connection) Close() error {
	c.owner.connections.Delete(c)
	return c.NetConn().Close()
}
