package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// GetExpiryTime returns when peers will start to refuse config's certificate: the earliest expiry in its
// chain, which includes the CA. It returns the current time if no chain is valid now, or was when the certificate was issued.
func GetExpiryTime(config *tls.Config) time.Time {
	config = GetCurrent(config)
	certificate, intermediates := config.Certificates[0], x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			intermediates.AddCert(intermediate)
		}
	}
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: intermediates}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		options.CurrentTime = certificate.Leaf.NotBefore
		chains, err = certificate.Leaf.Verify(options)
	}
	if err != nil {
		return time.Now()
	}
	var expiryTime time.Time
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if earliest.NotAfter.After(expiryTime) {
			expiryTime = earliest.NotAfter
		}
	}
	return expiryTime
}
