package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"syncset/internal/testutil"
)

func TestDeletionFromAFullDirectory(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	if err := syscall.Mount("tmpfs", root, "tmpfs", 0, "size=8m,nr_inodes=64"); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(root, syscall.MNT_DETACH)) })
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	n.takeSnapshot("first")
	n.takeSnapshot("second")
	if err := os.WriteFile(filepath.Join(root, "filler"), make([]byte, 8<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("err=%v, expected ENOSPC", err)
	}
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	n.requireRestorable("second")
	// Without a free inode, not even an empty file can be created.
	for i := 0; os.WriteFile(filepath.Join(root, fmt.Sprint("filler", i)), nil, 0o600) == nil; i++ {
	}
	n.requireStatus(200, "DELETE /_snapshot/backups/second", "")
	if paths := listFiles(t, root, "nightly/*/*/*"); len(paths) > 0 {
		t.Errorf("an empty repository keeps %v", paths)
	}
}
