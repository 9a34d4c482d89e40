package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"

	"github.com/spf13/pflag"

	"syncset/internal/certificates"
)

// Security holds the settings that select between secure mode (mutual TLS, HTTPS and authentication,
// always together) and plaintext.
type Security struct {
	TLSDirectory string
	IsInsecure   bool
	// reload is set once LoadTLS has loaded TLSDirectory.
	reload func() error
}

// Listener describes one listening socket of a process.
type Listener struct {
	// FlagName is the flag that sets Address.
	FlagName string
	Address  string
	// Advertised is the host:port or URL that others connect to, or "" if that is Address.
	Advertised string
}

// AddDialFlags registers the flag of a command that only connects to other processes.
func (s *Security) AddDialFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.TLSDirectory, "tls-dir", "", "directory with ca.crt, tls.crt and tls.key from 'syncset certs'; selects secure mode")
}

// AddFlags registers the flags of a command that listens.
func (s *Security) AddFlags(flags *pflag.FlagSet) {
	s.AddDialFlags(flags)
	flags.BoolVar(&s.IsInsecure, "insecure", false, "allow listening off loopback without TLS and authentication")
}

// LoadTLS returns the process's TLS configuration, or nil for plaintext. It refuses plaintext off
// loopback unless IsInsecure is set, and a certificate that lacks an advertised host.
func (s *Security) LoadTLS(listeners ...Listener) (*tls.Config, error) {
	if s.IsInsecure && s.TLSDirectory != "" {
		return nil, errors.New("--insecure and --tls-dir exclude each other")
	}
	var advertisedHosts []string
	for _, listener := range listeners {
		host, _, err := net.SplitHostPort(listener.Address)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", listener.FlagName, err)
		}
		if isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback(); !isLoopback && !s.IsInsecure && s.TLSDirectory == "" {
			return nil, fmt.Errorf("--%s %s is not a loopback address, so it needs TLS and authentication: "+
				"pass --tls-dir (see 'syncset certs --help'), or --insecure to give the whole network full access",
				listener.FlagName, listener.Address)
		}
		if listener.Advertised != "" {
			host = GetHostName(listener.Advertised)
		}
		if IsDialableHost(host) {
			advertisedHosts = append(advertisedHosts, host)
		}
	}
	if s.TLSDirectory == "" {
		return nil, nil
	}
	tlsConfig, reload, err := certificates.LoadReloadable(s.TLSDirectory, advertisedHosts...)
	if err != nil {
		return nil, fmt.Errorf("--tls-dir: %w", err)
	}
	s.reload = reload
	return tlsConfig, nil
}

// ReloadTLS makes new connections use the current files of TLSDirectory, if they are valid, and logs the result.
func (s *Security) ReloadTLS() {
	if s.reload == nil {
		slog.Info("no certificates to reload without --tls-dir")
	} else if err := s.reload(); err != nil {
		slog.Error("cannot reload --tls-dir; the previous certificates stay in use", "error", err)
	} else {
		slog.Info("reloaded certificates", "tls_dir", s.TLSDirectory)
	}
}

// IsDialableHost reports whether host names one machine, unlike "" or 0.0.0.0.
func IsDialableHost(host string) bool {
	return host != "" && !net.ParseIP(host).IsUnspecified()
}

// GetHostName returns the host of a host:port or a URL, or "" if address is neither.
func GetHostName(address string) string {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
