package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildRelease builds the executable of an earlier commit. The test's package must be directly under tests.
func BuildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	archivePath, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "syncset-"+commit)
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, commit},
		{"tar", "-C", directory, "-xf", archivePath},
		{"go", "build", "-C", directory, "-buildvcs=false", "-trimpath", "-o", executable, "./cmd/syncset"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	return executable
}
