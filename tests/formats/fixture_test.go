// Package formats checks that data directories written by earlier versions still open.
package formats

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var newFixtureName = flag.String("write-fixture", "", "NAME of a new testdata/NAME.zip for TestWriteFixture")

// Every fixture has the same contents, so these constants and functions must not change.
const (
	// Scans below flushedCount are written before a clean stop, and the others before a kill.
	flushedCount = 200
	scanCount    = 260
	// The scans that the first phase deletes, and those of it that the second deletes and replaces.
	flushedDeletion, loggedDeletion, loggedReplacement = 3, 4, 5
	indexName                                          = "scans-1"
	repositoryDirectoryName                            = "repository"
	repositoryBody                                     = `{"type":"fs","settings":{"location":"nightly"}}`
)

func getScanPath(number int) string {
	return fmt.Sprintf("/%s/_doc/scan-%03d?routing=parcel-%d", indexName, number, number%20)
}

func getScanSource(number, version int) string {
	return fmt.Sprintf("{\"number\": %d,\n \"version\":%d.0,\"city\":\"Zürich\"}", number, version)
}

// startCluster keeps tombstones for longer than any fixture is old, and makes log segments small
// enough that some are closed and indexed.
func startCluster(t *testing.T, directory string, host string, port int, flags ...string) *testcluster.Cluster {
	repositoryPath := filepath.Join(directory, repositoryDirectoryName)
	testutil.RequireNoError(t, os.MkdirAll(repositoryPath, 0o700))
	return testcluster.Start(t, devcluster.Options{
		DataDirectory: directory, NodeCount: 3, ControllerCount: 1, Host: host, Port: port,
		NodeFlags:       append([]string{"--tombstone-retention=1000000h", "--log-segment-size=64KiB", "--repository-path", repositoryPath}, flags...),
		ControllerFlags: flags,
	})
}

// listDataFiles returns the files of all processes and of the repository, relative to directory.
func listDataFiles(t *testing.T, directory, pattern string) (paths []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		isSelected, _ := filepath.Match(pattern, filepath.Base(path))
		if err == nil && !entry.IsDir() && isSelected && (strings.HasPrefix(path, "node") || strings.HasPrefix(path, "controller") || strings.HasPrefix(path, repositoryDirectoryName)) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("pass -write-fixture NAME to add a fixture")
	}
	directory := t.TempDir()
	host, port := testcluster.PickAddress()
	cluster := startCluster(t, directory, host, port)
	writeScans := func(first, end int) {
		for number := first; number < end; number++ {
			cluster.RequireStatus(http.StatusCreated, http.MethodPut, getScanPath(number), getScanSource(number, 1))
		}
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/scans",
		`{"index_patterns":["scans-*"],"template":{"settings":{"number_of_shards":2},"mappings":{"_routing":{"required":true}}}}`)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/"+indexName, "")
	cluster.RequireGreen()
	writeScans(0, flushedCount)
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, getScanPath(flushedDeletion), "")
	cluster.RequireNoError(cluster.Stop())
	if len(listDataFiles(t, directory, "*.sst")) == 0 {
		t.Fatal("the clean stop flushed no table")
	}

	cluster = startCluster(t, directory, host, port)
	cluster.RequireGreen()
	writeScans(flushedCount, scanCount)
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, getScanPath(loggedDeletion), "")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, getScanPath(loggedReplacement), getScanSource(loggedReplacement, 2))
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", repositoryBody)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/fixture?wait_for_completion=true", "")
	cluster.RequireNoError(cluster.Kill())

	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	for _, path := range listDataFiles(t, directory, "*") {
		content, err := os.ReadFile(filepath.Join(directory, path))
		cluster.RequireNoError(err)
		member, err := writer.Create(path)
		cluster.RequireNoError(err)
		_, err = member.Write(content)
		cluster.RequireNoError(err)
	}
	cluster.RequireNoError(writer.Close())
	cluster.RequireNoError(os.WriteFile(filepath.Join("testdata", *newFixtureName+".zip"), archive.Bytes(), 0o644))
}

// extractFixture also writes the layout of a cluster at host. It is not part of the fixture, so that
// concurrent tests can use different addresses.
func extractFixture(archivePath, directory, host string, port int) error {
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return err
	}
	defer archive.Close()
	layout := fmt.Sprintf(`{"format_version":1,"is_initialized":true,"processes":[`+
		`{"name":"controller0","role":"controller","rack":"rack0","listen_address":"%s:%d"}]}`, host, port+500)
	return errors.Join(os.CopyFS(directory, archive), os.WriteFile(filepath.Join(directory, "layout.json"), []byte(layout), 0o600))
}

// runForFixtures extracts each archive into a new directory, and runs test on it.
func runForFixtures(t *testing.T, test func(t *testing.T, directory, host string, port int)) {
	archivePaths, _ := filepath.Glob("testdata/*.zip")
	if len(archivePaths) == 0 {
		t.Fatal("testdata has no fixture")
	}
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			host, port := testcluster.PickAddress()
			testutil.RequireNoError(t, extractFixture(archivePath, directory, host, port))
			test(t, directory, host, port)
		})
	}
}

func TestFixturesOpen(t *testing.T) {
	runForFixtures(t, func(t *testing.T, directory, host string, port int) {
		var flags []string
		if readFiles(t, directory, "node.json")["node0/node.json"].Get("format_version").Int() < 5 {
			assertOldFormatIsRefused(t, directory)
			flags = []string{"--convert-data"}
		}
		cluster := startCluster(t, directory, host, port, flags...)
		cluster.RequireGreen()
		assertContents(t, cluster)
		cluster.RequireEqualCopies()
		if paths := listDataFiles(t, directory, "MANIFEST-*"); len(paths) > 0 {
			t.Errorf("the databases %v remain after the conversion", paths)
		}
		assertRetentionCountsFromNow(t, cluster)
	})
}

func TestFixtureSnapshotsRestore(t *testing.T) {
	runForFixtures(t, func(t *testing.T, directory, host string, port int) {
		repository := os.DirFS(filepath.Join(directory, repositoryDirectoryName))
		if _, err := fs.Stat(repository, "."); err != nil {
			t.Skip("cluster version 1 has no snapshots")
		}
		newDirectory := t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(filepath.Join(newDirectory, repositoryDirectoryName), repository))
		cluster := startCluster(t, newDirectory, host, port)
		cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", strings.Replace(repositoryBody, `"nightly"`, `"nightly","readonly":true`, 1))
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/fixture/_restore?wait_for_completion=true", `{"include_global_state":true}`)
		cluster.RequireGreen()
		assertContents(t, cluster)
		cluster.RequireEqualCopies()
	})
}

// readFiles returns the contents of listDataFiles by path.
func readFiles(t *testing.T, directory, pattern string) map[string]gjson.Result {
	files := map[string]gjson.Result{}
	for _, path := range listDataFiles(t, directory, pattern) {
		content, err := os.ReadFile(filepath.Join(directory, path))
		testutil.RequireNoError(t, err)
		files[path] = gjson.Result{Type: gjson.JSON, Raw: string(content)}
	}
	return files
}

// assertOldFormatIsRefused checks that a node and a controller name the flag, and change no file.
func assertOldFormatIsRefused(t *testing.T, directory string) {
	requireRefusal := func(arguments ...string) {
		if output, err := testcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(output+err.Error(), "--convert-data") {
			t.Fatalf("%v printed %q and returned %v, expected a refusal that names --convert-data", arguments, output, err)
		}
	}
	original := readFiles(t, directory, "*")
	requireRefusal("node", "--name=node0", "--rack=rack0", "--data-dir", filepath.Join(directory, "node0"), "--controllers=127.0.0.1:1",
		"--http-listen=127.0.0.1:0", "--transport-listen=127.0.0.1:0")
	requireRefusal("controller", "--name=controller0", "--data-dir", filepath.Join(directory, "controller0"), "--listen=127.0.0.1:0")
	if !reflect.DeepEqual(readFiles(t, directory, "*"), original) {
		t.Error("a refused process changed its data directory")
	}
}

// assertRetentionCountsFromNow gives the fixture's old documents a retention. Its only assertion on
// time is a lower bound, which a slow machine cannot break.
func assertRetentionCountsFromNow(t *testing.T, cluster *testcluster.Cluster) {
	const retention = 10 * time.Second
	// The fixture records another controller address. Either command is refused while the controller is slow to answer.
	for _, arguments := range [][]string{
		{"relocate-controllers", "--controllers", cluster.GetControllers()[0].ListenAddress}, {"finalize-upgrade", "--url", cluster.GetNodes()[0].URL},
	} {
		testcluster.WaitUntil(t, func(context.Context) error {
			_, err := testcluster.RunCommand(t, arguments...)
			return err
		})
	}
	cluster.RequireGreen()
	cluster.RequireEqualCopies()
	startTime := time.Now()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/"+indexName+"/_settings", `{"retention": "10s"}`)
	client := cluster.RequireClient()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := client.Send(ctx, http.MethodGet, "/"+indexName+"/_count", nil)
		if err != nil || response.StatusCode != http.StatusOK {
			return fmt.Errorf("_count failed: %v, %w", response, err)
		}
		count := gjson.GetBytes(response.Body, "count").Int()
		if age := time.Since(startTime); count != scanCount-1 && age < retention {
			t.Fatalf("%d documents remain %v after a retention of %v was set", count, age, retention)
		} else if count > 0 {
			return fmt.Errorf("%d documents have not expired", count)
		}
		return nil
	})
	cluster.RequireStatus(http.StatusConflict, http.MethodPut, getScanPath(flushedDeletion)+"&version=2&version_type=external&timeout=60s", "{}")
}

func assertContents(t *testing.T, cluster *testcluster.Cluster) {
	for number := range scanCount {
		expectedVersion := 1
		switch number {
		case flushedDeletion, loggedDeletion:
			cluster.RequireStatus(http.StatusNotFound, http.MethodGet, getScanPath(number), "")
			// Only a tombstone refuses this version.
			cluster.RequireStatus(http.StatusConflict, http.MethodPut, getScanPath(number)+"&version=2&version_type=external", "{}")
			continue
		case loggedReplacement:
			expectedVersion = 2
		}
		scan := gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, getScanPath(number), ""))
		if scan.Get("_source").Raw != getScanSource(number, expectedVersion) || scan.Get("_version").Int() != int64(expectedVersion) {
			t.Errorf("scan %d is %s, expected version %d", number, scan.Raw, expectedVersion)
		}
	}
	if count := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_count", ""), "count").Int(); count != scanCount-2 {
		t.Errorf("the cluster has %d documents, expected %d", count, scanCount-2)
	}
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, getScanPath(scanCount), "{}")
	// The template makes routing mandatory in a new index.
	cluster.RequireStatus(http.StatusBadRequest, http.MethodPut, "/scans-2/_doc/unrouted", "{}")
}
