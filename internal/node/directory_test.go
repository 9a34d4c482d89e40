package node

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/datadir"
	"syncset/internal/diskspace"
	"syncset/internal/testutil"
)

var requireNoError = testutil.RequireNoError

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("err=%v, expected one that contains %q", err, expected)
	}
}

func openTestDirectory(t *testing.T, path string) *dataDirectory {
	t.Helper()
	directory, err := openDataDirectory(path, false)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, directory.close()) })
	return directory
}

func TestDirectoryIsLockedUntilClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent", "data")
	first := openTestDirectory(t, path)
	_, err := openDataDirectory(path, false)
	requireErrorContains(t, err, "locked by another process")
	requireNoError(t, first.close())
	if second := openTestDirectory(t, path); second.identity != first.identity {
		t.Errorf("identity=%+v, expected %+v", second.identity, first.identity)
	}
}

func TestEmptyDirectoryIsANewNode(t *testing.T) {
	first, second := openTestDirectory(t, t.TempDir()).identity, openTestDirectory(t, t.TempDir()).identity
	if first.NodeID == second.NodeID || first.NodeID == 0 || first.NodeID > maxNodeID || first.ClusterID != "" {
		t.Errorf("identities are %+v and %+v, expected distinct node ids from 1 to %d and no cluster", first, second, maxNodeID)
	}
}

func TestDirectoryRefusesAnotherCluster(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	requireNoError(t, directory.bindToCluster("first"))
	requireNoError(t, directory.close())
	directory = openTestDirectory(t, directory.path)
	requireErrorContains(t, directory.bindToCluster("second"), "belongs to cluster first, but the controllers have second")
	requireNoError(t, directory.bindToCluster("first"))
}

func TestDirectoryWithDataNeedsItsIdentity(t *testing.T) {
	for _, name := range []string{engineDirectoryName, logDirectoryName} {
		path := t.TempDir()
		requireNoError(t, os.Mkdir(filepath.Join(path, name), 0o700))
		_, err := openDataDirectory(path, false)
		requireErrorContains(t, err, "has "+name+"/ but no node.json")
		if _, err := os.Stat(filepath.Join(path, identityFileName)); !os.IsNotExist(err) {
			t.Errorf("err=%v, expected that node.json is still absent", err)
		}
	}
}

func TestDirectoryOfAControllerIsRefused(t *testing.T) {
	path := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(path, "controller.db"), nil, 0o600))
	_, err := openDataDirectory(path, false)
	requireErrorContains(t, err, "belongs to a controller")
	if entries, err := os.ReadDir(path); err != nil || len(entries) != 1 {
		t.Errorf("entries=%v and err=%v, expected only controller.db", entries, err)
	}
}

func TestInvalidIdentityIsRefusedAndKept(t *testing.T) {
	encodeIdentity := func(formatVersion uint32) string {
		stored := identity{FormatVersion: formatVersion, NodeID: 1234567, ClusterID: "first"}
		stored.Checksum = stored.computeChecksum()
		encoded, err := json.Marshal(stored)
		requireNoError(t, err)
		return string(encoded)
	}
	valid := encodeIdentity(5)
	for name, test := range map[string]struct{ content, expectedError string }{
		"empty":           {"", "node.json is damaged"},
		"truncated":       {valid[:len(valid)/2], "node.json is damaged"},
		"altered node":    {strings.Replace(valid, "1234567", "1234568", 1), "checksum mismatch"},
		"altered cluster": {strings.Replace(valid, "first", "other", 1), "checksum mismatch"},
		"no version":      {"{}", "format_version 0, expected 1"},
		"future version":  {encodeIdentity(7), "format_version 7, expected 1 to 6"},
		"version 1":       {encodeIdentity(1), "--convert-data"},
		"version 4":       {encodeIdentity(4), "has format version 4, and is unchanged"},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			identityPath := filepath.Join(path, identityFileName)
			requireNoError(t, os.WriteFile(identityPath, []byte(test.content), 0o600))
			_, err := openDataDirectory(path, false)
			requireErrorContains(t, err, test.expectedError)
			if content, err := os.ReadFile(identityPath); err != nil || string(content) != test.content {
				t.Errorf("content=%q and err=%v, expected the unchanged %q", content, err, test.content)
			}
			// The refusal has released the lock, so the restored file opens.
			requireNoError(t, os.WriteFile(identityPath, []byte(valid), 0o600))
			if nodeID := openTestDirectory(t, path).identity.NodeID; nodeID != 1234567 {
				t.Errorf("nodeID=%d, expected 1234567", nodeID)
			}
		})
	}
}

func TestRegisteredNodeNeedsItsEngineAndLog(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	requireNoError(t, directory.prepareStorage())
	requireNoError(t, directory.bindToCluster("first"))
	requireErrorContains(t, directory.prepareStorage(), "engine/ is missing or empty")
	requireNoError(t, os.Mkdir(filepath.Join(directory.path, engineDirectoryName), 0o700))
	requireErrorContains(t, directory.prepareStorage(), "engine/ is missing or empty")
	requireNoError(t, os.WriteFile(filepath.Join(directory.path, engineDirectoryName, "catalog-0"), nil, 0o600))
	requireErrorContains(t, directory.prepareStorage(), "log/ is missing")
	requireNoError(t, os.Mkdir(filepath.Join(directory.path, logDirectoryName), 0o700))
	requireNoError(t, directory.prepareStorage())
}

func TestStartupReserveIsFreedBeforeStorageOpens(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory = t.TempDir()
	path := filepath.Join(options.DataDirectory, diskspace.StartupReserveName)
	requireNoError(t, openTestDirectory(t, options.DataDirectory).close())
	requireNoError(t, os.WriteFile(path, []byte("reserved"), 0o600))
	// An unreadable record ends the start at its first access to the storage.
	requireNoError(t, os.Mkdir(filepath.Join(options.DataDirectory, datadir.StateRecordName+".0"), 0o700))
	options.Logger = slog.New(slog.DiscardHandler)
	_, err := Start(options)
	requireErrorContains(t, err, "open the saved cluster state")
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Fatalf("Stat returned %v, expected that %s is removed", err, path)
	}
}
