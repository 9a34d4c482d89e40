package storage

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/testutil"
)

func TestSequentialFileReturnsTheFileContent(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "1.sst"), make([]byte, 5*DefaultTuning.SequentialReadSize/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := (&guardedFS{FS: vfs.Default, tuning: &DefaultTuning}).Open(path, vfs.SequentialReadsOption)
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, iotest.TestReader(io.NewSectionReader(file.(*sequentialFile), 0, int64(len(content))), content))
	if size, err := file.ReadAt(make([]byte, 10), int64(len(content)-4)); size != 4 || err == nil {
		t.Errorf("a read beyond the end returned size=%d and error %v, expected 4 and io.EOF", size, err)
	}
}
