package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/testutil"
)

func TestLockSyncsEveryAncestor(t *testing.T) {
	root := t.TempDir()
	// A killed process has created this one, and has not synced root.
	existing := filepath.Join(root, "lib")
	testutil.RequireNoError(t, os.Mkdir(existing, 0o700))
	testutil.RequireSyncs(t, &FileSystem, func() error {
		lock, err := Lock(filepath.Join(existing, "syncset", "node"))
		if err != nil {
			return err
		}
		return lock.Unlock()
	}, root, existing, filepath.Join(existing, "syncset"))
}
