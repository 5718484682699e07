package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

const (
	// forwardedCallerHeader names the caller of a request that a node forwards.
	forwardedCallerHeader = "bulkmover-caller-bin"

	handshakeTimeout = 10 * time.Second
	// A refused connection is drained within these limits.
	drainTimeout  = time.Second
	maxDrainBytes = 64 << 10
)

// refusalLog limits the log lines of refused connections, whose clients dial again several times a second.
var refusalLog = rate.Sometimes{Interval: time.Second}

// transportCredentials implements credentials.TransportCredentials.
type transportCredentials struct{ *Credentials }

// authInfo is the result of a handshake.
type authInfo struct {
	credentials.TLSInfo
	identity Identity
}

// NewTransportCredentials returns the gRPC credentials for dialing and serving. They select plaintext if c is nil.
func (c *Credentials) NewTransportCredentials() credentials.TransportCredentials {
	if c == nil {
		return insecure.NewCredentials()
	}
	return transportCredentials{c}
}

// newTLSConfig leaves the verification of the peer's chain to the caller, which uses verifyChain.
func (b *bundle) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		Certificates:         []tls.Certificate{b.certificate},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &b.certificate, nil },
		ClientAuth:           tls.RequireAnyClientCert,
		InsecureSkipVerify:   true,
		// Connections are long-lived, and no peer shows a partly received message.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// newHandshake returns the record of a connection, and the configuration of a handshake that fills it in.
func (c *Credentials) newHandshake(serverHost string) (*connection, *tls.Config) {
	current := c.current.Load()
	secured := &connection{owner: c, serverHost: serverHost}
	config := current.newTLSConfig()
	config.ServerName, config.NextProtos = serverHost, []string{"h2"}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		secured.chain = state.PeerCertificates
		return secured.verifyPeer(current)
	}
	return secured, config
}

func (t transportCredentials) ClientHandshake(ctx context.Context, address string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return nil, nil, fmt.Errorf("address %q has no host to verify the node's certificate against", address)
	}
	_ = t.reload() // The previous certificates stay in use.
	secured, config := t.newHandshake(host)
	secured.Conn = tls.Client(&batchingSocket{Conn: socket}, config)
	if err := secured.HandshakeContext(ctx); errors.As(err, &tls.RecordHeaderError{}) {
		return nil, nil, errors.New("the node does not use TLS, but the caller has certificates")
	} else if err != nil {
		return nil, nil, err
	}
	return secured.register()
}

func (t transportCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	secured, config := t.newHandshake("")
	secured.Conn = tls.Server(&batchingSocket{Conn: socket}, config)
	err := secured.HandshakeContext(ctx)
	if err == nil {
		return secured.register()
	}
	if !errors.Is(err, io.EOF) {
		refusalLog.Do(func() { slog.Warn("TLS handshake failed", "caller", socket.RemoteAddr().String(), "error", err) })
	}
	if !errors.As(err, &tls.RecordHeaderError{}) {
		// A close with unread data sends a reset, which the client would report in place of the TLS alert.
		_ = socket.SetReadDeadline(time.Now().Add(drainTimeout))
		_, _ = io.CopyN(io.Discard, socket, maxDrainBytes)
	}
	return nil, nil, err
}

func (transportCredentials) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (t transportCredentials) Clone() credentials.TransportCredentials { return t }

func (transportCredentials) OverrideServerName(string) error { return errors.ErrUnsupported }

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
		logger.Warn("closing a connection whose certificate is no longer valid", "peer", c.RemoteAddr().String(), "error", err)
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

// GetCaller returns the identity of a gRPC call's peer. It is the zero Identity, which has no role, without TLS.
func GetCaller(ctx context.Context) Identity {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(authInfo); ok {
			return info.identity
		}
	}
	return Identity{}
}

// DescribeCaller returns the certificate name and the address of a gRPC call's origin, for the log.
func DescribeCaller(ctx context.Context) string {
	description := "unknown"
	if caller, ok := peer.FromContext(ctx); ok && caller.Addr != nil {
		description = caller.Addr.String()
	}
	identity := GetCaller(ctx)
	if identity.Name != "" {
		description = identity.Name + " at " + description
	}
	if origins := metadata.ValueFromIncomingContext(ctx, forwardedCallerHeader); len(origins) > 0 && identity.Role == RoleNode {
		return origins[0] + " through " + description
	}
	return description
}

// ForwardCaller returns a context whose outgoing calls name the caller of ctx. Only DescribeCaller uses the name.
func ForwardCaller(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, forwardedCallerHeader, DescribeCaller(ctx))
}
