package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

// The files of a CA directory and of a member directory. Both have AuthorityCertificateFile.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	MemberCertificateFile    = "tls.crt"
	MemberKeyFile            = "tls.key"
)

// CreateMemberDirectory writes a new certificate for hosts, its key and the CA's certificate to
// outputDirectory. It creates the CA if authorityDirectory has none, and never overwrites a file.
func CreateMemberDirectory(authorityDirectory, outputDirectory string, hosts []string, validity time.Duration) error {
	return createDirectory(authorityDirectory, outputDirectory, memberName, hosts, nil, validity)
}

// CreateGatewayDirectory is CreateMemberDirectory for a certificate that satisfies IsGateway, and has grants.
func CreateGatewayDirectory(authorityDirectory, outputDirectory string, hosts []string, validity time.Duration, grants ...*protocol.Grant) error {
	return createDirectory(authorityDirectory, outputDirectory, gatewayName, hosts, grants, validity)
}

func createDirectory(authorityDirectory, outputDirectory, name string, hosts []string, grants access.Grants, validity time.Duration) error {
	authority, isNew, err := loadOrCreateAuthority(authorityDirectory)
	if err != nil {
		return err
	}
	member, err := issueCertificate(authority, name, hosts, grants, validity)
	if err != nil {
		return err
	}
	if isNew {
		if err := writeKeyPair(authorityDirectory, AuthorityCertificateFile, AuthorityKeyFile, authority); err != nil {
			return err
		}
	}
	if err := writeKeyPair(outputDirectory, MemberCertificateFile, MemberKeyFile, member); err != nil {
		return err
	}
	return writeNewFile(filepath.Join(outputDirectory, AuthorityCertificateFile), authority.Certificate, 0o644)
}

func loadOrCreateAuthority(directory string) (authority KeyPair, isNew bool, err error) {
	certificate, certificateErr := os.ReadFile(filepath.Join(directory, AuthorityCertificateFile))
	key, keyErr := os.ReadFile(filepath.Join(directory, AuthorityKeyFile))
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		authority, err = CreateAuthority()
		return authority, true, err
	}
	return KeyPair{Certificate: certificate, PrivateKey: key}, false, errors.Join(certificateErr, keyErr)
}

func writeKeyPair(directory, certificateFile, keyFile string, pair KeyPair) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := writeNewFile(filepath.Join(directory, keyFile), pair.PrivateKey, 0o600); err != nil {
		return err
	}
	return writeNewFile(filepath.Join(directory, certificateFile), pair.Certificate, 0o644)
}

func writeNewFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), datadir.Sync(filepath.Dir(path)))
}

// LoadAuthorityPool returns the CA certificates in the PEM file at path.
func LoadAuthorityPool(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}

// LoadMemberDirectory returns a configuration with the directory's certificate, and its CA in
// RootCAs. It fails if peers would refuse the certificate, including for any of advertisedHosts.
func LoadMemberDirectory(directory string, advertisedHosts ...string) (*tls.Config, error) {
	pool, err := LoadAuthorityPool(filepath.Join(directory, AuthorityCertificateFile))
	if err != nil {
		return nil, err
	}
	certificatePath := filepath.Join(directory, MemberCertificateFile)
	certificate, err := tls.LoadX509KeyPair(certificatePath, filepath.Join(directory, MemberKeyFile))
	if err != nil {
		return nil, err
	}
	intermediates, err := LoadAuthorityPool(certificatePath)
	if err != nil {
		return nil, err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{Roots: pool, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := certificate.Leaf.Verify(options); err != nil {
			return nil, fmt.Errorf("%s is not valid under %s: %w", certificatePath, AuthorityCertificateFile, err)
		}
	}
	for _, host := range advertisedHosts {
		if err := certificate.Leaf.VerifyHostname(host); err != nil {
			return nil, fmt.Errorf("%s does not cover the advertised host %q: %w", certificatePath, host, err)
		}
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: pool, MinVersion: tls.VersionTLS12}, nil
}
