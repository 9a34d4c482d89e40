package certificates

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/testutil"
)

func TestCertificateCarriesItsGrants(t *testing.T) {
	authorityDirectory, directory := t.TempDir(), filepath.Join(t.TempDir(), "tls")
	issueGatewayCertificate := func(texts ...string) {
		var grants access.Grants
		for _, text := range texts {
			grants = append(grants, access.SplitGrant(text))
		}
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, CreateGatewayDirectory(authorityDirectory, directory, []string{"localhost"}, time.Hour, grants...))
	}
	expected := []string{"read:päckchen-*", "create:100%:a/b?c#d, e:"}
	issueGatewayCertificate(expected...)
	config, reload, err := LoadReloadable(directory)
	testutil.RequireNoError(t, err)
	if actual := GetOwnGrants(config).FormatTexts(); !slices.Equal(actual, expected) {
		t.Errorf("grants=%q, expected %q", actual, expected)
	}
	issueGatewayCertificate(expected...)
	testutil.RequireNoError(t, reload())
	issueGatewayCertificate()
	if err := reload(); err == nil || !strings.Contains(err.Error(), `grants ["write:*"]`) {
		t.Errorf("a reload without grants returned %v, expected a refusal that names write:*", err)
	}
}

func TestMemberRefusesToReloadAGatewayCertificate(t *testing.T) {
	authorityDirectory, directory, hosts := t.TempDir(), filepath.Join(t.TempDir(), "tls"), []string{"localhost"}
	testutil.RequireNoError(t, CreateMemberDirectory(authorityDirectory, directory, hosts, time.Hour))
	config, reload, err := LoadReloadable(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, CreateGatewayDirectory(authorityDirectory, directory, hosts, time.Hour, access.AllGrants...))
	err = reload()
	if err == nil || IsGateway(GetCurrent(config).Certificates[0].Leaf) {
		t.Errorf("reload returned %v, expected a refusal that keeps the member's certificate", err)
	}
}
