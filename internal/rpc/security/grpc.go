package security

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

const (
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
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{b.certificate},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &b.certificate, nil
		},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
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

func (t transportCredentials) ClientHandshake(
	ctx context.Context, address string, socket net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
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
		refusalLog.Do(func() {
			slog.Warn("TLS handshake failed", "caller", socket.RemoteAddr().String(), "error", err)
		})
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
