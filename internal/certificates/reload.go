package certificates

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

// LoadReloadable is LoadMemberDirectory. After a successful call of reload, GetCurrent(config) has the
// directory's new certificate and CA. A server that uses config follows that by itself.
func LoadReloadable(directory string, advertisedHosts ...string) (config *tls.Config, reload func() error, err error) {
	var current atomic.Pointer[tls.Config]
	reload = func() error {
		loaded, err := LoadMemberDirectory(directory, advertisedHosts...)
		if err != nil {
			return err
		}
		// Open connections keep the grants of their handshake, so a process would have two sets of them.
		if previous := current.Load(); previous != nil {
			if expected, actual := GetOwnGrants(previous).FormatTexts(), GetOwnGrants(loaded).FormatTexts(); !slices.Equal(actual, expected) {
				return fmt.Errorf("the new certificate grants %q, and the current one %q; restart the process to change its grants", actual, expected)
			}
			if IsGateway(previous.Certificates[0].Leaf) != IsGateway(loaded.Certificates[0].Leaf) {
				return errors.New("only one of the new and the current certificate was issued with --gateway; install a certificate of the current kind")
			}
		}
		loaded.DynamicRecordSizingDisabled = true // Each record costs a system call.
		current.Store(loaded)
		return nil
	}
	if err := reload(); err != nil {
		return nil, nil, err
	}
	config = current.Load().Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return current.Load(), nil }
	return config, reload, nil
}

// GetCurrent returns the latest version of a configuration from LoadReloadable, or else config itself.
func GetCurrent(config *tls.Config) *tls.Config {
	if config.GetConfigForClient != nil {
		config, _ = config.GetConfigForClient(nil) // That of LoadReloadable never fails.
	}
	return config
}
