package security

import (
	"crypto/tls"
	"net"
	"net/http"
)

// SecureHTTP returns a TLS listener, and a handler that requires a role for each path: none for the
// health probes, RoleMonitor for metrics and the status page, and RoleAdmin for any other. It returns its arguments
// if c is nil.
func (c *Credentials) SecureHTTP(listener net.Listener, handler http.Handler) (net.Listener, http.Handler) {
	if c == nil {
		return listener, handler
	}
	listener = tls.NewListener(listener,
		&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config := c.current.Load().newTLSConfig()
			// The handshake proves possession of the key; the chain is verified for each request.
			config.ClientAuth = tls.RequestClientCert
			return config, nil
		}})
	return listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := c.authorizeRequest(request); err != nil {
			// A connection keeps its certificate, so only a new one can present a renewed certificate.
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (c *Credentials) authorizeRequest(request *http.Request) error {
	required := RoleAdmin
	switch request.URL.EscapedPath() {
	case "/healthz", "/readyz":
		return nil
	case "/metrics", "/", "/static/style.css", "/static/refresh.js":
		required = RoleMonitor
	}
	identity, _, err := c.current.Load().verifyChain(request.TLS.PeerCertificates, "")
	if err != nil {
		return err
	}
	return identity.CheckRole(required)
}
