package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"strings"

	"syncset/internal/core/access"
)

// DefaultGatewayGrant applies to a gateway's certificate without grants.
const DefaultGatewayGrant = "write:*"

// grantURIPrefix precedes a percent-encoded grant in a subject alternative name.
const grantURIPrefix = "urn:syncset:grant:"

// IsGateway reports whether certificate has only the rights of a gateway.
func IsGateway(certificate *x509.Certificate) bool {
	return certificate != nil && certificate.Subject.CommonName == gatewayName
}

// GetGrants returns what the holder of certificate may do. A certificate that is nil or a member's has no limits.
func GetGrants(certificate *x509.Certificate) (grants access.Grants) {
	if !IsGateway(certificate) {
		return access.AllGrants
	}
	for _, uri := range certificate.URIs {
		if encoded, isGrant := strings.CutPrefix(uri.String(), grantURIPrefix); isGrant {
			text, _ := url.PathUnescape(encoded) // A malformed grant is empty, and allows nothing.
			grants = append(grants, access.SplitGrant(text))
		}
	}
	if grants == nil {
		return access.Grants{access.SplitGrant(DefaultGatewayGrant)}
	}
	return grants
}

// GetOwnGrants is GetGrants for the certificate of a configuration from LoadMemberDirectory.
func GetOwnGrants(config *tls.Config) access.Grants {
	return GetGrants(config.Certificates[0].Leaf)
}

func encodeGrants(grants access.Grants) (uris []*url.URL) {
	scheme, opaquePrefix, _ := strings.Cut(grantURIPrefix, ":")
	for _, text := range grants.FormatTexts() {
		uris = append(uris, &url.URL{Scheme: scheme, Opaque: opaquePrefix + url.PathEscape(text)})
	}
	return uris
}
