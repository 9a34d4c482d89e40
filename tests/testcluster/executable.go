package testcluster

import (
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"syncset/internal/testutil"
)

// getRepositoryRoot asks the go command, because a build with -trimpath has no source paths.
var getRepositoryRoot = sync.OnceValue(func() string {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "syncset").Output()
	if err != nil {
		panic(fmt.Errorf("find the directory of module syncset: %w", err))
	}
	return strings.TrimSpace(string(output))
})

// getSharedDirectory returns the directory for the binary and the locks that all test processes of
// this checkout share.
var getSharedDirectory = sync.OnceValues(func() (string, error) {
	name := fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(getRepositoryRoot())))
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		if directory := filepath.Join(cacheDirectory, "syncset-tests", name); os.MkdirAll(directory, 0o700) == nil {
			return directory, nil
		}
	}
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("syncset-tests-%d-%s", os.Getuid(), name))
	return directory, os.MkdirAll(directory, 0o700)
})

// buildExecutable holds a lock, so all concurrent test processes but the first find the binary up to date.
var buildExecutable = sync.OnceValues(func() (string, error) {
	// go test would otherwise reuse a cached result after a change to a package that the test does not import.
	for _, name := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(getRepositoryRoot(), name), func(_ string, _ os.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	directory, err := getSharedDirectory()
	if err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(directory, "build.lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(directory, "syncset")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "syncset/cmd/syncset")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build syncset: %w\n%s", err, output)
	}
	return path, nil
})

// GetExecutable returns the path of a syncset binary that is built from this checkout. The environment
// variable SYNCSET_TEST_EXECUTABLE selects another binary, such as one built with -race.
func GetExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("SYNCSET_TEST_EXECUTABLE"); path != "" {
		absolutePath, err := filepath.Abs(path)
		testutil.RequireNoError(t, err)
		return absolutePath
	}
	return getCheckoutExecutable(t)
}

func getCheckoutExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	testutil.RequireNoError(t, err)
	return path
}
