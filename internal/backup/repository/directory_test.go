package repository

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/testutil"
)

// Opening a named pipe without a writer blocks a thread, like any call on a hung mount.
func TestHungMountBlocksABoundedNumberOfThreads(t *testing.T) {
	const freeCallCount, maxAttemptCount = 4, 2000
	root := t.TempDir()
	f, pipePath := openFixture(t, &Config{Paths: []string{root}}, "fs", map[string]string{"location": "."}), filepath.Join(root, "hung")
	testutil.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	getCallCount(root).Add(maxCallCount - freeCallCount)
	f.timeouts.metadataRetry = 0
	for i, isRefused := 0, false; !isRefused; i++ {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_, err := f.readChecked(ctx, "hung")
		cancel()
		if isRefused = strings.Contains(err.Error(), "check its mount"); isRefused && i < freeCallCount || i == maxAttemptCount {
			t.Fatalf("attempt %d has err=%v, expected a refusal after %d blocked calls", i, err, freeCallCount)
		}
	}

	writer, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	testutil.RequireNoError(t, err)
	defer writer.Close()
	f.timeouts.metadataRetry = time.Minute
	testutil.RequireNoError(t, f.writeObject(t.Context(), "after-the-outage", nil))
}
