package localcluster

import (
	"path/filepath"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

// GetCertificateDirectory returns the certificate directory of role, or "" without Config.TLS. All nodes share one.
func (c *Cluster) GetCertificateDirectory(role security.Role) string {
	if !c.config.TLS {
		return ""
	}
	return filepath.Join(c.config.Directory, "certs", string(role))
}

// NewClient returns a client of the cluster, with the admin role if it uses TLS.
func (c *Cluster) NewClient(options ...client.Option) (*client.Client, error) {
	return client.New(c.GetEndpoints(),
		append([]client.Option{client.WithCertificates(c.GetCertificateDirectory(security.RoleAdmin))}, options...)...)
}

// issueCertificates keeps the CA of an earlier run and renews every certificate.
func (c *Cluster) issueCertificates() error {
	if !c.config.TLS {
		return nil
	}
	authority, err := security.OpenAuthority(filepath.Join(c.config.Directory, "certs", "ca"), c.layout.ClusterID)
	if err != nil {
		return err
	}
	for _, role := range security.Roles {
		request := security.Request{Role: role, Name: string(role), Lifetime: security.DefaultCertificateLifetime}
		if role == security.RoleNode {
			request.Hosts = []string{"127.0.0.1", "localhost"}
		}
		if err := authority.Issue(c.GetCertificateDirectory(role), request); err != nil {
			return err
		}
	}
	return nil
}
