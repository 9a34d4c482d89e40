// Package certificates creates and loads a cluster's certificate authority (CA) and the
// certificates that it issues.
package certificates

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
	"net"
	"regexp"
	"time"

	"syncset/internal/core/access"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	// maxClockSkew backdates each certificate, so that a host with a slow clock accepts it at once.
	maxClockSkew = time.Hour
	// The subject's common name gives a certificate's role. Any name but gatewayName is a member's.
	memberName  = "syncset member"
	gatewayName = "syncset gateway"
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)

// KeyPair is a certificate and its private key, both PEM-encoded.
type KeyPair struct {
	Certificate []byte
	PrivateKey  []byte
}

// CreateAuthority returns a new self-signed CA.
func CreateAuthority() (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "syncset cluster CA"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, authorityValidity, nil)
}

// issueCertificate returns a client and server certificate for hosts, which are IP addresses, DNS
// names or wildcards such as "*.example.net".
func issueCertificate(authority KeyPair, name string, hosts []string, grants access.Grants, validity time.Duration) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse the CA: %w", err)
	}
	if len(hosts) == 0 {
		return KeyPair{}, errors.New("a certificate needs at least one host")
	}
	if validity <= 0 {
		return KeyPair{}, fmt.Errorf("validity=%v must be positive", validity)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		URIs:        encodeGrants(grants),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return KeyPair{}, fmt.Errorf("host %q must be an IP address or a DNS name, without a port", host)
		}
	}
	return createKeyPair(template, validity, &issuer)
}

// createKeyPair self-signs template if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-maxClockSkew), time.Now().Add(validity)
	parent, signingKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signingKey = issuer.Leaf, issuer.PrivateKey
	}
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return KeyPair{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate}),
		PrivateKey:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, nil
}
