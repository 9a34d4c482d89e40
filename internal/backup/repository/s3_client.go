package repository

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"syncset/internal/certificates"
	"syncset/internal/config"
)

const (
	// libraryAttemptCount lets the library repeat one page of a listing, and follow a bucket to its region.
	libraryAttemptCount = 3
	roleRequestTimeout  = 10 * time.Second
)

// S3Config is the only source of a node's S3 endpoint and credentials. The library's chain of credential
// providers is never used, because it would contact a cloud's metadata address unasked.
type S3Config struct {
	Endpoint, Region string
	// CAFile replaces the system's certificate authorities.
	CAFile string
	// The credentials are AccessKeyID with SecretKeyFile, or CredentialsFile, or those of an instance role. The
	// files are read for each request, so they can be replaced without a restart.
	AccessKeyID, SecretKeyFile string
	CredentialsFile            string
	UsesInstanceRole           bool
	// RoleEndpoint replaces the address from which the library obtains the role's credentials.
	RoleEndpoint string
	// roleCredentials outlive each Repository, so that they are requested only when they are about to expire.
	roleCredentials *credentials.Credentials
}

// CacheCredentials makes all repositories that are opened with c share an instance role's credentials. It must precede Open.
func (c *S3Config) CacheCredentials() {
	c.roleCredentials = credentials.New(&credentials.IAM{
		Endpoint: c.RoleEndpoint, Region: c.Region, Client: &http.Client{Transport: &http.Transport{}, Timeout: roleRequestTimeout},
	})
}

// Validate checks the combination of flags. It accepts a node without any.
func (c *S3Config) Validate() error {
	sourceCount := 0
	for _, isSet := range []bool{c.AccessKeyID != "" || c.SecretKeyFile != "", c.CredentialsFile != "", c.UsesInstanceRole} {
		if isSet {
			sourceCount++
		}
	}
	if sourceCount > 1 {
		return errors.New("use only one of --s3-access-key-id with --s3-secret-key-file, --s3-credentials-file and --s3-instance-role")
	} else if c.RoleEndpoint != "" && !c.UsesInstanceRole {
		return errors.New("--s3-role-endpoint needs --s3-instance-role")
	}
	return nil
}

// getCredentials returns nil if c has none.
func (c *S3Config) getCredentials() *credentials.Credentials {
	switch {
	case c.UsesInstanceRole:
		return c.roleCredentials
	case c.CredentialsFile != "" || c.AccessKeyID != "" && c.SecretKeyFile != "":
		return credentials.New(fileProvider{c})
	}
	return nil
}

var errUnusableCredentials = errors.New("cannot read the S3 credentials")

// fileProvider is a credentials.Provider that reads its file each time.
type fileProvider struct{ *S3Config }

func (p fileProvider) IsExpired() bool {
	return true
}

func (p fileProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

func (p fileProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if p.CredentialsFile == "" {
		secretKey, err := config.ReadSecretFile(p.SecretKeyFile)
		if err != nil {
			return credentials.Value{}, fmt.Errorf("%w: --s3-secret-key-file: %s", errUnusableCredentials, err.Error())
		}
		return credentials.Value{AccessKeyID: p.AccessKeyID, SecretAccessKey: strings.TrimSpace(secretKey), SignerType: credentials.SignatureV4}, nil
	}
	// credentials.FileAWSCredentials would end a secret at its first # or semicolon.
	value := credentials.Value{SignerType: credentials.SignatureV4}
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true, InsensitiveKeys: true}, p.CredentialsFile)
	if err == nil {
		keys := file.Section("default").KeysHash()
		value.AccessKeyID, value.SecretAccessKey, value.SessionToken = keys["aws_access_key_id"], keys["aws_secret_access_key"], keys["aws_session_token"]
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		// The library's error can quote a line of the file, and so the secret.
		return value, fmt.Errorf("%w: --s3-credentials-file %s must be readable, and have aws_access_key_id and aws_secret_access_key under [default]",
			errUnusableCredentials, p.CredentialsFile)
	}
	return value, nil
}

func (c *S3Config) newClient() (*minio.Client, *http.Transport, error) {
	source := c.getCredentials()
	if c.Endpoint == "" || source == nil {
		return nil, nil, errors.New("type [s3] needs --s3-endpoint on every node, and --s3-credentials-file, --s3-instance-role, or --s3-access-key-id with --s3-secret-key-file")
	}
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || len(endpoint.Path) > 1 {
		return nil, nil, errors.New("--s3-endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, nil, err
	}
	if c.CAFile != "" {
		if !isSecure {
			return nil, nil, errors.New("--s3-ca-file needs an --s3-endpoint that starts with https://")
		}
		if transport.TLSClientConfig.RootCAs, err = certificates.LoadAuthorityPool(c.CAFile); err != nil {
			return nil, nil, fmt.Errorf("--s3-ca-file: %w", err)
		}
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: source, Secure: isSecure, Region: c.Region, Transport: checkedTransport{transport}, MaxRetries: libraryAttemptCount,
	})
	return client, transport, err
}
