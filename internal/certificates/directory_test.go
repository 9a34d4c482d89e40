package certificates

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"syncset/internal/datadir"
	"syncset/internal/testutil"
)

func createMember(t *testing.T, authorityDirectory string, hosts ...string) string {
	t.Helper()
	directory := t.TempDir()
	if err := CreateMemberDirectory(authorityDirectory, directory, hosts, time.Hour); err != nil {
		t.Fatal(err)
	}
	return directory
}

func readFile(t *testing.T, directory, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestMembersShareOneAuthority(t *testing.T) {
	authorityDirectory := t.TempDir()
	first := createMember(t, authorityDirectory, "*.db.example", "10.0.0.1")
	second := createMember(t, authorityDirectory, "other.example")
	if !bytes.Equal(readFile(t, first, AuthorityCertificateFile), readFile(t, second, AuthorityCertificateFile)) {
		t.Error("the second certificate has another CA")
	}
	if _, err := LoadMemberDirectory(first, "db-b.db.example", "10.0.0.1"); err != nil {
		t.Error(err)
	}
	if _, err := LoadMemberDirectory(first, "other.example"); err == nil || !strings.Contains(err.Error(), `"other.example"`) {
		t.Errorf("error=%v, expected the uncovered host", err)
	}
	if _, err := os.Stat(filepath.Join(first, AuthorityKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		t.Error("the CA's key is in a member directory")
	}
	for _, path := range []string{filepath.Join(first, MemberKeyFile), filepath.Join(authorityDirectory, AuthorityKeyFile)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: info=%v error=%v, expected mode 0600", path, info, err)
		}
	}
}

func TestExistingKeyIsNotOverwritten(t *testing.T) {
	authorityDirectory := t.TempDir()
	directory := createMember(t, authorityDirectory, "a")
	key := readFile(t, directory, MemberKeyFile)
	err := CreateMemberDirectory(authorityDirectory, directory, []string{"a"}, time.Hour)
	if !errors.Is(err, fs.ErrExist) || !bytes.Equal(key, readFile(t, directory, MemberKeyFile)) {
		t.Errorf("error=%v, expected fs.ErrExist and an unchanged key", err)
	}
}

func TestCertificateOfAnotherAuthorityIsRefused(t *testing.T) {
	directory, otherDirectory := createMember(t, t.TempDir(), "a"), createMember(t, t.TempDir(), "a")
	if err := os.Rename(filepath.Join(otherDirectory, AuthorityCertificateFile), filepath.Join(directory, AuthorityCertificateFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadMemberDirectory(directory); err == nil {
		t.Error("a certificate of another CA was loaded")
	}
}

func TestInvalidHostsCreateNothing(t *testing.T) {
	for _, hosts := range [][]string{nil, {""}, {"db-a.example:9300"}, {"a b"}} {
		directory := t.TempDir()
		err := CreateMemberDirectory(filepath.Join(directory, "ca"), filepath.Join(directory, "member"), hosts, time.Hour)
		if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
			t.Errorf("hosts=%q: error=%v entries=%v, expected an error and no files", hosts, err, entries)
		}
	}
}

func TestCreatedDirectoriesAreSynced(t *testing.T) {
	authorityParent, outputParent := t.TempDir(), t.TempDir()
	authorityDirectory, outputDirectory := filepath.Join(authorityParent, "ca"), filepath.Join(outputParent, "member")
	testutil.RequireSyncs(t, &datadir.FileSystem, func() error {
		return CreateMemberDirectory(authorityDirectory, outputDirectory, []string{"localhost"}, time.Hour)
	}, authorityParent, authorityDirectory, outputParent, outputDirectory)
}
