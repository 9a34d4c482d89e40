package devcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/config"
	"syncset/internal/core/access"
)

// AdminPasswordFileName is the file in a secure cluster's data directory with the password of the
// user "admin".
const AdminPasswordFileName = "admin-password"

// EnableSecurity makes the cluster use mutual TLS, HTTPS and authentication. It creates the CA, the
// certificate and the admin's password in DataDirectory unless they exist.
// The certificates also cover additionalHosts.
func (o *Options) EnableSecurity(additionalHosts ...string) error {
	const certificateValidity = 5 * 365 * 24 * time.Hour
	directory, err := filepath.Abs(o.DataDirectory)
	if err != nil {
		return err
	}
	tlsDirectory, passwordPath := filepath.Join(directory, "tls"), filepath.Join(directory, AdminPasswordFileName)
	hosts := append([]string{cmp.Or(o.Host, DefaultHost), "localhost"}, additionalHosts...)
	password, err := config.ReadSecretFile(passwordPath)
	if errors.Is(err, fs.ErrNotExist) {
		password = rand.Text()
		if err = certificates.CreateMemberDirectory(filepath.Join(directory, "ca"), tlsDirectory, hosts, certificateValidity); err == nil {
			err = os.WriteFile(passwordPath, []byte(password), 0o600)
		}
	}
	if err != nil {
		return fmt.Errorf("prepare %s: %w", passwordPath, err)
	}
	if o.GatewayCount > 0 {
		gatewayDirectory := filepath.Join(directory, "gateway-tls")
		// The cluster's own user is an administrator, whom a certificate from the previous release does not admit.
		err := os.RemoveAll(gatewayDirectory)
		if err == nil {
			err = certificates.CreateGatewayDirectory(filepath.Join(directory, "ca"), gatewayDirectory, hosts, certificateValidity, access.AllGrants...)
		}
		if err != nil {
			return err
		}
		o.GatewayFlags = append(o.GatewayFlags, "--tls-dir", gatewayDirectory)
	}
	o.NodeFlags = append(o.NodeFlags, "--tls-dir", tlsDirectory)
	o.ControllerFlags = append(o.ControllerFlags, "--tls-dir", tlsDirectory)
	o.InitFlags = append(o.InitFlags, "--tls-dir", tlsDirectory, "--admin-password-file", passwordPath)
	o.isSecure = true
	o.Client.Username, o.Client.Password = "admin", password
	o.Client.CAFile = filepath.Join(tlsDirectory, certificates.AuthorityCertificateFile)
	return nil
}
