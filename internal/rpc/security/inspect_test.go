package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func createTestCertificate(
	t *testing.T, name string, isCA bool, lifetime time.Duration, signer *tls.Certificate,
) ([]byte, *tls.Certificate) {
	subject := pkix.Name{Organization: []string{"graph"}, OrganizationalUnit: []string{"client"}, CommonName: name}
	certificatePEM, keyPEM, err := createCertificate(
		&x509.Certificate{Subject: subject, IsCA: isCA, KeyUsage: x509.KeyUsageCertSign}, lifetime, signer)
	pair, pairError := tls.X509KeyPair(certificatePEM, keyPEM)
	if err := errors.Join(err, pairError); err != nil {
		t.Fatal(err)
	}
	return certificatePEM, &pair
}

func TestInspectReportsTheEarliestExpiryOfTheChain(t *testing.T) {
	const day = 24 * time.Hour
	for _, lifetimes := range [][]time.Duration{{2 * day, 9 * day, 9 * day}, {9 * day, 2 * day, 9 * day}, {9 * day, 9 * day, 2 * day}} {
		unrelatedPEM, _ := createTestCertificate(t, "unrelated", true, day, nil)
		rootPEM, root := createTestCertificate(t, "root", true, lifetimes[0], nil)
		intermediatePEM, intermediate := createTestCertificate(t, "intermediate", true, lifetimes[1], root)
		leafPEM, _ := createTestCertificate(t, "alice", false, lifetimes[2], intermediate)
		directory := t.TempDir()
		if err := errors.Join(
			os.WriteFile(filepath.Join(directory, caCertificateFile), slices.Concat(unrelatedPEM, rootPEM), 0o600),
			os.WriteFile(filepath.Join(directory, certificateFile), slices.Concat(leafPEM, intermediatePEM), 0o600)); err != nil {
			t.Fatal(err)
		}
		description, err := Inspect(directory)
		if err != nil || description.Name != "alice" || time.Until(description.Expiry).Round(day) != 2*day {
			t.Errorf("with the lifetimes %v, Inspect returned %+v and %v; expected an expiry in 2 days", lifetimes, description, err)
		}
	}
}
