package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/google/renameio/v2"
)

// Default lifetimes.
const (
	DefaultAuthorityLifetime   = 10 * 365 * 24 * time.Hour
	DefaultCertificateLifetime = 365 * 24 * time.Hour
)

const (
	// clockSkewAllowance backdates every certificate.
	clockSkewAllowance = time.Hour
	// maxNameLength is the limit of X.509 on a common name or an organization, in characters.
	maxNameLength = 64
)

// Authority issues the certificates of one cluster.
type Authority struct {
	signer tls.Certificate
	// trustedPEM is the content of ca.crt, whose first certificate is that of signer.
	trustedPEM []byte
}

// CreateAuthority writes a new CA to directory. It never overwrites one: the error then matches fs.ErrExist.
func CreateAuthority(directory, clusterID string, lifetime time.Duration) (*Authority, error) {
	if err := validateName("cluster ID", clusterID); err != nil {
		return nil, err
	}
	certificatePEM, keyPEM, err := createCertificate(&x509.Certificate{
		// The random suffix distinguishes the two CAs of a rotation.
		Subject:  pkix.Name{Organization: []string{clusterID}, CommonName: "bulkmover CA " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, lifetime, nil)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	certificatePath := filepath.Join(directory, caCertificateFile)
	if _, err := os.Lstat(certificatePath); err == nil {
		return nil, fmt.Errorf("%s: %w; a CA is never overwritten", certificatePath, fs.ErrExist)
	}
	file, err := os.OpenFile(filepath.Join(directory, caKeyFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(keyPEM)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := renameio.WriteFile(certificatePath, certificatePEM, 0o644); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the CA in directory.
func LoadAuthority(directory string) (*Authority, error) {
	contents, err := readFiles(directory, caCertificateFile, caKeyFile)
	if err != nil {
		return nil, fmt.Errorf("load the CA: %w", err)
	}
	signer, err := tls.X509KeyPair(contents[0], contents[1])
	if err != nil {
		return nil, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	if !signer.Leaf.IsCA || len(signer.Leaf.Subject.Organization) != 1 {
		return nil, fmt.Errorf("%s in %s is not a CA certificate with the cluster ID as its organization",
			caCertificateFile, directory)
	}
	return &Authority{signer: signer, trustedPEM: contents[0]}, nil
}

// OpenAuthority loads the CA of clusterID from directory, or creates it there.
func OpenAuthority(directory, clusterID string) (*Authority, error) {
	authority, err := CreateAuthority(directory, clusterID, DefaultAuthorityLifetime)
	if errors.Is(err, fs.ErrExist) {
		authority, err = LoadAuthority(directory)
	}
	if err == nil && authority.GetClusterID() != clusterID {
		return nil, fmt.Errorf("the CA in %s belongs to cluster %q, not %q",
			directory, authority.GetClusterID(), clusterID)
	}
	return authority, err
}

// GetClusterID returns the cluster of the certificates that a issues.
func (a *Authority) GetClusterID() string { return a.signer.Leaf.Subject.Organization[0] }

// Request describes a certificate to issue.
type Request struct {
	Role Role
	Name string
	// Hosts are the DNS names and IP addresses at which others dial a node. Other roles have none.
	Hosts    []string
	Lifetime time.Duration
}

// Issue creates or replaces the files of a certificate directory, each one atomically.
func (a *Authority) Issue(directory string, request Request) error {
	template, err := request.newTemplate(a.GetClusterID())
	if err != nil {
		return err
	}
	if _, err := os.Lstat(filepath.Join(directory, caKeyFile)); err == nil {
		return fmt.Errorf("%s holds a CA; a certificate needs its own directory", directory)
	}
	if expiry := a.signer.Leaf.NotAfter; time.Now().Add(request.Lifetime).After(expiry) {
		return fmt.Errorf("the CA expires at %s, within the certificate's lifetime of %v",
			expiry.Format(time.RFC3339), request.Lifetime)
	}
	certificatePEM, keyPEM, err := createCertificate(template, request.Lifetime, &a.signer)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		renameio.WriteFile(filepath.Join(directory, caCertificateFile), a.trustedPEM, 0o644),
		renameio.WriteFile(filepath.Join(directory, keyFile), keyPEM, 0o600, renameio.WithStaticPermissions(0o600)),
		renameio.WriteFile(filepath.Join(directory, certificateFile), certificatePEM, 0o644))
}

func (r Request) newTemplate(clusterID string) (*x509.Certificate, error) {
	if err := validateName("certificate name", r.Name); err != nil {
		return nil, err
	}
	if (r.Role == RoleNode) != (len(r.Hosts) > 0) {
		return nil, fmt.Errorf(
			"the role is %s and the hosts are %q; a node certificate needs hosts, and no other has any",
			r.Role, r.Hosts)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization: []string{clusterID}, OrganizationalUnit: []string{string(r.Role)}, CommonName: r.Name,
		},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if r.Role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range r.Hosts {
		// A wildcard covers the pods of a Kubernetes service.
		if domain, isWildcard := strings.CutPrefix(host, "*."); isWildcard && net.ParseIP(domain) == nil && ValidateHost(domain) == nil {
			template.DNSNames = append(template.DNSNames, host)
			continue
		}
		if err := ValidateHost(host); err != nil {
			return nil, err
		}
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

var hostNamePattern = regexp.MustCompile(`^\w[\w-]{0,62}(\.\w[\w-]{0,62})*$`)

// ValidateHost accepts a DNS name or an IP address.
func ValidateHost(host string) error {
	if net.ParseIP(host) == nil && (len(host) > 253 || !hostNamePattern.MatchString(host)) {
		return fmt.Errorf("host %q is not a DNS name or an IP address", host)
	}
	return nil
}

func validateName(kind, name string) error {
	if name == "" || utf8.RuneCountInString(name) > maxNameLength || !utf8.ValidString(name) ||
		strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s %q is not 1 to %d characters of UTF-8 without control characters",
			kind, name, maxNameLength)
	}
	return nil
}

// createCertificate generates a P-256 key and its certificate. A nil issuer makes it self-signed.
func createCertificate(
	template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate,
) (certificatePEM, keyPEM []byte, err error) {
	if lifetime <= 0 {
		return nil, nil, fmt.Errorf("the lifetime is %v; it must be positive", lifetime)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(lifetime)
	template.BasicConstraintsValid = true
	parent, parentKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, parentKey = issuer.Leaf, issuer.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}
