package testutil

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// RequireSyncs fails the test unless action fsyncs each of expectedPaths through *fileSystem. It replaces
// *fileSystem during action, so the test must not be parallel.
func RequireSyncs(t testing.TB, fileSystem *vfs.FS, action func() error, expectedPaths ...string) {
	t.Helper()
	var syncedPaths sync.Map
	original := *fileSystem
	defer func() { *fileSystem = original }()
	*fileSystem = errorfs.Wrap(original, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if path, err := filepath.EvalSymlinks(operation.Path); err == nil && operation.Kind == errorfs.OpFileSync {
			syncedPaths.Store(path, true)
		}
		return nil
	}))
	RequireNoError(t, action())
	for _, path := range expectedPaths {
		resolved, err := filepath.EvalSymlinks(path)
		RequireNoError(t, err)
		if _, isSynced := syncedPaths.Load(resolved); !isSynced {
			t.Errorf("%s was not synced", path)
		}
	}
}
