package security

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// Description is the content of a certificate.
type Description struct {
	Identity
	Hosts []string `json:"hosts,omitempty"`
	// Expiry is the earliest of the certificate, its intermediates and its CA.
	Expiry time.Time `json:"expiry"`
}

// Inspect describes the certificate in directory, valid or not.
func Inspect(directory string) (Description, error) {
	chain, err := readCertificates(directory, certificateFile)
	if err != nil {
		return Description{}, err
	}
	leaf, last := chain[0], chain[len(chain)-1]
	// A certificate is also described without a readable ca.crt. During a rotation, only one of its CAs is the issuer.
	authorities, _ := readCertificates(directory, caCertificateFile)
	issuers := slices.DeleteFunc(authorities, func(authority *x509.Certificate) bool {
		return last.CheckSignatureFrom(authority) != nil
	})
	if len(issuers) > 0 {
		chain = append(chain, slices.MaxFunc(issuers, compareExpiry))
	}
	description := Description{Hosts: leaf.DNSNames, Expiry: slices.MinFunc(chain, compareExpiry).NotAfter}
	for _, address := range leaf.IPAddresses {
		description.Hosts = append(description.Hosts, address.String())
	}
	description.Identity, err = parseIdentity(leaf)
	return description, err
}

func compareExpiry(first, second *x509.Certificate) int {
	return first.NotAfter.Compare(second.NotAfter)
}

// readCertificates returns the certificates of a PEM file, in order. It fails if there is none.
func readCertificates(directory, name string) (certificates []*x509.Certificate, err error) {
	contents, err := readFiles(directory, name)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(contents[0]); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", name, directory, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s in %s has no PEM certificate", name, directory)
	}
	return certificates, nil
}
