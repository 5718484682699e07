package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	reloadInterval = time.Second
	maxFileBytes   = 1 << 20
	// A node warns of its certificate's expiry every expiryWarningInterval of the last expiryWarningPeriod.
	expiryWarningPeriod   = 30 * 24 * time.Hour
	expiryWarningInterval = time.Hour
)

// Credentials are the latest valid content of a certificate directory. They are safe for concurrent use.
type Credentials struct {
	directory string
	// current always has the cluster ID and the role that Load found.
	current atomic.Pointer[bundle]
	// serverHost is set by CheckNode. From then on, current is always valid for a server at that host.
	serverHost string
	// connections is the set of open gRPC connections, as *connection keys.
	connections sync.Map
}

// bundle is one immutable version of a certificate directory.
type bundle struct {
	contents    [][]byte
	certificate tls.Certificate
	chain       []*x509.Certificate
	roots       *x509.CertPool
	identity    Identity
	// expiry is the earliest in the certificate's chain.
	expiry time.Time
}

// Load reads a certificate directory. It fails unless the certificate is valid now and the directory's CA signed it.
func Load(directory string) (*Credentials, error) {
	c := &Credentials{directory: directory}
	if err := c.reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// CheckNode returns an error unless peers accept the certificate from the node of clusterID at host. Each
// later version of the files gets the same check. Call it before c is used concurrently.
func (c *Credentials) CheckNode(clusterID, host string) error {
	c.serverHost = host
	current := c.current.Load()
	if identity := current.identity; identity.ClusterID != clusterID {
		return fmt.Errorf("certificate %q belongs to cluster %q, not %q", identity.Name, identity.ClusterID, clusterID)
	}
	_, _, err := current.verifyChain(current.chain, host)
	return err
}

// GetExpiry returns the time at which the current certificate or its CA expires.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().expiry }

// reload keeps the current bundle if it fails, as it does between the replacement of a key and of its certificate.
func (c *Credentials) reload() error {
	previous := c.current.Load()
	contents, err := readFiles(c.directory, caCertificateFile, certificateFile, keyFile)
	if err != nil {
		return fmt.Errorf("load certificates: %w", err)
	}
	if previous != nil && slices.EqualFunc(contents, previous.contents, bytes.Equal) {
		return nil
	}
	next, err := parseBundle(contents)
	if err == nil && previous != nil &&
		(next.identity.ClusterID != previous.identity.ClusterID || next.identity.Role != previous.identity.Role) {
		err = fmt.Errorf("the new certificate has role %s in cluster %q; expected role %s in cluster %q",
			next.identity.Role, next.identity.ClusterID, previous.identity.Role, previous.identity.ClusterID)
	}
	if err == nil && c.serverHost != "" {
		_, _, err = next.verifyChain(next.chain, c.serverHost)
	}
	if err != nil {
		return fmt.Errorf("load certificates from %s: %w", c.directory, err)
	}
	c.current.CompareAndSwap(previous, next)
	return nil
}

func readFiles(directory string, names ...string) (contents [][]byte, err error) {
	for _, name := range names {
		file, err := os.Open(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		if len(content) > maxFileBytes {
			return nil, fmt.Errorf("%s is larger than %d bytes", file.Name(), maxFileBytes)
		}
		contents = append(contents, bytes.TrimPrefix(content, []byte("\ufeff")))
	}
	return contents, nil
}

func parseBundle(contents [][]byte) (b *bundle, err error) {
	b = &bundle{contents: contents, roots: x509.NewCertPool()}
	if !b.roots.AppendCertsFromPEM(contents[0]) {
		return nil, fmt.Errorf("%s has no PEM certificate", caCertificateFile)
	}
	if b.certificate, err = tls.X509KeyPair(contents[1], contents[2]); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certificateFile, keyFile, err)
	}
	if b.chain, err = x509.ParseCertificates(slices.Concat(b.certificate.Certificate...)); err != nil {
		return nil, fmt.Errorf("%s: %w", certificateFile, err)
	}
	if b.identity, err = parseIdentity(b.chain[0]); err != nil {
		return nil, err
	}
	_, b.expiry, err = b.verifyChain(b.chain, "")
	return b, err
}

// verifyChain authenticates a caller if serverHost is empty, and otherwise the node at serverHost.
func (b *bundle) verifyChain(
	chain []*x509.Certificate, serverHost string,
) (identity Identity, expiry time.Time, err error) {
	if len(chain) == 0 {
		return Identity{}, time.Time{}, errors.New("a client certificate is required")
	}
	leaf := chain[0]
	options := x509.VerifyOptions{
		Roots: b.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if serverHost != "" {
		options.DNSName, options.KeyUsages = serverHost, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	}
	identity, err = parseIdentity(leaf)
	switch {
	case err != nil:
	case identity.ClusterID != b.identity.ClusterID:
		err = fmt.Errorf("certificate %q belongs to cluster %q, not %q",
			identity.Name, identity.ClusterID, b.identity.ClusterID)
	case time.Now().After(leaf.NotAfter):
		err = fmt.Errorf("certificate %q expired at %s", identity.Name, leaf.NotAfter.Format(time.RFC3339))
	case serverHost != "":
		err = identity.CheckRole(RoleNode)
	}
	if err != nil {
		return Identity{}, time.Time{}, err
	}
	verified, err := leaf.Verify(options)
	if err != nil {
		return Identity{}, time.Time{}, fmt.Errorf("certificate %q: %w", identity.Name, err)
	}
	earliest := slices.MinFunc(verified[0], compareExpiry)
	return identity, earliest.NotAfter, nil
}

// Watch reloads the directory until ctx ends, and closes the connections whose peer has expired or
// is no longer trusted. Without Watch, the directory is reloaded only for a dial.
func (c *Credentials) Watch(ctx context.Context, logger *slog.Logger) {
	var previous *bundle
	var previousFailure string
	var warnedAt time.Time
	for ticks := time.Tick(reloadInterval); ; {
		if err := c.reload(); err == nil {
			previousFailure = ""
		} else if err.Error() != previousFailure {
			previousFailure = err.Error()
			logger.Warn("the previous certificates stay in use", "error", err)
		}
		current := c.current.Load()
		if current != previous {
			logger.Info("certificates loaded", "name", current.identity.Name, "expiry", current.expiry)
			previous = current
		}
		if time.Until(current.expiry) < expiryWarningPeriod && time.Since(warnedAt) > expiryWarningInterval {
			logger.Warn("renew the node's certificate", "expiry", current.expiry)
			warnedAt = time.Now()
		}
		for key := range c.connections.Range {
			key.(*connection).closeIfInvalid(current, logger)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
