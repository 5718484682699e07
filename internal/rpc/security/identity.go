// Package security implements mutual TLS 1.3: it issues certificates, loads and reloads them, and
// authenticates the peer of a connection.
//
// A certificate's subject holds its Identity. A certificate directory holds one identity:
//
//	ca.crt   the trusted CA certificates; two during a rotation
//	tls.crt  the certificate, followed by any intermediates
//	tls.key  its private key
//
// A CA directory holds ca.crt and ca.key. All files are PEM.
package security

import (
	"crypto/x509"
	"fmt"
	"slices"
)

const (
	caCertificateFile = "ca.crt"
	caKeyFile         = "ca.key"
	certificateFile   = "tls.crt"
	keyFile           = "tls.key"
)

// Role is the set of services that a certificate may call.
type Role string

const (
	// RoleNode may call every service, and is the only role that may serve.
	RoleNode Role = "node"
	// RoleAdmin may do what RoleClient and RoleMonitor may, call the Admin service and read every HTTP page.
	RoleAdmin Role = "admin"
	// RoleClient may read and write every partition.
	RoleClient Role = "client"
	// RoleMonitor may read metrics, the status page, and the status of nodes, partitions and moves, but no records.
	RoleMonitor Role = "monitor"
)

// Roles lists every role.
var Roles = []Role{RoleNode, RoleAdmin, RoleClient, RoleMonitor}

// ParseRole returns the role that text names.
func ParseRole(text string) (Role, error) {
	if role := Role(text); slices.Contains(Roles, role) {
		return role, nil
	}
	return "", fmt.Errorf("role %q is not one of node, admin, client or monitor", text)
}

// Identity is a certificate's organization (O), organizational unit (OU) and common name (CN).
type Identity struct {
	ClusterID string `json:"cluster_id"`
	Role      Role   `json:"role"`
	Name      string `json:"name"`
}

// GetIdentity returns the identity in the current certificate.
func (c *Credentials) GetIdentity() Identity { return c.current.Load().identity }

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.Organization) != 1 || len(subject.OrganizationalUnit) != 1 || subject.CommonName == "" {
		return Identity{}, fmt.Errorf("certificate subject %q is not of the form CN=NAME,OU=ROLE,O=CLUSTER_ID", subject)
	}
	role, err := ParseRole(subject.OrganizationalUnit[0])
	if err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", subject.CommonName, err)
	}
	return Identity{ClusterID: subject.Organization[0], Role: role, Name: subject.CommonName}, nil
}

// CheckRole returns an error unless the identity has the permissions of required.
func (i Identity) CheckRole(required Role) error {
	if i.Role == required || i.Role == RoleNode || i.Role == RoleAdmin && required != RoleNode {
		return nil
	}
	return fmt.Errorf("certificate %q has role %s; role %s is required", i.Name, i.Role, required)
}
